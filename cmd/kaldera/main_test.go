package main

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// go-ethereum has the LGPL, so only the module in evm/ may use it.
func TestBinaryNeedsNeitherGoEthereumNorACCompiler(t *testing.T) {
	command := exec.Command("go", "list", "-deps", ".")
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("go list failed: %v: %s", err, output)
	}
	if !strings.Contains(string(output), "kaldera/internal/cli\n") {
		t.Fatalf("go list omits internal/cli:\n%s", output)
	}
	for dependency := range strings.Lines(string(output)) {
		if strings.HasPrefix(dependency, "github.com/ethereum/") {
			t.Errorf("kaldera links %s", dependency)
		}
	}
}
