package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// recordingGauge keeps every value that Set receives.
type recordingGauge struct {
	prometheus.Gauge
	values []float64
}

func (g *recordingGauge) Set(value float64) { g.values = append(g.values, value) }

func TestPriorityMetricFollowsTheCustodyAccountOfTheLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		own, spare, gauge := ledger.Address{1}, ledger.Address{2}, &recordingGauge{}
		p := &process{genesis: &protocol.Genesis{Custody: protocol.Custody{Address: own}}, metrics: &metrics{custodyPriority: gauge}}
		responses := []ledger.Address{own, {}, spare, own} // The zero address stands for a failed request.
		ctx, cancel := context.WithTimeout(t.Context(), time.Duration(len(responses))*custodyPriorityRefreshInterval+time.Second)
		defer cancel()
		p.watchCustodyPriority(ctx, func(context.Context) (ledgerapi.Details, error) {
			custody := responses[0]
			if responses = responses[1:]; custody.IsZero() {
				return ledgerapi.Details{}, errors.New("the ledger is unreachable")
			}
			return ledgerapi.Details{PriorityAccounts: []ledger.Address{own, spare}, Custody: custody}, nil
		})
		require.Equal(t, []float64{1, 0, 1}, gauge.values)
	})
}
