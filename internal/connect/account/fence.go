package account

import (
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/protocol"
)

// fenceLengthMax is the number of no-ops in one attempt.
const fenceLengthMax = 1024

// settleEarlierProcess decides those of orders that an earlier process left pending. All of its sequence numbers are below bound.
func (a *Account) settleEarlierProcess(ctx context.Context, bound uint64, orders []Order) {
	var fenceHeight uint64
	for bound > 0 && fenceHeight == 0 {
		var err error
		if fenceHeight, err = a.consumeSequences(ctx, bound); ctx.Err() != nil {
			return
		} else if err != nil {
			a.logger.Warn("settling the transactions of the previous run failed, and is repeated", "error", err)
			wait.Sleep(ctx, retryDelay)
		}
	}
	a.updateState(func(state *State) { state.isFenced = true })
	if _, err := a.waitForState(ctx, func(state *State) bool { return state.appliedHeight >= fenceHeight }); err != nil {
		return
	}
	reasons := map[OrderKey]api.Reason{}
	for _, order := range orders {
		if order.Status == StatusPending {
			reasons[order.GetKey()] = api.Reason{Code: ReasonNotExecuted, Explanation: "The connector stopped before a block accepted the order."}
		}
	}
	if err := a.rejectOrders(reasons); err != nil {
		a.logger.Error("the orders of the previous run stay pending", "error", err)
	}
}

// consumeSequences sends no-ops. It returns the final block by which all sequence numbers below bound are consumed, or 0 if more remain.
func (a *Account) consumeSequences(ctx context.Context, bound uint64) (height uint64, err error) {
	key := a.options.Key
	ledgerAccount, err := a.trader.Ledger().GetAccount(ctx, key.Address())
	if err != nil {
		return 0, err
	} else if !ledgerAccount.Exists {
		return 0, fmt.Errorf("%s has no ledger account; transfer any amount of a coin to it", key.Address())
	}
	// A new Sender numbers its requests consecutively from the account that it is given.
	sender, err := client.NewSender(ctx, a.trader.Ledger(), client.SenderOptions{})
	if err != nil {
		return 0, err
	}
	defer sender.Close()
	sender.SetAccount(ledgerAccount)
	next := max(ledgerAccount.Sequences[protocol.LaneData], ledgerAccount.PendingSequences[protocol.LaneData])
	count := min(max(bound, next+1)-next, fenceLengthMax)
	submissions, err := sender.Send(ctx, slices.Repeat([]client.Request{client.NewDataRequest(key, protocol.NoOp{})}, int(count))...)
	if err != nil {
		return 0, err
	}
	// A lane executes in order, so it does not matter which transactions take the other numbers.
	if height, err = submissions[count-1].WaitFinal(ctx); err != nil {
		return 0, fmt.Errorf("no-op with sequence number %d: %w", next+count-1, err)
	} else if next+count < bound {
		return 0, nil
	}
	return height, nil
}
