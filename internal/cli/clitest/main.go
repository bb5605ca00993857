package clitest

import (
	"os"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/cli"
)

// RunMain runs a kaldera command if the first argument is not a flag, and otherwise the tests.
// Call it from TestMain.
func RunMain(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr))
	}
	// Otherwise a data race in a child process would only appear in its log.
	if err := os.Setenv("GORACE", "halt_on_error=1"); err != nil {
		panic(err)
	}
	// The Makefile sets GOGC for the tests, and a node in a child process must keep its own policy.
	if err := os.Unsetenv("GOGC"); err != nil {
		panic(err)
	}
	m.Run()
}

// GetExecutable returns the path of the test binary.
func GetExecutable(t testing.TB) string {
	t.Helper()
	path, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return path
}
