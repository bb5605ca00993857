package account

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// sequenceRecordDelay bounds the rate of recordUnusedSequence, which syncs the store.
const sequenceRecordDelay = 100 * time.Millisecond

// settleEarlierProcess decides those of orders that an earlier process left pending. storedBound is from the last Close.
// If the store has every open order of the key, it then records the signed sequence numbers for the next process, until ctx ends.
func (a *Account) settleEarlierProcess(ctx context.Context, storedBound uint64, orders []Order) {
	var bound, end, fenceHeight uint64
	// mayHaveOrders is set if the key may have open orders that the store has without their client ids.
	var mayHaveOrders bool
	for (bound == 0 || end < bound) && ctx.Err() == nil {
		consumedEnd, height, err := a.consumeSequences(ctx, bound)
		if err != nil {
			if ctx.Err() == nil {
				a.logger.Warn("settling the transactions of the previous run failed, and is repeated", "error", err)
				wait.Sleep(ctx, retryDelay)
			}
			continue
		}
		// The first round is one no-op. No earlier process can have seen a later sequence number become final.
		if end, fenceHeight = consumedEnd, height; bound == 0 {
			isIdle, wasClosed := end-1 <= a.idleSequence, end-1 < storedBound
			bound, mayHaveOrders = a.window.computeEarlierBound(end-1, storedBound), !isIdle && (!wasClosed || a.hadOrdered)
		}
	}
	if ctx.Err() != nil {
		return
	}
	a.window.open(end)
	a.updateState(func(state *State) { state.isFenced = true })
	if _, err := a.waitForState(ctx, func(state *State) bool { return state.appliedHeight >= fenceHeight }); err != nil {
		return
	}
	reasons := map[attemptKey]api.Reason{}
	for _, order := range orders {
		if order.Status == StatusPending {
			reasons[order.getAttemptKey()] = api.Reason{Code: ReasonNotExecuted, Explanation: "The connector stopped before a block accepted the order."}
		}
	}
	if err := a.rejectOrders(reasons); err != nil {
		a.logger.Error("the orders of the previous run stay pending", "error", err)
	}
	// An order without a client id may be the key's only if the store has missed a transaction of the key.
	isStoreComplete := !mayHaveOrders || !slices.ContainsFunc(a.ListLiveOrders(""), func(order Order) bool {
		return order.ClientID == "" && isConnectorOrderID(order.ID)
	})
	for {
		err := a.adoptEarlierSwitch(ctx, fenceHeight, mayHaveOrders)
		if err == nil {
			break
		} else if !wait.Sleep(ctx, retryDelay) {
			return
		}
		a.logger.Warn("settling the previous run failed, and is repeated", "error", err)
	}
	if isStoreComplete || !a.hasOrdered.Load() {
		a.recordUnusedSequence()
	}
	a.updateState(func(state *State) { state.isSettled = true })
	for isRunning := isStoreComplete; isRunning; a.recordUnusedSequence() {
		isRunning = a.sequenceReserved.Receive(ctx) && wait.Sleep(ctx, sequenceRecordDelay)
	}
}

// recordUnusedSequence saves the bound of the signed sequence numbers. An order is durable before it gets its number, so the store has
// every order below that bound.
func (a *Account) recordUnusedSequence() {
	if err := a.saveIdleSequence(a.window.unusedSequence.Load()); err != nil {
		a.logger.Error("the next start may adopt another connector's dead-man switch", "error", err)
	}
}

// readNextSequence returns the key's ledger account, and the first sequence number that no transaction known to the node has.
func (a *Account) readNextSequence(ctx context.Context) (account *ledger.Account, next uint64, err error) {
	account, err = readPageWithRetries(ctx, func() (*ledger.Account, error) {
		account, err := a.nodes.NewLedgerProxy(a.trader.Network()).GetAccount(ctx, a.options.Key.Address())
		return &account, err
	})
	return account, max(account.Sequences[protocol.LaneData], account.PendingSequences[protocol.LaneData]), err
}

// consumeSequences sends at least one no-op, toward bound. It returns the final block by which all sequence numbers below end are consumed.
func (a *Account) consumeSequences(ctx context.Context, bound uint64) (end, height uint64, err error) {
	key := a.options.Key
	ledgerAccount, next, err := a.readNextSequence(ctx)
	if err != nil {
		return 0, 0, err
	} else if !ledgerAccount.Exists {
		return 0, 0, fmt.Errorf("%s has no ledger account; transfer any amount of a coin to it", key.Address())
	}
	// A new Sender numbers its requests consecutively from the account that it is given.
	sender, err := client.NewSender(ctx, a.trader.Ledger(), client.SenderOptions{})
	if err != nil {
		return 0, 0, err
	}
	defer sender.Close()
	sender.SetAccount(*ledgerAccount)
	count := min(max(bound, next+1)-next, a.window.size)
	submissions, err := sender.Send(ctx, slices.Repeat([]client.Request{client.NewDataRequest(key, protocol.NoOp{})}, int(count))...)
	if err != nil {
		return 0, 0, err
	}
	// A lane executes in order, so it does not matter which transactions take the other numbers.
	if height, err = submissions[count-1].WaitFinal(ctx); err != nil {
		return 0, 0, fmt.Errorf("no-op with sequence number %d: %w", next+count-1, err)
	}
	return next + count, height, nil
}
