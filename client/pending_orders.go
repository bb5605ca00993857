package client

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

var errOrderChanged = errors.New("a concurrent call has changed the order")

func (t *Trader) getLane(index uint8) submit.Lane {
	return submit.Lane{Account: t.keyAddress, Index: index}
}

// listPending returns the key's transactions in a lane that are not final. It needs the Sender's mutex.
func (t *Trader) listPending(laneIndex uint8) (entries []*entry) {
	for _, id := range t.sender.machine.ListLane(t.getLane(laneIndex)) {
		if e := t.sender.entries[id]; e != nil {
			entries = append(entries, e)
		}
	}
	return entries
}

// waitForPendingTransactions returns the key's account once blocks hold the orders that it had sent before the call,
// from any process.
func (t *Trader) waitForPendingTransactions(ctx context.Context) (*api.LedgerAccount, error) {
	for awaitedSequence := uint64(math.MaxUint64); ; {
		account, err := t.readFreshAccount(ctx, t.keyAddress)
		if err != nil {
			return nil, err
		}
		t.sender.update(func() {
			awaitedSequence = min(awaitedSequence, t.sender.machine.GetNextSequence(t.getLane(protocol.LaneData), account.PendingSequences[protocol.LaneData]))
		})
		if account.Sequences[protocol.LaneData] >= awaitedSequence {
			return account, nil
		}
		if !wait.Sleep(ctx, t.sender.blockInterval/4) {
			return nil, nodepool.GetContextError(ctx)
		}
	}
}

// hasPendingPlacement reports whether the Trader has sent a new order with this id that no block includes yet.
func (t *Trader) hasPendingPlacement(id uint64) bool {
	t.sender.mutex.Lock()
	defer t.sender.mutex.Unlock()
	return slices.ContainsFunc(t.listPending(protocol.LaneData), func(e *entry) bool {
		return e.claimed == nil && e.call != nil && slices.Contains(e.call.placedIDs, id)
	})
}

// checkOrderUnchanged returns errOrderChanged if a transaction from firstSequence on may place or replace the order. It needs the Sender's mutex.
func (t *Trader) checkOrderUnchanged(id, firstSequence uint64) error {
	if t.sender.machine.GetFinalSequence(t.getLane(protocol.LaneData)) > firstSequence || slices.ContainsFunc(t.listPending(protocol.LaneData), func(e *entry) bool {
		return e.transaction.Sequence >= firstSequence && e.call != nil && (slices.Contains(e.call.placedIDs, id) || slices.Contains(e.call.replacedIDs, id))
	}) {
		return errOrderChanged
	}
	return nil
}
