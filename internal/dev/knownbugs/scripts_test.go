//go:build knownbugs

package knownbugs

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

const (
	cpusPerScript        = 3
	scriptTimeoutSeconds = 600
	// setupAttemptsMax bounds the runs of a script that gives no verdict. A verdict is never repeated.
	setupAttemptsMax = 3

	exitBugAbsent  = 0
	exitBugPresent = 1
)

// newCPUPool returns disjoint lists of this process's processors, in the syntax of taskset.
func newCPUPool(t *testing.T) chan string {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	lists := make([][]string, max(1, allowed.Count()/cpusPerScript))
	for cpu, assignedCount := 0, 0; assignedCount < allowed.Count(); cpu++ {
		if allowed.IsSet(cpu) {
			lists[assignedCount%len(lists)] = append(lists[assignedCount%len(lists)], strconv.Itoa(cpu))
			assignedCount++
		}
	}
	pool := make(chan string, len(lists))
	for _, list := range lists {
		pool <- strings.Join(list, ",")
	}
	return pool
}

func runScript(t *testing.T, bug bugCase, cpuList string) (exitCode int, output string) {
	// The final exit keeps the shell as process 1, so that the script receives signals normally.
	script := fmt.Sprintf("ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; timeout -k 20 %d env %s; exit $?",
		scriptTimeoutSeconds, bug.command)
	command := newIsolatedCommand(t, cpuList, "bash", "-c", script)
	sourceDirectory := require.Value(filepath.Abs(repositoryDirectory))
	command.Dir = filepath.Join("testdata", bug.directory)
	command.Env = append(os.Environ(), "KALDERA_SRC="+sourceDirectory, "KALDERA_BIN="+sourceDirectory+"/bin/kaldera", "PYTHONPATH=..", "PYTHONDONTWRITEBYTECODE=1")
	encoded, _ := command.CombinedOutput() // The exit code reports any error.
	return command.ProcessState.ExitCode(), strings.TrimSpace(string(encoded))
}

func newIsolatedCommand(t *testing.T, cpuList string, arguments ...string) *exec.Cmd {
	isolation := []string{"-c", cpuList, "unshare", "--net", "--mount", "--pid", "--kill-child", "--mount-proc"}
	return exec.CommandContext(t.Context(), "taskset", append(isolation, arguments...)...)
}

func TestScriptsGiveTheExpectedVerdicts(t *testing.T) {
	cpuPool := newCPUPool(t)
	for _, bug := range loadCases(t) {
		t.Run(bug.id, func(t *testing.T) {
			t.Parallel()
			cpuList := <-cpuPool
			defer func() { cpuPool <- cpuList }()
			// unshare also exits with 1, which must not count as the bug.
			if output, err := newIsolatedCommand(t, cpuList, "true").CombinedOutput(); err != nil {
				t.Fatalf("cannot create the namespaces: %v: %s", err, output)
			}
			for range setupAttemptsMax {
				switch exitCode, output := runScript(t, bug, cpuList); {
				case exitCode == exitBugPresent && bug.expectation == expectPass:
					t.Fatalf("%s failed:\n%s", bug.command, output)
				case exitCode == exitBugAbsent && bug.expectation == expectFailure:
					t.Fatalf("%s passed, but is marked as expected to fail:\n%s", bug.command, output)
				case exitCode == exitBugPresent, exitCode == exitBugAbsent:
					t.Logf("exit status %d: %s", exitCode, output[strings.LastIndexByte(output, '\n')+1:])
					return
				case bug.expectation == expectEither:
					t.Skipf("%s depends on timing, and gave no verdict; exit status %d:\n%s", bug.command, exitCode, output)
				default:
					t.Logf("exit status %d:\n%s", exitCode, output)
				}
			}
			t.Errorf("%s gave no verdict in %d attempts", bug.command, setupAttemptsMax)
		})
	}
}
