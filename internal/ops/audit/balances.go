package audit

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// traderAccount is what one address owns on the exchange, available and in orders together.
type traderAccount struct {
	owner     ledger.Address
	isChanged bool
	// Totals is kept modulo 2^64, so the order of a block's entries does not matter and an overdraft
	// shows as a value above protocol.AmountMax.
	Totals amounts
	// LaterTotals continues Totals.
	LaterTotals laterAmounts
	// WithdrawalEnds holds, by lane, the position after the account's last withdrawal. It outlasts the payouts' records.
	WithdrawalEnds map[uint8]lanePosition
}

// laterAmounts holds the amounts that are not zero of the assets beyond an array of type amounts.
type laterAmounts map[protocol.AssetID]uint64

func addAmount(first *amounts, later *laterAmounts, asset protocol.AssetID, amount uint64) {
	if int(asset) < len(first) {
		first[asset] += amount
		return
	}
	if *later == nil {
		*later = laterAmounts{}
	}
	if (*later)[asset] += amount; (*later)[asset] == 0 {
		delete(*later, asset)
	}
}

func joinAmounts(first *amounts, later laterAmounts) (joined allAmounts) {
	copy(joined[:], first[:])
	for asset, amount := range later {
		joined[asset] = amount
	}
	return joined
}

func (a *traderAccount) add(asset protocol.AssetID, amount uint64) {
	addAmount(&a.Totals, &a.LaterTotals, asset, amount)
}
func (a *traderAccount) listTotals() allAmounts { return joinAmounts(&a.Totals, a.LaterTotals) }

func (s *balanceSheet) addOperatorFunds(asset protocol.AssetID, amount uint64) {
	addAmount(&s.OperatorFunds, &s.LaterOperatorFunds, asset, amount)
}

func (s *balanceSheet) listOperatorFunds() allAmounts {
	return joinAmounts(&s.OperatorFunds, s.LaterOperatorFunds)
}

// balanceSheet is the audit's own account of who owns what.
type balanceSheet struct {
	Accounts map[ledger.Address]*traderAccount
	// changed lists the accounts that the current block has touched.
	changed []*traderAccount
	// OperatorFunds is all bonds and unclaimed fees, and OperatorOwners who could draw on them before the current block.
	OperatorFunds      amounts
	LaterOperatorFunds laterAmounts
	OperatorOwners     []ledger.Address
}

func (s *balanceSheet) applyGenesis(genesis *protocol.Genesis) {
	for _, allocation := range genesis.Allocations {
		account := s.ensureAccount(allocation.Owner)
		for asset, amount := range allocation.Balances {
			account.add(protocol.AssetID(asset), amount)
		}
	}
	for _, operator := range genesis.Operators {
		s.OperatorFunds[genesis.BondAsset] += operator.Bond
		s.OperatorOwners = append(s.OperatorOwners, operator.Owner)
	}
}

func (s *balanceSheet) ensureAccount(owner ledger.Address) *traderAccount {
	account := s.Accounts[owner]
	if account == nil {
		account = &traderAccount{owner: owner}
		s.Accounts[owner] = account
	}
	return account
}

func (s *balanceSheet) creditAccount(owner ledger.Address, asset protocol.AssetID, amount uint64) {
	account := s.ensureAccount(owner)
	account.add(asset, amount)
	if !account.isChanged {
		account.isChanged = true
		s.changed = append(s.changed, account)
	}
}

func (s *balanceSheet) debitAccount(owner ledger.Address, asset protocol.AssetID, amount uint64) {
	s.creditAccount(owner, asset, -amount)
}

func (s *balanceSheet) applyTrades(catalog *protocol.Catalog, trades []event.Trade) {
	for _, trade := range trades {
		market, buyer, seller := catalog.Markets[trade.Market], trade.Taker, trade.Maker
		if trade.TakerSide == protocol.Sell {
			buyer, seller = seller, buyer
		}
		s.debitAccount(buyer.Owner, market.Coin, trade.Value)
		s.creditAccount(seller.Owner, market.Coin, trade.Value-seller.Fee)
		s.debitAccount(seller.Owner, market.Token, trade.Quantity)
		s.creditAccount(buyer.Owner, market.Token, trade.Quantity-buyer.Fee)
		s.addOperatorFunds(market.Coin, seller.Fee)
		s.addOperatorFunds(market.Token, buyer.Fee)
	}
}

func (s *balanceSheet) applyAccountFees(fees []event.AccountFee) {
	for _, fee := range fees {
		s.debitAccount(fee.Owner, fee.Asset, fee.Amount)
		s.addOperatorFunds(fee.Asset, fee.Amount)
	}
}

// checkChangedBalances compares the accounts that the block touched with the replayed state.
func (a *Auditor) checkChangedBalances() {
	a.checkOperatorFunds()
	for _, account := range a.Balances.changed {
		a.compareAccount(a.Log, account.listTotals(), a.chain.State().GetAccount(account.owner))
		account.isChanged = false
	}
	a.Evidence.P3.BalanceComparisonCount += len(a.Balances.changed)
	a.Balances.changed = a.Balances.changed[:0]
}

// checkOperatorFunds books whatever else changed in an operator's balance as a movement to or from
// the bonds and fees, since those have no events, and checks that the bonds and fees changed by as much.
func (a *Auditor) checkOperatorFunds() {
	sheet, state := &a.Balances, a.chain.State()
	actualFunds, assetCount := state.Signers().UnclaimedFees(), len(state.Catalog().Assets)
	var owners []ledger.Address
	for _, operator := range state.Signers().Operators() {
		actualFunds[a.genesis.BondAsset] += operator.Bond
		owners = append(owners, operator.Owner)
	}
	for _, owner := range append(sheet.OperatorOwners, owners...) {
		account, actual := sheet.ensureAccount(owner), state.GetAccount(owner).SumBalances()
		booked := account.listTotals()
		for asset := range protocol.AssetID(assetCount) {
			if change := actual[asset] - booked[asset]; change != 0 {
				sheet.addOperatorFunds(asset, -change)
				account.add(asset, change)
			}
		}
	}
	if expectedFunds := sheet.listOperatorFunds(); actualFunds != expectedFunds {
		a.addViolation(PromiseDeposits, "bonds and unclaimed fees are %v base units by asset, expected %v",
			actualFunds[:assetCount], expectedFunds[:assetCount])
		for asset := range protocol.AssetID(assetCount) {
			sheet.addOperatorFunds(asset, actualFunds[asset]-expectedFunds[asset])
		}
	}
	sheet.OperatorOwners = owners
}

// checkAllBalances also finds a change to an account that no operation or trade touched.
func (a *Auditor) checkAllBalances(log *violationLog) {
	for actual := range a.chain.State().Accounts() {
		var expected allAmounts
		if account := a.Balances.Accounts[actual.Owner]; account != nil {
			expected = account.listTotals()
		}
		a.compareAccount(log, expected, actual)
	}
}

func (a *Auditor) compareAccount(log *violationLog, expected allAmounts, account exchange.Account) {
	actual := account.SumBalances()
	for asset := range protocol.AssetID(len(a.getCatalog().Assets)) {
		if expected[asset] > protocol.AmountMax {
			log.addViolation(PromiseDeposits, a.getHead().Height, "account %s is overdrawn by %s",
				account.Owner, a.formatAmount(asset, -expected[asset]))
		} else if actual[asset] != expected[asset] {
			log.addViolation(PromiseDeposits, a.getHead().Height, "account %s has %s, expected %s",
				account.Owner, a.formatAmount(asset, actual[asset]), a.formatAmount(asset, expected[asset]))
		}
	}
}

// checkConservation compares all claims on each coin with what the ledger's transfers left in custody.
func (a *Auditor) checkConservation(exposure *event.Exposure) {
	for asset := range protocol.AssetID(len(a.genesis.Assets)) {
		claims := exposure.Idle[asset] + exposure.Held[asset] + exposure.Unpaid[asset] + exposure.Fees[asset]
		if a.genesis.IsCoin(asset) && claims+a.Closing.LostAmounts[asset] != a.Custody.Balances[asset] {
			a.addViolation(PromiseDeposits, "balances, orders, payouts and fees sum to %s, but custody holds %s",
				a.formatAmount(asset, claims), a.formatAmount(asset, a.Custody.Balances[asset]))
		}
	}
}
