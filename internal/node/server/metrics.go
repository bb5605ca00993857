package server

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/api"
)

type metrics struct {
	requests, errors *prometheus.CounterVec
	requestSeconds   prometheus.Histogram
	subscribers      prometheus.Gauge
	slowSubscribers  prometheus.Counter
}

func (s *Server) registerMetrics() (*metrics, error) {
	m := &metrics{
		requests: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "kaldera_api_requests_total", Help: "Well-formed API requests by operation.",
		}, []string{"operation"}),
		errors: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "kaldera_api_errors_total", Help: "Refusals of well-formed API requests by error code.",
		}, []string{"code"}),
		requestSeconds: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name: "kaldera_api_request_seconds", Help: "Time to compute a response, including waits for a block.",
			Buckets: prometheus.ExponentialBuckets(0.0001, 4, 9),
		}),
		subscribers: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "kaldera_stream_subscribers", Help: "Open WebSocket connections.",
		}),
		slowSubscribers: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "kaldera_stream_slow_subscribers_total", Help: "WebSocket connections closed because the client did not read.",
		}),
	}
	m.errors.WithLabelValues(api.CodeOverloaded) // An alert needs the series before its first increase.
	if s.options.Registerer == nil {
		return m, nil
	}
	newGauge := func(name, help string, getValue func() uint64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(getValue())
		})
	}
	for _, collector := range append(s.newGatewayCollectors(),
		m.requests, m.errors, m.requestSeconds, m.subscribers, m.slowSubscribers,
		newGauge("kaldera_history_height", "The last block that history has indexed.", s.getHistoryHeight),
		newGauge("kaldera_history_missing_blocks", "Blocks that history has yet to backfill.", s.history.CountUnsavedBlocks),
		newGauge("kaldera_history_bytes", "Size of the stored history.", s.history.GetStoredBytes),
		newGauge("kaldera_starved", "1 while the node lacks processor time and sheds all but signing.", func() uint64 {
			if s.options.Gate.IsStarved() {
				return 1
			}
			return 0
		}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_reserves_covered_ratio", Help: "The least bond that a theft would forfeit, over the value of custody's coins.",
		}, s.computeCoveredRatio),
	) {
		if err := s.options.Registerer.Register(collector); err != nil {
			return nil, fmt.Errorf("register API metrics: %w", err)
		}
	}
	return m, nil
}

func (s *Server) newGatewayCollectors() []prometheus.Collector {
	getStats := s.gateway.Forwarder.GetStats
	return []prometheus.Collector{
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_gateway_transactions", Help: "Clients' transactions that the node holds until they are final.",
		}, func() float64 { return float64(getStats().HeldCount) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_gateway_queue_seconds", Help: "How long the oldest queued transaction has waited to be sent to the ledger.",
		}, func() float64 { return getStats().QueueDelay.Seconds() }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_gateway_ledger_silence_seconds", Help: "How long the ledger has left every forwarded batch unanswered.",
		}, func() float64 { return s.gateway.Forwarder.GetLedgerSilence().Seconds() }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_gateway_waits", Help: "Transactions for which a request or a stream waits.",
		}, func() float64 { return float64(s.gateway.Watchers.Count()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_api_input_delay_seconds", Help: "How long a request waits in its socket for processor time.",
		}, func() float64 { return s.delayProbe.GetDelay().Seconds() }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_api_admitted_share", Help: "The share of the active clients whose orders do not wait for credit.",
		}, s.policy.GetAdmittedShare),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_api_order_bytes_per_second_max", Help: "The rate of orders that the node admits while signers lag; otherwise infinite.",
		}, s.policy.GetOrderLimit),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kaldera_trader_streams", Help: "Open trader streams.",
		}, func() float64 { return float64(s.traders.openCount.Load()) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "kaldera_gateway_resubmissions_total", Help: "Transactions sent again after a fork, a failover or an omission.",
		}, func() float64 { return float64(getStats().ResubmissionCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{
			Name: "kaldera_gateway_ledger_reads_total", Help: "Reads of clients that the node had to pass to the ledger.",
		}, func() float64 { return float64(s.ledgerProxy.callCount.Load()) }),
	}
}

func (s *Server) getHistoryHeight() uint64 {
	head, _ := s.history.GetHead()
	return head.Height
}
