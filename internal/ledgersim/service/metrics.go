package service

import (
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func convertToGauge(isSet bool) float64 {
	if isSet {
		return 1
	}
	return 0
}

// newMetricsHandler needs no leader and takes no lock of the ledger, so it answers during every fault.
func (r *replica) newMetricsHandler() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	r.pruner.RegisterMetrics(registry)
	addGauge := func(name, help string, labels prometheus.Labels, read func() float64) {
		options := prometheus.GaugeOpts{Name: "kaldera_replica_" + name, Help: help, ConstLabels: labels}
		registry.MustRegister(prometheus.NewGaugeFunc(options, read))
	}
	addGauge("voting", "1 while this replica takes part in Raft, and 0 while it waits for confirmation or copies the chain.", nil,
		func() float64 { return convertToGauge(r.group.IsVoting()) })
	addGauge("leader", "1 while this replica leads.", nil, func() float64 {
		leadership, _ := r.group.GetLeadership()
		return convertToGauge(leadership != nil && leadership.IsLocal)
	})
	addGauge("term", "The number of the Raft term within its epoch, or 0 while this replica has no leader and refuses clients.", nil, func() float64 {
		if leadership, _ := r.group.GetLeadership(); leadership != nil {
			return float64(consensus.CountElections(leadership.Term))
		}
		return 0
	})
	addGauge("epoch", "The epoch of this replica's head.", nil, func() float64 { return float64(r.feed.GetTip().GetHead().GetEpoch()) })
	addGauge("proposal_missing_weight", "The weight of the signers whose reports this replica's open proposal still needs.", nil, func() float64 {
		progress, _ := r.group.GetProgress()
		return float64(progress.Threshold - min(progress.Threshold, progress.SupportWeight))
	})
	addGauge("proposal_blocked", "1 while a signed block that the ledger lacks blocks this replica's open proposal.", nil, func() float64 {
		progress, _ := r.group.GetProgress()
		return convertToGauge(progress.Objection != nil)
	})
	addGauge("height", "The height of this replica's head.", nil, func() float64 { return float64(r.feed.GetTip().GetHead().Height) })
	addGauge("head_age_seconds", "This machine's time less the head's timestamp.", nil, func() float64 {
		return time.Since(time.UnixMilli(int64(r.feed.GetTip().GetHead().TimestampMs))).Seconds()
	})
	addGauge("clock_offset_seconds", "This machine's time less the time that it would give a block.", nil,
		func() float64 { return time.Since(r.limitTime(r.group.GetAgreedTime())).Seconds() })
	addGauge("disk_free_bytes", "The space that the file system of the directory has left.", nil, func() float64 { return float64(r.disk.GetUsage().FreeBytes) })
	addGauge("disk_size_bytes", "The size of that file system.", nil, func() float64 { return float64(r.disk.GetUsage().TotalBytes) })
	addGauge("disk_low", "1 while the free space is below --disk-reserve.", nil, func() float64 { return convertToGauge(r.disk.GetUsage().IsLow) })
	addGauge("disk_full", "1 while a write waits for space.", nil, func() float64 { return convertToGauge(r.config.FileSystem.IsFull()) })
	addGauge("restricted", "1 while this replica leads and admits only custody, signers, cancels and withdrawals.", nil, func() float64 {
		leadership, _ := r.group.GetLeadership()
		return convertToGauge(leadership != nil && leadership.IsLocal && r.isRestricted())
	})
	addGauge("accounts_ratio", "The ledger's accounts as a part of --accounts-max.", nil,
		func() float64 { return float64(r.accountCount.Load()) / float64(r.config.AccountsMax) })
	addGauge("voters", "The number of replicas that vote.", nil, func() float64 { return float64(r.peers.CountVoters()) })
	addGauge("learners", "The number of replicas that have been added and do not vote yet.", nil,
		func() float64 { return float64(len(r.peers.GetMembers().List) - r.peers.CountVoters()) })
	peerConnected := prometheus.NewDesc("kaldera_replica_peer_connected", "1 while the other replica at address answers this one.", []string{"address"}, nil)
	registry.MustRegister(prometheus.CollectorFunc(func(samples chan<- prometheus.Metric) {
		for _, other := range r.peers.ListOthers() {
			samples <- prometheus.MustNewConstMetric(peerConnected, prometheus.GaugeValue, convertToGauge(r.group.IsConnected(other.Index)), other.Address)
		}
	}))
	for _, stage := range ledgerapi.ListBlockStages() {
		addGauge("block_stage_seconds", "The time from the timestamp of the head's parent to stage, or 0.", prometheus.Labels{"stage": string(stage)},
			func() float64 { return r.timings.GetStageDelay(r.feed.GetTip().GetHead().Parent, stage).Seconds() })
	}
	return httpapi.SerializeHandler(promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
}
