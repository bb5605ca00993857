package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// ErrSettlementStalled means that a deposit was not sent, because custody does not pay or the price that values
// its collateral is stale. TraderOptions.AllowStalledDeposits overrides it.
var ErrSettlementStalled = errors.New("the deposit was not sent")

// DescribeSettlement says what is wrong with settlement and why. It returns "" if nothing is.
func DescribeSettlement(settlement api.Settlement) string {
	var problems []string
	switch settlement.State {
	case api.SettlementStalled:
		problems = append(problems, "payouts are stalled: "+settlement.Detail)
	case api.SettlementFrozen:
		problems = append(problems, "payouts are stalled and matching has stopped: "+settlement.Detail)
	}
	if settlement.PriceStale {
		problems = append(problems, "the reference price is stale: too few signers report prices, so open bids may not grow")
	}
	return strings.Join(problems, "; ")
}

// checkExchange selects a live node, and returns an error if the exchange is in no state to receive operations.
func (t *Trader) checkExchange(ctx context.Context, operations []ledger.Operation) error {
	status, err := t.client.SelectLiveNode(ctx)
	if err != nil {
		return err
	}
	isDeposit := slices.ContainsFunc(operations, func(operation ledger.Operation) bool {
		return isDepositTo(t.network.CustodyAddress, operation)
	})
	// A halted exchange executes nothing. A syncing or stale node can relay a cancel, but it cannot tell
	// whether custody is still safe to pay into.
	if status.State == api.StateHalted || (isDeposit && !isCurrent(status)) {
		return fmt.Errorf("the node is %s at block %d, so nothing was sent: %s", status.State, status.Height, status.Detail)
	}
	problem := DescribeSettlement(status.Settlement)
	if isDeposit && problem != "" && !t.options.AllowStalledDeposits {
		return fmt.Errorf("%w, because %s", ErrSettlementStalled, problem)
	}
	return nil
}

func isDepositTo(custody ledger.Address, operation ledger.Operation) bool {
	return operation.Transfer != nil && operation.Transfer.To == custody
}

func hasUnpaidPayout(outcome *api.TransactionLookup) bool {
	return slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return operation.Payout != nil && operation.Payout.Payment == nil
	})
}
