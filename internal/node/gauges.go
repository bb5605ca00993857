package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/ledger"
)

// stateCollector reads metrics from the node at each scrape, so they cost nothing between scrapes.
type stateCollector struct{ node *node }

// Describe implements prometheus.Collector. It describes nothing, because a syncing node omits the
// metrics of the exchange state.
func (stateCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c stateCollector) Collect(output chan<- prometheus.Metric) {
	sink, status := metricSink(output), c.node.status.GetStatus()
	sink.addStatus(&status)
	sink.addCounters(c.node)
	sink.addRouteCounters(c.node.status.counters.Load())
	sink.addDelivery(c.node.steps.follower.GetCounters(), c.node.steps.follower.GetHeights())
	sink.addSettlement(&status.Settlement)
	if status.State == api.StateSyncing {
		return
	}
	var signers *registry.Registry
	var stats payout.Stats
	var exposure event.Exposure
	var batchAgeBlocks uint64
	c.node.chain.ReadChain(func(chain *replay.Chain) {
		signers, stats, exposure = chain.State().Signers(), chain.State().Payouts().GetStats(), chain.State().GetExposure()
		if batches := chain.State().Payouts().Outstanding(); len(batches) > 0 {
			batchAgeBlocks = chain.Head().Height - batches[0].Transaction.Anchor.Height
		}
	})
	sink.addSigners(signers, &status)
	addGauge(sink, "kaldera_profile_interval_seconds", float64(signers.Profile().IntervalMs())/ledger.SecondMs,
		"Block interval of the network's profile, which converts a number of blocks to a time.")
	sink.addMembership(signers)
	sink.addProposals(signers, status.SigningKey)
	sink.addPayouts(stats, signers.Height(), signers.Profile())
	addGauge(sink, "kaldera_oldest_batch_age_blocks", batchAgeBlocks,
		"Blocks since the oldest outstanding batch was sealed.")
	addGauge(sink, "kaldera_limit_collateral", exposure.Collateral, "The limit, in base units of the bond asset.")
	addGauge(sink, "kaldera_limit_held", exposure.HeldValue, "Coins in open bids, in base units of the bond asset.")
}

type metricSink chan<- prometheus.Metric

func addGauge[Number int | uint64 | float64](sink metricSink, name string, value Number, help string) {
	sink <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.GaugeValue, float64(value))
}

func addCounter(sink metricSink, name string, value uint64, help string) {
	sink <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (s metricSink) addStatus(status *server.NodeStatus) {
	addGauge(s, "kaldera_live", convertBool(status.State == api.StateLive), "1 once the node has caught up, until it halts.")
	addGauge(s, "kaldera_halted", convertBool(status.Halt != nil), "1 if the node has halted.")
	addGauge(s, "kaldera_signing", convertBool(status.Signing), "1 if the node is live and its key is elected.")
	addGauge(s, "kaldera_height", status.Head.Height, "Height of the last applied block.")
	addGauge(s, "kaldera_final_height", status.Final.Height, "Height of the last final block.")
	addGauge(s, "kaldera_ledger_height", status.LedgerHeight, "Height of the ledger's head.")
	addGauge(s, "kaldera_lag_blocks", max(status.LedgerHeight, status.Head.Height)-status.Head.Height,
		"Ledger blocks that are not applied yet.")
	addGauge(s, "kaldera_ledger_relayed", convertBool(status.IsRelayed), "1 while the node reaches the ledger only through peers.")
	connectedCount := 0
	for _, peer := range status.Peers {
		if peer.Connected {
			connectedCount++
		}
	}
	addGauge(s, "kaldera_peers_connected", connectedCount, "Peers with an open connection.")
}

func (s metricSink) addCounters(n *node) {
	controller, snapshots := n.status.counters.Load(), &n.checkpoints.snapshots.Counters
	addCounter(s, "kaldera_batches_signed_total", controller.BatchesSigned, "Batches signed.")
	addCounter(s, "kaldera_batches_submitted_total", controller.BatchesSubmitted, "Batches submitted to the ledger.")
	addCounter(s, "kaldera_batches_refused_total", controller.BatchesRefused, "Batch submissions that failed.")
	addCounter(s, "kaldera_signatures_verified_total", controller.SignaturesVerified, "Peers' batch signatures verified.")
	addCounter(s, "kaldera_signatures_invalid_total", controller.SignaturesInvalid,
		"Peers' batch signatures that were invalid.")
	addCounter(s, "kaldera_heartbeats_sent_total", controller.HeartbeatsSent, "Heartbeats that the ledger accepted.")
	addCounter(s, "kaldera_heartbeats_refused_total", controller.HeartbeatsRefused, "Heartbeats that failed.")
	addGauge(s, "kaldera_ledger_calls_open", n.status.openCallCount.Load(), "Settlement's submissions and account queries that await an answer.")
	addCounter(s, "kaldera_peer_messages_sent_total", controller.MessagesSent, "Signature and attestation messages sent.")
	addCounter(s, "kaldera_peer_messages_received_total", controller.MessagesReceived,
		"Signature and attestation messages received.")
	addCounter(s, "kaldera_peer_sent_bytes_total", controller.BytesSent, "Payload bytes of the messages sent.")
	addCounter(s, "kaldera_ledger_stream_failures_total", n.ledger.StreamFailures.Load(),
		"Block streams that failed, stalled or carried an invalid block.")
	addCounter(s, "kaldera_price_source_failures_total", n.prices.failureCount.Load(),
		"Failed reads of the price file or URL.")
	addCounter(s, "kaldera_snapshots_saved_total", snapshots.Saved.Load(), "Snapshots written.")
	addCounter(s, "kaldera_snapshot_save_failures_total", snapshots.SaveFailures.Load(),
		"Snapshots that could not be written.")
	addCounter(s, "kaldera_snapshots_served_total", snapshots.Served.Load(), "Snapshots sent to peers.")
	addCounter(s, "kaldera_snapshots_fetched_total", snapshots.Fetched.Load(), "Peers' snapshots downloaded and verified.")
	addCounter(s, "kaldera_snapshot_fetch_failures_total", snapshots.FetchFailures.Load(),
		"Offered snapshots that were incomplete or did not match a checkpoint on the ledger.")
	addGauge(s, "kaldera_unverified_blocks", n.checkpoints.store.CountUnverifiedBlocks(), "Blocks that a snapshot skipped, until they are replayed.")
	addGauge(s, "kaldera_waits_for_finality", convertBool(n.Config.WaitForFinality),
		"1 if the node signs only final batches.")
}

func (s metricSink) addMembership(signers *registry.Registry) {
	elected := signers.Elected()
	var absentBlocksMax uint64
	for _, operator := range signers.Operators() {
		if elected.HasMember(operator.Owner) {
			absentBlocksMax = max(absentBlocksMax, signers.CountAbsentBlocks(operator))
		}
	}
	computeRatio := func(weight uint64) float64 { return float64(weight) / float64(elected.TotalWeight) }
	addGauge(s, "kaldera_elected_signers", len(elected.Members), "Elected signers, suspended ones included.")
	addGauge(s, "kaldera_suspended_weight_ratio", computeRatio(elected.TotalWeight-signers.Active().TotalWeight),
		"Share of the elected weight that is suspended.")
	addGauge(s, "kaldera_suspension_budget_ratio", computeRatio(signers.ComputeSuspensionBudget(elected)),
		"Share of the elected weight that may be suspended.")
	addGauge(s, "kaldera_signer_absent_blocks_max", absentBlocksMax, "Longest time for which an elected signer has not been healthy.")
	s.addConcentrations(signers)
	addGauge(s, "kaldera_price_stale", convertBool(signers.IsPriceStale()), "1 if too little weight reports the bond asset's price.")
}

func (s metricSink) addConcentrations(signers *registry.Registry) {
	description := prometheus.NewDesc("kaldera_location_stops_payouts",
		"1 if the signers outside a declared region or provider lack the threshold.", []string{"kind", "name"}, nil)
	for _, group := range signers.ListConcentrations() {
		s <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, convertBool(group.StopsPayouts), group.Kind, group.Name)
	}
}

func (s metricSink) addSigners(signers *registry.Registry, status *server.NodeStatus) {
	active := signers.Active()
	liveWeight, healthyWeight := signers.SumWeights(active)
	var connectedWeight, disagreeingWeight uint64
	for _, member := range active.Authority.Keys {
		peer := status.Peers[member.Key]
		if peer.Connected || member.Key == status.SigningKey {
			connectedWeight += member.Weight
		}
		if peer.AttestedHeight > 0 && !peer.Agrees {
			disagreeingWeight += member.Weight
		}
	}
	computeRatio := func(weight uint64) float64 {
		return float64(min(weight, active.TotalWeight)) / float64(active.TotalWeight)
	}
	threshold := computeRatio(active.Authority.Threshold)
	addGauge(s, "kaldera_signers", len(active.Members), "Members of the active signer set.")
	addGauge(s, "kaldera_authority_version", active.Version, "Authority version of the custody account.")
	addGauge(s, "kaldera_threshold_weight_ratio", threshold, "Share of the weight that a batch needs.")
	addGauge(s, "kaldera_live_weight_ratio", computeRatio(liveWeight), "Share of the weight that sends heartbeats.")
	addGauge(s, "kaldera_threshold_margin_ratio", computeRatio(healthyWeight)-threshold,
		"Share of the weight with healthy heartbeats, less the threshold.")
	addGauge(s, "kaldera_connected_weight_ratio", computeRatio(connectedWeight),
		"Share of the weight that is connected, this node included.")
	addGauge(s, "kaldera_hash_mismatch_weight_ratio", computeRatio(disagreeingWeight),
		"Share of the weight whose last attestation differs from this node's.")
	addGauge(s, "kaldera_fresh_feeds", signers.CountFreshFeeds(), "Signers whose price feed counts toward the median.")
}

func computeRefundSlackBlocks(stats payout.Stats, height uint64, profile ledger.Profile) int {
	deadlineBlocks := int(profile.CountBlocks(payout.RefundDeadlineMs))
	if stats.UnpaidLimitRefunds == 0 {
		return deadlineBlocks
	}
	transferCount := stats.OutstandingTransfers + stats.QueuedLimitRefunds
	drainBlocks := (transferCount + ledger.TransfersPerBlockMax - 1) / ledger.TransfersPerBlockMax
	return deadlineBlocks - int(height-stats.OldestLimitRefundHeight) - drainBlocks
}

func (s metricSink) addPayouts(stats payout.Stats, height uint64, profile ledger.Profile) {
	addGauge(s, "kaldera_refund_deadline_slack_blocks", computeRefundSlackBlocks(stats, height, profile),
		"Blocks by which the limit refunds beat their deadline if every block is full of payouts.")
	addGauge(s, "kaldera_limit_refunds_unpaid", stats.UnpaidLimitRefunds, "Limit refunds that are queued or sealed.")
	addGauge(s, "kaldera_payouts_queued", stats.QueuedLimitRefunds+stats.QueuedOthers, "Payouts that are not sealed yet.")
	addGauge(s, "kaldera_batches_outstanding", stats.OutstandingBatches, "Sealed batches that the ledger has not executed.")
	addGauge(s, "kaldera_transfers_outstanding", stats.OutstandingTransfers, "Transfers in the outstanding batches.")
}

func convertBool(value bool) float64 {
	if value {
		return 1
	}
	return 0
}
