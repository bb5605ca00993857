package simulation

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// Bounds on what a Summary lists.
const (
	failuresMax          = 20
	violationsPerSeedMax = 5
)

// Summary is the outcome of many runs.
type Summary struct {
	SeedCount    uint64 `json:"seed_count"`
	FailureCount uint64 `json:"failure_count"`
	// Failures holds the first violations of the lowest failed seeds.
	Failures []Result `json:"failures"`
	// Counts sums Result.Counts.
	Counts map[string]uint64 `json:"counts"`
}

// RunSeeds runs seedCount seeds from firstSeed on, one on each core, and calls handleResult after
// each. If ctx ends, it returns the summary of the finished runs with the context's error.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, options Options, handleResult func(Result)) (*Summary, error) {
	summary := &Summary{Failures: []Result{}, Counts: map[string]uint64{}}
	var mutex sync.Mutex
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for offset := uint64(0); offset < seedCount && ctx.Err() == nil; offset++ {
		workers.Go(func() error {
			result := Run(firstSeed+offset, options)
			mutex.Lock()
			defer mutex.Unlock()
			summary.addResult(result)
			handleResult(result)
			return nil
		})
	}
	return summary, cmp.Or(workers.Wait(), ctx.Err())
}

func (s *Summary) addResult(result Result) {
	s.SeedCount++
	for name, count := range result.Counts {
		s.Counts[name] += count
	}
	if len(result.Violations) == 0 {
		return
	}
	s.FailureCount++
	result.Violations = result.Violations[:min(len(result.Violations), violationsPerSeedMax)]
	s.Failures = append(s.Failures, result)
	slices.SortFunc(s.Failures, func(a, b Result) int { return cmp.Compare(a.Seed, b.Seed) })
	s.Failures = s.Failures[:min(len(s.Failures), failuresMax)]
}
