package node

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
)

func (s metricSink) addSettlement(settlement *api.Settlement) {
	if settlement.State == "" {
		return
	}
	addGauge(s, "kaldera_settlement_stalled", convertBool(settlement.State != api.SettlementPaying), "1 while custody does not pay.")
	addGauge(s, "kaldera_settlement_frozen", convertBool(settlement.State == api.SettlementFrozen),
		"1 while matching is stopped because custody does not pay.")
	missing := prometheus.NewDesc("kaldera_signature_missing", "1 for each signer whose signature a stall lacks.", []string{"owner", "withholding"}, nil)
	for _, owner := range settlement.MissingSigners {
		isWithholding := slices.Contains(settlement.WithholdingSigners, owner)
		s <- prometheus.MustNewConstMetric(missing, prometheus.GaugeValue, 1, owner.String(), strconv.FormatBool(isWithholding))
	}
}

func (s metricSink) addRouteCounters(counters *controller.Counters) {
	addCounter(s, "kaldera_signatures_posted_total", counters.SignaturesPosted, "Own batch signatures posted on the ledger.")
	addCounter(s, "kaldera_relay_blocks_total", counters.Relay.BlocksFetched, "Blocks fetched from peers.")
	addCounter(s, "kaldera_relay_calls_total", counters.Relay.CallsRelayed, "Ledger calls sent through a peer.")
	addCounter(s, "kaldera_relay_sent_bytes_total", counters.Relay.BytesSent, "Payload bytes of the relay messages sent.")
	addCounter(s, "kaldera_relay_dropped_total", counters.Relay.RequestsDropped, "Peers' requests that exceeded the relay's budget.")
}
