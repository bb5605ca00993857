//go:build plantedbugs

package simulation

import (
	"strings"
	"testing"
)

// This is the expected failure of NODE-111.
func TestMissedRelayDeadlineIsFoundWithNothingPlanted(t *testing.T) {
	violations := Run(7778, Options{}).Violations
	if len(violations) != 1 || !strings.HasPrefix(violations[0], "G4:") {
		t.Fatalf("seed 7778 has the violations %q, but NODE-111 is marked as expected to fail with one of G4", violations)
	}
}
