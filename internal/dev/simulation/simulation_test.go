package simulation

import (
	"context"
	"errors"
	"flag"
	"reflect"
	"strings"
	"testing"
)

var seedCount = flag.Uint64("seeds", 4, "the number of seeds that TestSeedsKeepEveryPromise runs")

func TestSeedsKeepEveryPromise(t *testing.T) {
	summary, err := RunSeeds(t.Context(), 1, *seedCount, Options{}, func(Result) {})
	if err != nil {
		t.Fatal(err)
	}
	if summary.FailureCount > 0 {
		t.Errorf("%d of %d seeds failed", summary.FailureCount, summary.SeedCount)
	}
	for _, failure := range summary.Failures {
		t.Errorf("seed %d: %s", failure.Seed, strings.Join(failure.Violations, "\n"))
	}
	for _, name := range []string{
		"payouts", "rotations", "fault_fork_drop", "outage_blocks",
		"batches_required_in_next_block", "batches_required_after_outage",
	} {
		if summary.Counts[name] == 0 {
			t.Errorf("the count of %s is 0, so the seeds did not exercise it", name)
		}
	}
}

func TestSameSeedGivesTheSameRun(t *testing.T) {
	var log strings.Builder
	first, second := Run(7, Options{NodeCount: NodesMin}), Run(7, Options{NodeCount: NodesMin, Log: &log})
	if !reflect.DeepEqual(first, second) || log.Len() == 0 {
		t.Errorf("two runs of one seed differ, or the second has no log:\n%+v\n%+v", first, second)
	}
	if other := Run(8, Options{NodeCount: NodesMin}); other.TraceHash == first.TraceHash {
		t.Error("two seeds have the same trace hash")
	}
}

func TestRunSeedsStopsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if summary, err := RunSeeds(ctx, 1, 1_000_000, Options{}, func(Result) {}); !errors.Is(err, context.Canceled) ||
		summary.SeedCount != 0 {
		t.Errorf("RunSeeds ran %d seeds and returned %v", summary.SeedCount, err)
	}
}
