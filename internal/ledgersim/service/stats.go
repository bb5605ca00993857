package service

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/util/percentile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// sampleWindowLength is the number of recent samples behind a percentile.
const sampleWindowLength = 8192

// sampleWindow keeps the most recent durations.
type sampleWindow struct {
	samples [sampleWindowLength]time.Duration
	count   int
}

func (w *sampleWindow) addSample(sample time.Duration) {
	w.samples[w.count%sampleWindowLength] = sample
	w.count++
}

func (w *sampleWindow) computePercentiles() ledgerapi.Percentiles {
	sorted := slices.Sorted(slices.Values(w.samples[:min(w.count, sampleWindowLength)]))
	findMs := func(percent int) float64 {
		return float64(percentile.FindNearestRank(sorted, percent).Microseconds()) / 1000
	}
	return ledgerapi.Percentiles{Count: len(sorted), P50: findMs(50), P99: findMs(99), Max: findMs(100)}
}

// statsRecorder collects ledgerapi.Stats. It is safe for concurrent use.
type statsRecorder struct {
	mutex             sync.Mutex
	production        sampleWindow
	anchorToAdmission sampleWindow
	submitCounts      map[ledger.SubmitCode]uint64
}

func (s *statsRecorder) recordProduction(duration time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.production.addSample(duration)
}

func (s *statsRecorder) recordResults(candidates []ledgersim.Candidate, results []ledger.SubmitResult, timings *feed.Timings) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.submitCounts == nil {
		s.submitCounts = map[ledger.SubmitCode]uint64{}
	}
	for index, result := range results {
		s.submitCounts[result.Code]++
		if !candidates[index].IsPriority() || result.Code != ledger.SubmitAccepted {
			continue
		}
		if elapsed, found := timings.RecordAdmission(candidates[index].Anchor().Hash); found {
			s.anchorToAdmission.addSample(elapsed)
		}
	}
}

// computeStats sorts copies of the samples outside the mutex, so that polling does not delay admission.
func (s *statsRecorder) computeStats() ledgerapi.Stats {
	stats := ledgerapi.Stats{SubmitCounts: map[ledger.SubmitCode]uint64{}}
	s.mutex.Lock()
	production, anchorToAdmission := s.production, s.anchorToAdmission
	maps.Copy(stats.SubmitCounts, s.submitCounts)
	s.mutex.Unlock()
	stats.ProductionMs, stats.AnchorToAdmissionMs = production.computePercentiles(), anchorToAdmission.computePercentiles()
	return stats
}
