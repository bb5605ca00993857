package node

import (
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
)

func (s metricSink) addSettlement(settlement *api.Settlement) {
	if settlement.State == "" {
		return
	}
	addGauge(s, "kaldera_settlement_stalled", convertBool(settlement.State != api.SettlementPaying), "1 while custody does not pay.")
	addGauge(s, "kaldera_settlement_frozen", convertBool(settlement.State == api.SettlementFrozen),
		"1 while matching is stopped because custody does not pay.")
	addGauge(s, "kaldera_delivery_late", convertBool(settlement.DeliveryLate), "1 while the node waits over half an interval for a block that exists.")
	missing := prometheus.NewDesc("kaldera_signature_missing", "1 for each signer whose signature a stall lacks.", []string{"owner", "withholding"}, nil)
	for _, owner := range settlement.MissingSigners {
		isWithholding := slices.Contains(settlement.WithholdingSigners, owner)
		s <- prometheus.MustNewConstMetric(missing, prometheus.GaugeValue, 1, owner.String(), strconv.FormatBool(isWithholding))
	}
}

func (s metricSink) addRouteCounters(counters *controller.Counters) {
	addCounter(s, "kaldera_signatures_posted_total", counters.SignaturesPosted, "Own batch signatures posted on the ledger.")
	addCounter(s, "kaldera_relay_calls_total", counters.Relay.CallsRelayed, "Ledger calls sent through a peer.")
	addCounter(s, "kaldera_relay_sent_bytes_total", counters.Relay.BytesSent, "Payload bytes of the relay messages sent.")
	addCounter(s, "kaldera_relay_dropped_total", counters.Relay.RequestsDropped, "Peers' requests that exceeded the relay's budget.")
}

func (s metricSink) addDelivery(counters delivery.Counters, heights delivery.Heights) {
	addGauge(s, "kaldera_received_height", heights.Received, "Height of the last block that has arrived completely.")
	addCounter(s, "kaldera_delivery_stream_bytes_total", counters.StreamBytes, "Block and shard bytes from the ledger's stream.")
	addCounter(s, "kaldera_delivery_fetched_bytes_total", counters.FetchedBytes, "Bytes of missing shards fetched from the ledger.")
	addCounter(s, "kaldera_delivery_peer_bytes_total", counters.PeerBytes, "Block and shard bytes from peers.")
	addCounter(s, "kaldera_delivery_forwarded_bytes_total", counters.ForwardedBytes, "Bytes of own shards sent to peers.")
	addCounter(s, "kaldera_delivery_served_bytes_total", counters.ServedBytes, "Block and shard bytes sent to peers on request.")
	addCounter(s, "kaldera_delivery_peer_requests_total", counters.PeerRequests, "Requests to peers for missing shards or blocks.")
	addCounter(s, "kaldera_delivery_ledger_requests_total", counters.LedgerRequests, "Requests to the ledger for missing shards.")
	addCounter(s, "kaldera_delivery_banned_peers_total", counters.BannedPeers, "Peers that sent data that the producer did not sign.")
}
