package pruning

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/ledger"
)

// RegisterMetrics adds p's metrics to registry.
func (p *Pruner) RegisterMetrics(registry prometheus.Registerer) {
	addGauge := func(name, help string, read func() float64) {
		registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "kaldera_pruning_" + name, Help: help}, read))
	}
	addGauge("first_height", "The height from which this server stores every block whole.", func() float64 { return float64(p.feed.Chain.GetFirstHeight()) })
	addGauge("failing", "1 while an archive is unreachable, or lacks an intact copy of the next blocks to prune.", func() float64 {
		if p.isFailing.Load() {
			return 1
		}
		return 0
	})
	addGauge("archive_lag_seconds", "The ledger time from the last block that all archives list to the head, or 0 if that is unknown.", func() float64 {
		archivedMs, headMs := p.archivedTimestampMs.Load(), p.feed.GetTip().GetHead().TimestampMs
		if archivedMs == 0 {
			return 0
		}
		return float64(headMs-min(headMs, archivedMs)) / ledger.SecondMs
	})
	registry.MustRegister(prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "kaldera_pruning_read_failures_total", Help: "Requests for a pruned block that no archive supplied.",
	}, func() float64 { return float64(p.feed.Archives.FailureCount.Load()) }))
}
