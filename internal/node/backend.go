package node

import (
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kaldera-market/kaldera/internal/node/server"
)

// apiBackend is all that the API can reach of a node. None of it waits for a step.
type apiBackend struct {
	*chainGuard
	*statusPublisher
	*checkpointRecorder
}

func (n *node) createServer() (*server.Server, error) {
	n.gate.IgnoresStarvation = n.Config.IsGateway || n.ignoresStarvation
	return server.New(server.Options{
		Genesis:              n.genesis,
		GenesisFile:          n.Config.GenesisFile,
		Backend:              apiBackend{&n.chain, n.status, n.checkpoints},
		Ledger:               n.ledger,
		Balances:             &n.checkpoints.balances,
		Snapshots:            n.checkpoints.snapshots,
		Archive:              n.checkpoints.archive,
		IsGateway:            n.Config.IsGateway,
		IsVerifyingSnapshot:  n.recovery.isVerifyingSnapshot,
		GetSnapshotBytes:     n.checkpoints.store.GetStateBytesMax,
		Gate:                 &n.gate,
		Page:                 n.Page,
		Metrics:              promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}),
		Registerer:           n.metrics.registry,
		Logger:               n.Logger,
		Version:              n.Version,
		HistoryDirectory:     n.Config.JoinHistoryPath(),
		OmitsTradingHistory:  !n.Config.API.HasTradingHistory,
		HistoryBytesMax:      uint64(n.Config.API.HistoryMiBMax) << 20,
		RequestsPerSecondMax: n.Config.API.RequestsPerSecondMax,
		TrustedProxies:       n.Config.API.TrustedProxies,
		SubscribersMax:       n.Config.API.SubscribersMax,
	})
}
