package main

import (
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// debt is a transfer that custody owes since block height.
type debt struct {
	ledger.Transfer
	kind   protocol.PayoutKind
	owner  ledger.Address
	height uint64
}

// collectDebts takes amounts and recipients from what the traders sent. Nodes contribute only which
// operations were applied and which bids were evicted, and checkBalances verifies those decisions.
func (c *checker) collectDebts() map[protocol.PayoutID]debt {
	debts := map[protocol.PayoutID]debt{}
	addDebt := func(id protocol.PayoutID, owed debt) {
		owed.Amount += debts[id].Amount
		owed.Memo = protocol.PayoutMemo{Kind: owed.kind, ID: id, Text: owed.Memo}.String()
		debts[id] = owed
	}
	for _, sent := range c.requests {
		if !sent.hasOutcomes() {
			continue
		}
		for index, outcome := range sent.Outcome.Operations {
			if kind, transfer := c.derivePayout(sent.Sender, sent.Operations[index], outcome); transfer.Amount > 0 {
				addDebt(protocol.ComputePayoutID(c.Genesis.ChainID, sent.Outcome.ID, index),
					debt{transfer, kind, sent.Sender, sent.Outcome.Inclusion.Height})
			}
		}
	}
	for height, accounts := range c.accountEvents {
		for owner, events := range accounts {
			for _, order := range events.Orders {
				if order.Reason == nil || order.Reason.Code != protocol.ReasonEvicted.String() {
					continue
				}
				coin, amount := c.computeHeld(order)
				asset, _ := c.Genesis.FindAsset(coin)
				addDebt(protocol.ComputeLimitRefundID(c.Genesis.ChainID, uint64(height), owner, asset),
					debt{
						ledger.Transfer{To: owner, Coin: coin, Amount: uint64(amount)},
						protocol.LimitRefund, owner, uint64(height),
					})
			}
		}
	}
	c.addClosingDebts(addDebt)
	return debts
}

// derivePayout returns a transfer with amount 0 if the operation causes no payout.
func (c *checker) derivePayout(
	sender ledger.Address, operation ledger.Operation, outcome api.OperationOutcome,
) (protocol.PayoutKind, ledger.Transfer) {
	deposit, isApplied := operation.Transfer, outcome.Status == api.OperationApplied
	decoded, _ := protocol.DecodeOperation(operation.Data)
	switch withdrawal, isWithdrawal := decoded.(protocol.Withdraw); {
	case deposit != nil && !isApplied:
		return protocol.DepositRefund, ledger.Transfer{To: sender, Coin: deposit.Coin, Amount: deposit.Amount}
	case deposit != nil && strings.HasPrefix(deposit.Memo, "withdraw 1 "):
		return protocol.Withdrawal, ledger.Transfer{To: sender, Coin: deposit.Coin, Amount: uint64(c.getScale(deposit.Coin))}
	case isWithdrawal && isApplied:
		coin := c.Genesis.Assets[withdrawal.Asset].Symbol
		return protocol.Withdrawal, ledger.Transfer{
			To: withdrawal.To, Coin: coin, Amount: withdrawal.Amount, Memo: withdrawal.Memo,
		}
	default:
		return 0, ledger.Transfer{}
	}
}

// checkDeposits requires that a deposit is refunded on the ledger if and only if it was not credited.
// checkBalances verifies the credit.
func (c *checker) checkDeposits(r *result) {
	for _, sent := range c.requests {
		if sent.Outcome == nil || sent.Operations[0].Transfer == nil {
			continue
		}
		id, outcomes := sent.Outcome.ID, sent.Outcome.Operations
		if !r.require(len(outcomes) == 1 && outcomes[0].Deposit != nil, "deposit %s was neither credited nor refunded", id) {
			continue
		}
		status, refundCount := outcomes[0].Deposit.Status, 0
		r.evidence[status]++
		for _, paid := range c.payments[protocol.ComputePayoutID(c.Genesis.ChainID, id, 0)] {
			if strings.Contains(paid.Memo, protocol.DepositRefund.String()) {
				refundCount++
			}
		}
		r.require((status == api.DepositCredited && refundCount == 0) || (status == api.DepositRefunded && refundCount == 1),
			"deposit %s is %q and has %d refunds", id, status, refundCount)
		r.require(sent.ExpectedDepositStatus == "" || status == sent.ExpectedDepositStatus,
			"deposit %s with memo %q is %q, expected %q",
			id, sent.Operations[0].Transfer.Memo, status, sent.ExpectedDepositStatus)
	}
}

// checkAuthorization requires a cause for every payment, and the threshold weight and a valid anchor for its transaction.
func (c *checker) checkAuthorization(r *result) {
	for id, payments := range c.payments {
		_, isOwed := c.debts[id]
		r.require(isOwed, "block %d pays %q, which has no cause", payments[0].height, payments[0].Memo)
	}
	authority := c.Authority
	for _, block := range c.blocks {
		for _, batch := range block.Transactions {
			if batch.Sender != c.Genesis.Custody.Address {
				continue
			}
			r.evidence["batches"]++
			weight := authority.SumWeight(batch.Signers)
			r.require(weight >= authority.Threshold, "batch %d has weight %d, expected %d",
				batch.Sequence, weight, authority.Threshold)
			r.require(c.hasBlock(batch.Anchor.Height, batch.Anchor.Hash), "batch %d has no final anchor", batch.Sequence)
			if next := batch.Operations[0].Authority; next != nil {
				r.evidence["rotations"]++
				authority = next
			}
		}
	}
}

// checkPayments requires exactly one payment of each debt, with its recipient, coin, amount and memo.
func (c *checker) checkPayments(r *result) {
	for id, owed := range c.debts {
		r.evidence[owed.kind.String()]++
		payments := c.payments[id]
		if r.require(len(payments) == 1, "%q of block %d was paid %d times", owed.Memo, owed.height, len(payments)) {
			r.require(payments[0].Transfer == owed.Transfer, "payout %s is %+v, expected %+v",
				id, payments[0].Transfer, owed.Transfer)
		}
	}
}
