package client

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var errOrderChanged = errors.New("a concurrent call has changed the order")

// getDataLane returns the lane of the orders of address, which is empty before its first request.
func (t *tracker) getDataLane(address ledger.Address) *lane {
	return &cmp.Or(t.accounts[address], new(account)).lanes[protocol.LaneData]
}

// waitForPendingTransactions returns the key's account once blocks hold the orders that it had sent before the call,
// from any process.
func (t *Trader) waitForPendingTransactions(ctx context.Context) (*api.LedgerAccount, error) {
	for awaitedSequence := uint64(math.MaxUint64); ; {
		account, err := t.readFreshAccount(ctx, t.keyAddress)
		if err != nil {
			return nil, err
		}
		pendingSequence := account.PendingSequences[protocol.LaneData]
		t.sender.updateTracker(func(tracked *tracker) {
			if entries := tracked.getDataLane(t.keyAddress).entries; len(entries) > 0 {
				pendingSequence = max(pendingSequence, entries[len(entries)-1].transaction.Sequence+1)
			}
		})
		if awaitedSequence = min(awaitedSequence, pendingSequence); account.Sequences[protocol.LaneData] >= awaitedSequence {
			return account, nil
		}
		if err := sleep(ctx, t.sender.blockInterval/4); err != nil {
			return nil, err
		}
	}
}

// hasPendingPlacement reports whether the Trader has sent a new order with this id that no block includes yet.
func (t *Trader) hasPendingPlacement(id uint64) (found bool) {
	t.sender.updateTracker(func(tracked *tracker) {
		found = slices.ContainsFunc(tracked.getDataLane(t.keyAddress).entries, func(e *entry) bool {
			return e.includedHeight == 0 && slices.Contains(e.placedIDs, id)
		})
	})
	return found
}

// checkOrderUnchanged returns errOrderChanged if a transaction from firstSequence on may place or replace the order.
func (l *lane) checkOrderUnchanged(id, firstSequence uint64) error {
	index, _ := l.findSequence(firstSequence)
	if l.finalSequence > firstSequence || slices.ContainsFunc(l.entries[index:], func(e *entry) bool {
		return slices.Contains(e.placedIDs, id) || slices.Contains(e.replacedIDs, id)
	}) {
		return errOrderChanged
	}
	return nil
}
