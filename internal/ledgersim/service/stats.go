package service

import (
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/percentile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// sampleWindowLength is the number of recent samples behind a percentile, and of recent blocks whose
// publication time is known.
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

type publication struct {
	height uint64
	time   time.Time
}

// statsRecorder collects ledgerapi.Stats. Its caller serializes the calls.
type statsRecorder struct {
	publications      [sampleWindowLength]publication
	production        sampleWindow
	anchorToAdmission sampleWindow
	submitCounts      map[ledger.SubmitCode]uint64
}

func (s *statsRecorder) recordPublication(branch []*ledgersim.Block) {
	now := time.Now()
	for _, block := range branch {
		s.publications[block.Height%sampleWindowLength] = publication{block.Height, now}
	}
}

func (s *statsRecorder) recordResults(candidates []ledgersim.Candidate, results []ledger.SubmitResult) {
	if s.submitCounts == nil {
		s.submitCounts = map[ledger.SubmitCode]uint64{}
	}
	for index, result := range results {
		s.submitCounts[result.Code]++
		if !candidates[index].IsPriority() || result.Code != ledger.SubmitAccepted {
			continue
		}
		anchorHeight := candidates[index].Anchor().Height
		published := s.publications[anchorHeight%sampleWindowLength]
		if anchorHeight > 0 && published.height == anchorHeight {
			s.anchorToAdmission.addSample(time.Since(published.time))
		}
	}
}

// getStats sorts copies of the samples outside the mutex, so that polling does not delay admission.
func (p *Producer) getStats(*http.Request) (ledgerapi.Stats, error) {
	var production, anchorToAdmission sampleWindow
	stats := ledgerapi.Stats{SubmitCounts: map[ledger.SubmitCode]uint64{}}
	err := p.useLedger(func() error {
		stats.Height = p.ledger.Head().Height
		stats.PendingCount, stats.PendingBytes = p.ledger.CountPending(), p.ledger.CountPendingBytes()
		production, anchorToAdmission = p.stats.production, p.stats.anchorToAdmission
		maps.Copy(stats.SubmitCounts, p.stats.submitCounts)
		return nil
	})
	stats.ProductionMs, stats.AnchorToAdmissionMs = production.computePercentiles(), anchorToAdmission.computePercentiles()
	return stats, err
}
