package exchange

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// relayCharges sums what one block owes to relays, with one element for each payer, trade key, relay and fee.
type relayCharges struct {
	charges []event.RelayCharge
	indexes map[event.RelayCharge]int
}

func (c *relayCharges) add(key event.RelayCharge, count uint64) {
	index, found := c.indexes[key]
	if !found {
		index, c.indexes[key], c.charges = len(c.charges), len(c.charges), append(c.charges, key)
	}
	c.charges[index].Count += count
}

// reimburseRelays pays the relays of an EVM chain out of what the block's operations have left available. So no fee makes an
// operation fail, and an account can always withdraw everything. A gateway limits what it relays unpaid.
func (x *executor) reimburseRelays() {
	if x.parameters[protocol.OperationFee]|x.parameters[protocol.WithdrawalFee] == 0 {
		return
	}
	if x.closingStage >= registry.StagePaying { // The relay's account may be behind the cursor of sweepBalances.
		return
	}
	prices := map[protocol.Parameter][protocol.PrimaryAssetsMax]uint64{
		protocol.OperationFee: x.convertFee(protocol.OperationFee), protocol.WithdrawalFee: x.convertFee(protocol.WithdrawalFee),
	}
	for _, charge := range x.listRelayCharges() {
		if x.parameters[charge.Fee] == 0 || charge.Payer == charge.Relay {
			continue
		}
		countMax := min(charge.Count, x.GetFeeAllowance(charge.Payer, charge.TradeKey))
		for asset, price := range prices[charge.Fee] {
			if price > 0 {
				x.payRelay(&charge, countMax, protocol.AssetID(asset), price)
			}
		}
		x.debitFeeAllowance(&charge)
		x.events.RelayCharges = append(x.events.RelayCharges, charge)
	}
}

func (x *executor) listRelayCharges() []event.RelayCharge {
	owed, executed := relayCharges{indexes: map[event.RelayCharge]int{}}, x.events.Executed
	for index := range x.events.Source.Transactions {
		relay, transactions := protocol.ListRelayed(x.events.Source.Transactions, index)
		if !x.isValidRecipient(relay) {
			continue
		}
		for _, transaction := range transactions {
			if transaction.Sender == x.custody { // It is sealed, because a theft stops the block.
				owed.addBatch(x.rules, relay, executed[transaction.Sequence-executed[0].Transaction.Sequence])
				continue
			}
			for _, operation := range transaction.Operations {
				if relayed := x.rules.DescribeRelayed(transaction.Sender, operation.Data); x.CanCharge(relayed.Payer, transaction.Sender) {
					owed.add(event.RelayCharge{Payer: relayed.Payer, Relay: relay, TradeKey: relayed.TradeKey, Fee: protocol.OperationFee}, relayed.FeeCount)
				}
			}
		}
	}
	return owed.charges
}

func (c *relayCharges) addBatch(rules *protocol.Rules, relay ledger.Address, batch *payout.Batch) {
	pooled := event.RelayCharge{Relay: relay, Fee: protocol.WithdrawalFee}
	c.add(pooled, protocol.CountBatchFees(len(batch.Authority.Keys), batch.IsRotation()))
	for _, paid := range batch.Payouts {
		if paid.Kind == protocol.DepositRefund && rules.RelaysDepositRefundsUnpaid {
			continue
		}
		charge := pooled
		if paid.Kind == protocol.Withdrawal {
			charge.Payer = paid.Owner
		}
		c.add(charge, 1)
	}
}

// payRelay raises charge.PaidCount to countMax, as far as the payer's funds in asset cover price for each fee.
func (x *executor) payRelay(charge *event.RelayCharge, countMax uint64, asset protocol.AssetID, price uint64) {
	account, funds := x.accounts.find(charge.Payer), x.fees[asset]+x.registry.PooledFees().Get(asset)
	if !charge.Payer.IsZero() {
		funds = x.getAvailable(account, asset)
	}
	count := min(countMax-charge.PaidCount, funds/price)
	// A relay gets no account for free while the table of accounts is nearly full.
	if count == 0 || x.computeOpeningFee(charge.Relay, asset) > 0 {
		return
	}
	amount := count * price
	if charge.Payer.IsZero() {
		recentAmount := min(amount, x.fees[asset])
		x.fees[asset] -= recentAmount
		x.registry.DebitPooledFees(asset, amount-recentAmount)
	} else {
		x.accounts.subtractAvailable(account, asset, amount)
	}
	x.accounts.creditOwner(charge.Relay, asset, amount)
	charge.PaidCount, charge.Amounts[asset] = charge.PaidCount+count, amount
}

// GetFeeAllowance returns how often payer still pays protocol.OperationFee for the operations of tradeKey. The zero address stands
// for payer's own key, which has no limit.
func (s *State) GetFeeAllowance(payer, tradeKey ledger.Address) uint64 {
	if tradeKey.IsZero() {
		return math.MaxUint64
	}
	grant, _ := s.findTradeKey(s.accounts.find(payer), tradeKey)
	return uint64(grant.FeeAllowance)
}

func (x *executor) debitFeeAllowance(charge *event.RelayCharge) {
	if charge.TradeKey.IsZero() || charge.PaidCount == 0 {
		return
	}
	account := x.accounts.find(charge.Payer)
	record := x.controls.get(account)
	index := slices.IndexFunc(record.TradeKeys, func(granted TradeKey) bool { return granted.Key == charge.TradeKey })
	record.TradeKeys[index].FeeAllowance -= uint32(charge.PaidCount)
	x.controls.set(account, record)
}

func (s *State) getAvailable(account book.AccountID, asset protocol.AssetID) uint64 {
	if account == noAccount {
		return 0
	}
	return s.accounts.getBalance(account, asset).Available
}

// convertFee returns the amount of each primary asset that pays fee at the reference prices. A token other than the bond
// asset has the price of its first market.
func (s *State) convertFee(fee protocol.Parameter) (prices [protocol.PrimaryAssetsMax]uint64) {
	value, current := s.registry.Parameters()[fee], s.computeLimit()
	prices[s.catalog.BondAsset] = value
	for _, entry := range current.bondPrices {
		prices[entry.coin] = current.convertToCoin(entry.coin, value)
	}
	for index, market := range s.markets[:s.registry.CountPrimaryMarkets()] {
		if prices[market.Token] == 0 {
			prices[market.Token] = protocol.MulDivCeil(prices[market.Coin], market.tokenScale, s.registry.Prices()[index])
		}
	}
	return prices
}

// CanCharge reports whether payer has an account, and sender is payer or one of its trade keys.
func (s *State) CanCharge(payer, sender ledger.Address) bool {
	account := s.accounts.find(payer)
	return account != noAccount && (sender == payer || s.hasTradeKey(account, sender))
}

// CountPayableOperations returns how often the available funds of payer cover protocol.OperationFee.
func (s *State) CountPayableOperations(payer ledger.Address) (count uint64) {
	for asset, price := range s.convertFee(protocol.OperationFee) {
		if price > 0 {
			count += s.getAvailable(s.accounts.find(payer), protocol.AssetID(asset)) / price
		}
	}
	return count
}
