package client

import (
	"errors"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// ErrSettlementStalled means that a deposit was not sent, because custody does not pay or the price that values
// its collateral is stale. TraderOptions.AllowStalledDeposits overrides it.
var ErrSettlementStalled = errors.New("the deposit was not sent")

// ErrVenueClosed means that a deposit was not sent because the exchange has begun to close, or an operation because that has ended.
// No option overrides it.
var ErrVenueClosed = errors.New("the request was not sent")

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
		problems = append(problems, "the reference price is stale: too few signers report prices, so new bids may not rest")
	}
	return strings.Join(problems, "; ")
}

func concernsExchange(network *api.Network, operations []ledger.Operation) bool {
	isData := func(operation ledger.Operation) bool { return operation.Kind() == ledger.KindData }
	return slices.ContainsFunc(operations, isData) || hasDeposit(network, operations)
}

func hasDeposit(network *api.Network, operations []ledger.Operation) bool {
	return slices.ContainsFunc(operations, func(operation ledger.Operation) bool { return isDepositTo(network.CustodyAddress, operation) })
}

func isDepositTo(custody ledger.Address, operation ledger.Operation) bool {
	return operation.Transfer != nil && operation.Transfer.To == custody
}

func hasUnpaidPayout(outcome *api.TransactionLookup) bool {
	return slices.ContainsFunc(outcome.Operations, func(operation api.OperationOutcome) bool {
		return operation.Payout != nil && operation.Payout.Payment == nil
	})
}
