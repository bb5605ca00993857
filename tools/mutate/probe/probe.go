// Package probe is the runtime of the code that tools/mutate instruments. Each function takes a
// mutant's id and returns the original result, unless the environment selects that mutant.
package probe

import (
	"cmp"
	"fmt"
	"os"
	"strconv"
	"sync/atomic"
)

const (
	// MutantVariable is the environment variable with the id of the selected mutant. Ids start at 1.
	MutantVariable = "MUTATE_MUTANT_ID"
	// TraceVariable is the environment variable with the path of an existing file. The process
	// appends the id of each mutant that would have changed an evaluated expression or statement.
	TraceVariable = "MUTATE_TRACE_PATH"
	// MutantCountMax is the largest id.
	MutantCountMax = 1 << 16
)

var (
	selectedID, _ = strconv.Atoi(os.Getenv(MutantVariable))
	tracePath     = os.Getenv(TraceVariable)
	isTraced      [MutantCountMax + 1]atomic.Bool
)

type integer interface {
	~int | ~int8 | ~int16 | ~int32 | ~int64 | ~uint | ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~uintptr
}

// IsSelected reports whether mutant id is selected. Call it only where the mutant differs from the
// original, because the trace records each call.
func IsSelected(id int) bool {
	if tracePath != "" {
		appendTrace(id)
	}
	return id == selectedID
}

func appendTrace(id int) {
	if isTraced[id].Load() || isTraced[id].Swap(true) {
		return
	}
	file, err := os.OpenFile(tracePath, os.O_APPEND|os.O_WRONLY, 0)
	if err != nil {
		panic(err)
	}
	_, err = fmt.Fprintln(file, id)
	if err := cmp.Or(err, file.Close()); err != nil {
		panic(err)
	}
}

// Replace returns original. Mutant id returns mutated.
func Replace[T comparable](id int, mutated, original T) T {
	if mutated != original && IsSelected(id) {
		return mutated
	}
	return original
}

// IsLess returns a < b. Mutant id returns a <= b.
func IsLess[T cmp.Ordered](id int, a, b T) bool { return a < b || a == b && IsSelected(id) }

// IsGreater returns a > b. Mutant id returns a >= b.
func IsGreater[T cmp.Ordered](id int, a, b T) bool { return IsLess(id, b, a) }

// IsAtLeast returns a >= b. Mutant id returns a > b.
func IsAtLeast[T cmp.Ordered](id int, a, b T) bool { return !IsLess(id, a, b) }

// IsAtMost returns a <= b. Mutant id returns a < b.
func IsAtMost[T cmp.Ordered](id int, a, b T) bool { return !IsLess(id, b, a) }

// Add returns a + b. Mutant id returns a.
func Add[T integer](id int, a, b T) T { return Replace(id, a, a+b) }

// Subtract returns a - b. Mutant id returns a.
func Subtract[T integer](id int, a, b T) T { return Replace(id, a, a-b) }

// Multiply returns a * b. Mutant id returns a.
func Multiply[T integer](id int, a, b T) T { return Replace(id, a, a*b) }

// Divide returns a / b. Mutant id returns a.
func Divide[T integer](id int, a, b T) T { return Replace(id, a, a/b) }

// GetMin returns min(a, b). Mutant id returns a, and mutant id+1 returns b.
func GetMin[T cmp.Ordered](id int, a, b T) T { return selectOperand(id, a, b, min(a, b)) }

// GetMax returns max(a, b). Mutant id returns a, and mutant id+1 returns b.
func GetMax[T cmp.Ordered](id int, a, b T) T { return selectOperand(id, a, b, max(a, b)) }

func selectOperand[T comparable](id int, a, b, original T) T {
	return Replace(id+1, b, Replace(id, a, original))
}
