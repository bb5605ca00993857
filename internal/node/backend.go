package node

import (
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *node) createServer() (*server.Server, error) {
	return server.New(server.Options{
		Genesis:              n.genesis,
		GenesisFile:          n.Config.GenesisFile,
		Backend:              n,
		Ledger:               n.ledger,
		Balances:             &n.balances,
		Snapshots:            n.snapshots,
		Gate:                 &n.gate,
		Page:                 n.Page,
		Metrics:              promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}),
		Registerer:           n.metrics.registry,
		Logger:               n.Logger,
		Version:              n.Version,
		HistoryDirectory:     filepath.Join(n.Config.DataDirectory, "history"),
		HistoryBytesMax:      uint64(n.Config.API.HistoryMiBMax) << 20,
		RequestsPerSecondMax: n.Config.API.RequestsPerSecondMax,
		TrustedProxies:       n.Config.API.TrustedProxies,
		SubscribersMax:       n.Config.API.SubscribersMax,
	})
}

// ReadChain implements server.Backend.
func (n *node) ReadChain(read func(chain *replay.Chain)) {
	n.chainMutex.RLock()
	defer n.chainMutex.RUnlock()
	read(n.controller.Chain())
}

// GetStatus implements server.Backend.
func (n *node) GetStatus() server.NodeStatus {
	status := *n.status.Load()
	status.IsLedgerUnreachable = n.follower.IsLedgerUnreachable()
	if halt := n.haltWithOutflow.Load(); halt != nil {
		status.Halt, status.Detail = halt, halt.Detail
	}
	return status
}

// SignCheckpoint implements server.Backend.
func (n *node) SignCheckpoint(checkpoint protocol.Checkpoint) (protocol.Attestation, bool) {
	return n.attestor.Load().SignCheckpoint(checkpoint)
}

// LoadChain implements server.Backend.
func (n *node) LoadChain(heightMax uint64) (*replay.Chain, error) {
	return n.store.LoadChain(heightMax)
}
