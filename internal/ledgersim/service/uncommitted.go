package service

import (
	"context"
	"net/http"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
)

// uncommittedUpdate is an update that the leader has in memory while Raft replicates it. An answer that
// depends on it either is rewritten to the committed state or waits for the commit. It is safe for concurrent use.
type uncommittedUpdate struct {
	store.Update
	committedHeight uint64
	// commitErr may be read once ended is closed.
	ended     chan struct{}
	commitErr error

	// The sets are built by the first query that needs them, and never on the path of the block.
	indexOnce      sync.Once
	addresses      map[ledger.Address]bool
	transactionIDs map[ledger.Hash]bool
}

// waitForCommit returns nil once u is committed and published, and at once if u is nil.
func (u *uncommittedUpdate) waitForCommit(ctx context.Context) error {
	if u == nil {
		return nil
	}
	select {
	case <-u.ended:
		return u.commitErr
	case <-ctx.Done():
		return httpapi.WithStatus(context.Cause(ctx), http.StatusServiceUnavailable)
	}
}

// mayChangeAccount reports whether the account of address may differ from its committed state.
func (u *uncommittedUpdate) mayChangeAccount(chainID ledger.ChainID, address ledger.Address) bool {
	u.indexOnce.Do(func() { u.buildIndex(chainID) })
	return u.Fork != nil || u.addresses[address]
}

// includesTransaction reports whether u has taken the transaction with id from the mempool.
func (u *uncommittedUpdate) includesTransaction(chainID ledger.ChainID, id ledger.Hash) bool {
	u.indexOnce.Do(func() { u.buildIndex(chainID) })
	return u.transactionIDs[id]
}

func (u *uncommittedUpdate) buildIndex(chainID ledger.ChainID) {
	u.addresses, u.transactionIDs = map[ledger.Address]bool{}, map[ledger.Hash]bool{}
	for _, added := range u.Branch {
		block, err := ledger.DecodeBlock(added.Encoded)
		if err != nil {
			panic("service: cannot decode a block of this ledger: " + err.Error())
		}
		for index := range block.Transactions {
			included := &block.Transactions[index]
			u.addresses[included.Sender], u.transactionIDs[included.ComputeID(chainID)] = true, true
			for _, operation := range included.Operations {
				if operation.Transfer != nil {
					u.addresses[operation.Transfer.To] = true
				}
			}
		}
	}
}
