package node

import (
	"context"
	"errors"
	"net"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/node/witness"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

var errAbandonedBlock = errors.New("the ledger no longer has its block")

func (p *process) getHeadsFile() witness.File {
	return witness.File{DataDirectory: p.Config.DataDirectory, ChainID: p.genesis.ChainID, ProducerKey: p.genesis.ProducerKey}
}

func (p *process) isCheckpointAbandoned(ctx context.Context, final protocol.Checkpoint) (bool, error) {
	return p.ledger.IsBlockAbandoned(ctx, p.genesis.Custody.Address, ledger.BlockRef{Height: final.Height, Hash: final.BlockHash})
}

// snapshotBranchCheck keeps one fetch from loading a snapshot of an abandoned branch.
type snapshotBranchCheck struct {
	*recovery
	// lacksLedgerAnswer is the result of the last checkSnapshotBranch, which precedes each download of a state.
	lacksLedgerAnswer atomic.Bool
}

// checkSnapshotBranch compares checkpoint with the ledger. A node without a ledger link needs snapshots too, and can only
// compare the height with that of its current peers, and restrict the sources to those.
func (c *snapshotBranchCheck) checkSnapshotBranch(ctx context.Context, checkpoint protocol.Checkpoint) error {
	isAbandoned, err := c.isCheckpointAbandoned(ctx, checkpoint)
	c.lacksLedgerAnswer.Store(err != nil)
	if isAbandoned || (err != nil && checkpoint.Height > c.status.GetStatus().LedgerHeight) {
		return errAbandonedBlock
	}
	return nil
}

// openOperatorStream opens a stream to an endpoint that the chain lists. Without the ledger's answer, the node there must be
// a peer that follows the present chain.
func (c *snapshotBranchCheck) openOperatorStream(ctx context.Context, endpoint string) (net.Conn, error) {
	if c.lacksLedgerAnswer.Load() {
		ctx = peer.WithStreamFilter(ctx, c.steps.follower.IsPeerConfirmed)
	}
	return c.steps.transport.OpenStream(ctx, endpoint)
}

// addBranchCheck compares the node's final block with the ledger whenever showHeads reports a loss. That report alone does
// not suffice: it may concern the heads of an earlier run, on a branch that the node has left.
func (n *node) addBranchCheck(showHeads witness.ShowFunc) witness.ShowFunc {
	return func(ctx context.Context, heads ledgerapi.SignedHeads) error {
		verdict := showHeads(ctx, heads)
		if status := n.status.GetStatus(); witness.IsConflict(verdict) || status.IsBranchAbandoned {
			switch isAbandoned, err := n.isCheckpointAbandoned(n.ctx, status.Final); {
			case isAbandoned:
				n.status.abandonedFinal.Store(&status.Final)
			case err == nil:
				n.status.abandonedFinal.Store(nil)
			}
		}
		return verdict
	}
}

// queryLeaderHead lets current peers count at once, also behind a mirror that lags. After a failure they count from the next block.
func (n *node) queryLeaderHead(ctx context.Context) {
	custody, err := n.ledger.GetAccountHedged(ctx, n.genesis.Custody.Address)
	if err == nil { // Only a query by height names the block's hash.
		custody, err = n.ledger.GetAccountAt(ctx, n.genesis.Custody.Address, custody.Height)
	}
	if err == nil {
		n.steps.follower.HandleLeaderHead(ledger.BlockRef{Height: custody.Height, Hash: custody.BlockHash})
	}
}
