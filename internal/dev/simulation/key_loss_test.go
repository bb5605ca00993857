//go:build plantedbugs

package simulation

import "testing"

func TestLostKeysFreezeNoCurrentVersionWithNothingPlanted(t *testing.T) {
	t.Parallel()
	summary := requireValue(RunSeeds(t.Context(), 1, max(*seedCount, 40), Options{NodeCount: 14, LosesKeys: true}, func(Result) {}))
	for _, failure := range summary.Failures {
		t.Errorf("seed %d: %q", failure.Seed, failure.Violations)
	}
	for _, name := range []string{"fault_lost_key", "blocks_with_suspension", "rotations"} {
		t.Logf("%s: %d", name, summary.Counts[name])
		if summary.Counts[name] == 0 {
			t.Errorf("the seeds did not exercise %s", name)
		}
	}
}
