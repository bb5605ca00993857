package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/tools/mutate/probe"
)

const memoryKiBMax = 4 << 20

// testCase is a top-level test, with what its run on the original code measured.
type testCase struct {
	binaryPath, directory, name string
	cpuTime                     time.Duration
	reachedIDs                  map[int]bool
}

// buildTests compiles the test binaries of the packages that match patterns, and lists their tests.
func buildTests(patterns []string, overlayPath string, workerCount int) ([]*testCase, error) {
	packages, err := listPackages(patterns...)
	if err != nil {
		return nil, err
	}
	tests := make([][]*testCase, len(packages))
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index, listed := range packages {
		if len(listed.TestGoFiles)+len(listed.XTestGoFiles) == 0 {
			continue
		}
		group.Go(func() error {
			binaryPath := filepath.Join(filepath.Dir(overlayPath), fmt.Sprintf("%d.test", index))
			if _, err := runGo("test", "-c", "-vet=off", "-overlay", overlayPath, "-o", binaryPath, listed.ImportPath); err != nil {
				return err
			}
			command := exec.Command(binaryPath, "-test.list", "^(Test|Fuzz|Example)")
			command.Dir = listed.Dir
			names, err := command.Output()
			for name := range strings.FieldsSeq(string(names)) {
				tests[index] = append(tests[index], &testCase{binaryPath: binaryPath, directory: listed.Dir, name: name})
			}
			return err
		})
	}
	err = group.Wait()
	return slices.Concat(tests...), err
}

// newCommand limits CPU time, so that a loaded machine kills no mutant. The much longer timeout is for deadlocks.
// Property tests get a fixed seed, because the trace is valid only for the same inputs.
func (t *testCase) newCommand(cpuTimeMax time.Duration, variable, value string) *exec.Cmd {
	script := fmt.Sprintf(`ulimit -t %d && ulimit -d %d && exec "$@"`, cpuTimeMax/time.Second, memoryKiBMax)
	command := exec.Command("sh", "-c", script, "sh", t.binaryPath,
		"-test.failfast", fmt.Sprint("-test.timeout=", 15*cpuTimeMax), "-test.run=^"+t.name+"$")
	command.Dir = t.directory
	command.Env = append(command.Environ(), variable+"="+value, "GOMAXPROCS=2", "TMPDIR="+filepath.Dir(t.binaryPath),
		"RAPID_SEED=1", "RAPID_NOFAILFILE=true", "RAPID_SHRINKTIME=1ms")
	return command
}

// traceMutants runs the test on the original code, and sets cpuTime and reachedIDs.
func (t *testCase) traceMutants() error {
	tracePath := t.binaryPath + "." + t.name
	if err := os.WriteFile(tracePath, nil, 0o600); err != nil {
		return err
	}
	command := t.newCommand(10*time.Minute, probe.TraceVariable, tracePath)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s in %s fails without a mutant: %w\n%s", t.name, t.directory, err, output)
	}
	t.cpuTime = command.ProcessState.UserTime() + command.ProcessState.SystemTime()
	trace, err := os.ReadFile(tracePath)
	if err != nil {
		return err
	}
	t.reachedIDs = map[int]bool{}
	for field := range strings.FieldsSeq(string(trace)) {
		id, err := strconv.Atoi(field)
		if err != nil {
			return err
		}
		t.reachedIDs[id] = true
	}
	return nil
}

// testMutant runs the tests that reach target until one fails, or until their CPU time on the
// original code would exceed budget.
func testMutant(target mutant, tests []*testCase, budget time.Duration) (result, error) {
	tests = slices.DeleteFunc(slices.Clone(tests), func(test *testCase) bool { return !test.reachedIDs[target.id] })
	if len(tests) == 0 {
		return result{status: statusUnreached}, nil
	}
	// A test of the mutant's own package is more likely to fail, so its cost is discounted.
	getCost := func(test *testCase) time.Duration {
		if test.directory == filepath.Dir(target.path) {
			return test.cpuTime / 50
		}
		return test.cpuTime
	}
	slices.SortFunc(tests, func(a, b *testCase) int { return cmp.Compare(getCost(a), getCost(b)) })
	for _, test := range tests {
		budget -= test.cpuTime
		if budget < 0 {
			return result{status: statusUndecided}, nil
		}
		err := test.newCommand(3*test.cpuTime+2*time.Second, probe.MutantVariable, strconv.Itoa(target.id)).Run()
		if _, hasFailed := errors.AsType[*exec.ExitError](err); hasFailed {
			return result{status: statusKilled, failedTest: test.directory + "." + test.name}, nil
		}
		if err != nil {
			return result{}, err
		}
	}
	return result{status: statusSurvived}, nil
}
