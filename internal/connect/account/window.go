package account

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// No release may lower a window's size, because an earlier process may have filled it. No-ops cost gas on an EVM chain.
	windowSize    = 1024
	evmWindowSize = 32
	// A gateway never relays a transaction with more fees than the account may have pending.
	transactionOperationsMax, evmTransactionOperationsMax = 512, evmOrderCountInitial
	// transactionsPerSecondMax makes a request wait for at most 2 ms.
	transactionsPerSecondMax = 500
	// Each of queueCount queues fills at most its part of the window in finalityIntervalCount block intervals.
	queueCount            = 2
	finalityIntervalCount = ledger.FinalityDepth + 2
	// unusedOrderID is in the connectors' range, where only 1 client id in 2^51 has it.
	unusedOrderID = orderIDMin
)

var errWindowFull = errors.New("the order's sequence number is too far above the final ones")

// sequenceWindow keeps each order's sequence number less than size above the final ones. So the chain alone bounds the orders
// that an unreachable node may hold.
type sequenceWindow struct {
	size uint64
	// operationsMax bounds the requests of one transaction.
	operationsMax int
	// Above transactionRate, the requests of a queue share transactions.
	transactionRate rate.Limit
	// The sequence numbers below firstSequence were final before the first request. None from unusedSequence on has been signed.
	firstSequence, unusedSequence atomic.Uint64
	advances                      singleflight.Group
}

func (w *sequenceWindow) configure(network *api.Network) {
	if w.size, w.operationsMax = windowSize, transactionOperationsMax; network.ChainID.IsEVM() {
		w.size, w.operationsMax = evmWindowSize, evmTransactionOperationsMax
	}
	interval := time.Duration(network.BlockIntervalMs) * time.Millisecond
	w.transactionRate = min(transactionsPerSecondMax, rate.Every(queueCount*finalityIntervalCount*interval/time.Duration(w.size)))
}

// computeEarlierBound returns a bound above the sequence number of every order of an earlier process. noOpSequence is that of
// this process's first final transaction.
func (w *sequenceWindow) computeEarlierBound(noOpSequence, storedBound uint64) uint64 {
	switch {
	case noOpSequence == 0: // Every process has a final no-op before its first order.
		return 1
	case noOpSequence < storedBound: // A process that followed the last Close would have consumed every number below storedBound.
		return storedBound
	default:
		return noOpSequence + w.size
	}
}

// open must precede the first request. Every sequence number below finalSequence is final.
func (w *sequenceWindow) open(finalSequence uint64) {
	w.firstSequence.Store(finalSequence)
	w.unusedSequence.Store(finalSequence)
}

// reserveSequence is a client.SenderOptions.ReserveSequence. Its calls do not overlap.
func (w *sequenceWindow) reserveSequence(transaction *ledger.Transaction, finalSequence uint64) error {
	if transaction.Lane != protocol.LaneData {
		return fmt.Errorf("the lane is %d, expected %d", transaction.Lane, protocol.LaneData)
	}
	if transaction.Sequence >= max(finalSequence, w.firstSequence.Load())+w.size && !api.IsUrgent(transaction.Operations) {
		return errWindowFull
	}
	w.unusedSequence.Store(max(w.unusedSequence.Load(), transaction.Sequence+1))
	return nil
}

// advanceWindow waits until a new transaction is final. Waiting for the pending ones would not do, because another program may
// have used the numbers in the window. A trade-only key's Trader sends no no-op, so the transaction cancels nothing instead.
func (a *Account) advanceWindow(ctx context.Context) error {
	_, err, _ := a.window.advances.Do("", func() (any, error) {
		if outcome, err := a.executeOperations(ctx, []protocol.Operation{protocol.CancelOrder{ID: unusedOrderID}}); outcome == nil {
			// A wrapped *client.UnconfirmedError would make the unsent orders unknown.
			return nil, fmt.Errorf("%w: %s", errWindowFull, err.Error())
		}
		return nil, nil
	})
	return err
}
