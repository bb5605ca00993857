package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

var errExchangeEnded = errors.New("the exchange has ended")

// awaitsExchange reports whether e concerns the exchange, and no node has reported a block that includes it.
func awaitsExchange(e *entry) bool {
	return e.exchange != nil && e.includedHeight == 0 && !slices.ContainsFunc(e.claims, func(c claim) bool { return c.Outcome != nil })
}

// isUncheckedDeposit reports whether e pays into custody, and the check before its signature is no longer recent.
func (b *batch) isUncheckedDeposit(e *entry) bool {
	return awaitsExchange(e) && time.Since(e.queueTime) > max(b.blockInterval, time.Second) && hasDeposit(b.network, e.transaction.Operations)
}

// checkNodeExchange returns errExchangeEnded if a node has seen a theft or serves another exchange. For a deposit it also
// returns an error unless the node is live and current. It needs no mutex.
func (b *batch) checkNodeExchange(ctx context.Context, nodeIndex int, isDeposit bool) error {
	status := new(api.Status)
	err := b.client.roundTrip(ctx, int64(nodeIndex), call{method: http.MethodGet, target: statusPath, response: status})
	switch {
	case err != nil:
	case status.Halt != nil && !status.Halt.TransactionID.IsZero():
		return fmt.Errorf("%w: it is frozen since a theft in block %d", errExchangeEnded, status.Halt.Height)
	case !status.GenesisHash.IsZero() && status.GenesisHash != b.network.GenesisHash:
		return fmt.Errorf("%w: the node now has genesis %s, expected %s", errExchangeEnded, status.GenesisHash, b.network.GenesisHash)
	case !isCurrent(status):
		err = errStale
	}
	if isDeposit {
		return err
	}
	return nil
}

// abandonEndedExchange stops delivering to an exchange that a node reports as ended. It requires that every node has failed.
func (b *batch) abandonEndedExchange() {
	index := slices.IndexFunc(b.nodes, func(node batchNode) bool { return errors.Is(node.err, errExchangeEnded) })
	if index < 0 {
		return
	}
	for _, e := range slices.Backward(slices.Clone(b.entries)) {
		if awaitsExchange(e) {
			b.removeEntry(e)
			b.failEntry(e, e.newUnconfirmedError(b.nodes[index].err))
		}
	}
}
