package node

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// relayCertificationInterval bounds the time for which a restarted deriver's relay has no certificate.
const relayCertificationInterval = time.Second

// certifyRelays keeps the relays of the node's derivers certified. A failure only causes duplicates of batches, which revert.
func (p *process) certifyRelays(ctx context.Context) {
	for isRunning := p.genesis.ChainID.IsEVM(); isRunning; isRunning = wait.Sleep(ctx, relayCertificationInterval) {
		p.ledger.CallEach(ctx, func(ctx context.Context, endpoint ledgerapi.Client) {
			if err := endpoint.CertifyRelay(ctx, p.genesis.ChainID, p.keys); err != nil {
				p.Logger.Debug("certifying the deriver's relay failed", "error", err)
			}
		})
	}
}
