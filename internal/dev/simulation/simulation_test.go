package simulation

import (
	"context"
	"errors"
	"flag"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
)

var seedCount = flag.Uint64("seeds", 2, "the number of seeds in each round of TestSeedsKeepEveryPromise")

// Each seed disables some faults, so the test adds rounds until every situation has occurred.
func TestSeedsKeepEveryPromise(t *testing.T) {
	runUntilExercised(t, 1, []string{
		"payouts", "rotations", "fault_fork_drop", "outage_blocks", "relayed_reports", "issuances",
		"batches_required_in_next_block", "batches_required_after_outage", "batches_required_by_posts",
	})
}

func TestExtendedSeedsKeepEveryPromise(t *testing.T) {
	t.Parallel()
	runUntilExercised(t, extendedSeedMin, []string{
		"late_replacements", "orders_placed_under_a_switch", "rejected_switch_not_set", "rejected_without_exchange_id", "market_buys_that_exhaust_a_balance",
	})
}

func runUntilExercised(t *testing.T, firstSeed uint64, missing []string) {
	const roundsMax = 20
	for round := uint64(0); round < roundsMax && len(missing) > 0; round++ {
		summary := requireValue(RunSeeds(t.Context(), firstSeed+round*(*seedCount), *seedCount, Options{NodeCount: 6}, func(Result) {}))
		for _, failure := range summary.Failures {
			t.Errorf("seed %d: %s", failure.Seed, strings.Join(failure.Violations, "\n"))
		}
		missing = slices.DeleteFunc(missing, func(name string) bool { return summary.Counts[name] > 0 })
	}
	if len(missing) > 0 {
		t.Errorf("the seeds did not exercise %v", missing)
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

func TestFastProfileKeepsItsLatenciesInRegions(t *testing.T) {
	t.Parallel()
	result := Run(1, Options{Profile: ledger.ProfileFast, NodeCount: 12})
	if len(result.Violations) > 0 {
		t.Error(strings.Join(result.Violations, "\n"))
	}
	for _, name := range []string{"healthy_batches_in_01_blocks", "lost_leader_region_batches_in_02_blocks", "partition_posted_signatures", "sharded_blocks"} {
		if result.Counts[name] == 0 {
			t.Errorf("the run has no %s", name)
		}
	}
}
