//go:build plantedbugs

package simulation

import (
	"strings"
	"testing"
)

// This is the expected failure of NODE-150.
func TestMissedPostDeadlineIsFoundWithNothingPlanted(t *testing.T) {
	violations := Run(4680, Options{}).Violations
	if len(violations) != 1 || !strings.HasPrefix(violations[0], "G4:") {
		t.Fatalf("seed 4680 has the violations %q, but NODE-150 is marked as expected to fail with one of G4", violations)
	}
}
