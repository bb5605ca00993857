package require

import (
	"reflect"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
)

// Equal requires expected and actual to be deeply equal.
func Equal[T any](t testing.TB, expected, actual T) {
	t.Helper()
	if reflect.DeepEqual(expected, actual) { // cmp allocates for each element, also of a slice of bytes.
		return
	}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Fatalf("-expected +actual:\n%s", difference)
	}
}

// ErrorContains requires an error whose message contains expected.
func ErrorContains(t testing.TB, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("error is %v, expected one that contains %q", err, expected)
	}
}

// Value returns value, or panics with err. It takes no testing.TB, so that a call with two results
// can be its argument.
func Value[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// NoError stops the test if err is not nil.
func NoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
