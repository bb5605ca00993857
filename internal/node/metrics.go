package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/kaldera-market/kaldera/internal/core/event"
)

// The stages from a block to its payment: the values of the stage label.
const (
	// stageDeliver runs from the block's timestamp to its arrival, and so includes any clock offset.
	stageDeliver = "deliver"
	// stageApply decodes, verifies and applies a block and computes the state hash.
	stageApply = "apply"
	// stageSign signs batches and the attestation and queues them for the peers.
	stageSign = "sign"
	// stageCollect runs from the block's arrival until this node has a threshold of signatures.
	stageCollect = "collect"
	// stageSubmit is the ledger call that submits batches.
	stageSubmit = "submit"
	// stageCapture records the block's changes for snapshots and balance proofs. It follows stageSign.
	stageCapture = "capture"
)

// metrics holds the values that the node updates as it works. gauges.go has those derived from the state.
type metrics struct {
	registry       *prometheus.Registry
	stageDurations *prometheus.HistogramVec

	operations, forks, replays         prometheus.Counter
	peerConnections, malformedMessages prometheus.Counter
	custodyPriority                    prometheus.Gauge
}

func newMetrics() *metrics {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &metrics{
		registry: registry,
		stageDurations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name:    "kaldera_stage_duration_seconds",
			Help:    "Time of each stage from a block to its payment.",
			Buckets: []float64{.0001, .00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .175, .25, .35, .5, 1, 2, 3, 10},
		}, []string{"stage"}),
		operations:        newCounter("kaldera_operations_total", "Deposits and data operations replayed."),
		forks:             newCounter("kaldera_forks_total", "Forks rolled back."),
		replays:           newCounter("kaldera_mismatch_replays_total", "Replays after a mismatch."),
		peerConnections:   newCounter("kaldera_peer_connections_total", "Peer connections opened."),
		malformedMessages: newCounter("kaldera_peer_messages_malformed_total", "Peer messages that could not be decoded."),
		custodyPriority: factory.NewGauge(prometheus.GaugeOpts{
			Name: "kaldera_custody_priority", Help: "1 if the ledger includes custody's transactions first in every block.",
		}),
	}
}

func (m *metrics) observeStage(stage string, start time.Time) {
	m.stageDurations.WithLabelValues(stage).Observe(time.Since(start).Seconds())
}

func (m *metrics) observeBlock(block *event.Block, ledgerHeight uint64, receiveTime time.Time) {
	m.operations.Add(float64(block.OperationCount))
	if block.Height == ledgerHeight {
		delay := receiveTime.Sub(time.UnixMilli(int64(block.Source.TimestampMs)))
		m.stageDurations.WithLabelValues(stageDeliver).Observe(max(delay, 0).Seconds())
	}
}
