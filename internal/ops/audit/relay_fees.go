package audit

import (
	"cmp"
	"maps"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// relayDebt identifies the fees of one kind that a payer owes to a relay. The payer of the pooled fees is zero.
type relayDebt struct {
	payer, relay, tradeKey ledger.Address
	fee                    protocol.Parameter
}

// auditRelayCharges books the reimbursement of relays, and checks that nobody pays more than the block's transactions
// cost at the reference prices of parent.
func (a *Auditor) auditRelayCharges(events *event.Block, parent *registry.Registry) {
	if len(events.RelayCharges) == 0 {
		return
	}
	owedCounts := a.countRelayDebts(events)
	for _, charge := range events.RelayCharges {
		debt, value := relayDebt{charge.Payer, charge.Relay, charge.TradeKey, charge.Fee}, a.getRegistry().Parameters()[charge.Fee]
		for index, amount := range charge.Amounts {
			if amount == 0 {
				continue
			}
			asset := protocol.AssetID(index)
			price := a.convertBondValue(value, asset, parent)
			if price == 0 || amount%price != 0 || amount/price > owedCounts[debt] {
				a.addViolation(PromiseDeposits, "%s paid %s of %s to relay %s, expected at most %d times %s",
					charge.Payer, a.formatAmount(asset, amount), charge.Fee, charge.Relay, owedCounts[debt], a.formatAmount(asset, price))
			} else {
				owedCounts[debt] -= amount / price
				a.debitFeeAllowance(tradeKey{charge.Payer, charge.TradeKey}, amount/price)
			}
			if a.Balances.creditAccount(charge.Relay, asset, amount); charge.Payer.IsZero() {
				a.Balances.addOperatorFunds(asset, -amount)
			} else {
				a.Balances.debitAccount(charge.Payer, asset, amount)
			}
		}
	}
}

func (a *Auditor) recordFeeAllowance(account ledger.Address, grant protocol.GrantTradeKey) {
	if a.genesis.EVM != nil {
		a.FeeAllowances[tradeKey{account, grant.Key}] = uint64(cmp.Or(grant.FeeAllowance, protocol.DefaultFeeAllowance))
	}
}

func (a *Auditor) debitFeeAllowance(grant tradeKey, count uint64) {
	if grant.Key.IsZero() {
		return
	}
	allowance := a.FeeAllowances[grant]
	if count > allowance {
		a.addViolation(PromiseDeposits, "%s paid operation_fee %d times for key %s, whose allowance is %d", grant.Account, count, grant.Key, allowance)
	}
	a.FeeAllowances[grant] = allowance - min(count, allowance)
}

func (a *Auditor) deleteUnusedFeeAllowances() {
	maps.DeleteFunc(a.FeeAllowances, func(grant tradeKey, _ uint64) bool { return a.TradeKeys[grant] == 0 })
}

// convertBondValue returns the amount of asset that has value at the reference prices of signers, or 0 if asset has no market.
func (a *Auditor) convertBondValue(value uint64, asset protocol.AssetID, signers *registry.Registry) uint64 {
	if asset == a.genesis.BondAsset {
		return value
	}
	for index, market := range a.genesis.Markets[:signers.CountPrimaryMarkets()] {
		switch price, scale := signers.Prices()[index], protocol.ComputeScale(a.genesis.Assets[market.Token].Decimals); {
		case market.Coin == asset && market.Token == a.genesis.BondAsset:
			return protocol.MulDivCeil(value, price, scale)
		case market.Token == asset:
			return protocol.MulDivCeil(a.convertBondValue(value, market.Coin, signers), scale, price)
		}
	}
	return 0
}

func (a *Auditor) countRelayDebts(events *event.Block) map[relayDebt]uint64 {
	counts := map[relayDebt]uint64{}
	for index := range events.Source.Transactions {
		relay, transactions := protocol.ListRelayed(events.Source.Transactions, index)
		for _, transaction := range transactions {
			if transaction.Sender == a.genesis.Custody.Address {
				a.countBatchDebts(counts, relay, events, transaction.Sequence)
				continue
			}
			for _, operation := range transaction.Operations {
				relayed := a.getRegistry().Rules().DescribeRelayed(transaction.Sender, operation.Data)
				if relayed.Payer == transaction.Sender || a.TradeKeys[tradeKey{relayed.Payer, transaction.Sender}] >= events.Height {
					counts[relayDebt{relayed.Payer, relay, relayed.TradeKey, protocol.OperationFee}] += relayed.FeeCount
				}
			}
		}
	}
	return counts
}

func (a *Auditor) countBatchDebts(counts map[relayDebt]uint64, relay ledger.Address, events *event.Block, sequence uint64) {
	pooled := relayDebt{relay: relay, fee: protocol.WithdrawalFee}
	for _, batch := range events.Executed {
		if batch.Transaction.Sequence != sequence {
			continue
		}
		counts[pooled] += protocol.CountBatchFees(len(batch.Authority.Keys), batch.IsRotation())
		for _, paid := range batch.Payouts {
			if paid.Kind == protocol.DepositRefund && a.getRegistry().Rules().RelaysDepositRefundsUnpaid {
				continue
			}
			debt := pooled
			if paid.Kind == protocol.Withdrawal {
				debt.payer = paid.Owner
			}
			counts[debt]++
		}
	}
}
