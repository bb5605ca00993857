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
	// totals is kept modulo 2^64, so the order of a block's entries does not matter and an overdraft
	// shows as a value above protocol.AmountMax.
	totals amounts
}

// balanceSheet is the audit's own account of who owns what.
type balanceSheet struct {
	catalog  *protocol.Catalog
	accounts map[ledger.Address]*traderAccount
	// changed lists the accounts that the current block has touched.
	changed []*traderAccount
	// operatorFunds is all bonds and unclaimed fees, and operatorOwners who could draw on them before the current block.
	operatorFunds  amounts
	operatorOwners []ledger.Address
}

func newBalanceSheet(genesis *protocol.Genesis) balanceSheet {
	sheet := balanceSheet{
		catalog: &genesis.Catalog, accounts: make(map[ledger.Address]*traderAccount, len(genesis.Allocations)),
	}
	for _, allocation := range genesis.Allocations {
		copy(sheet.ensureAccount(allocation.Owner).totals[:], allocation.Balances)
	}
	for _, operator := range genesis.Operators {
		sheet.operatorFunds[genesis.BondAsset] += operator.Bond
		sheet.operatorOwners = append(sheet.operatorOwners, operator.Owner)
	}
	return sheet
}

func (s *balanceSheet) ensureAccount(owner ledger.Address) *traderAccount {
	account := s.accounts[owner]
	if account == nil {
		account = &traderAccount{owner: owner}
		s.accounts[owner] = account
	}
	return account
}

func (s *balanceSheet) creditAccount(owner ledger.Address, asset protocol.AssetID, amount uint64) {
	account := s.ensureAccount(owner)
	account.totals[asset] += amount
	if !account.isChanged {
		account.isChanged, s.changed = true, append(s.changed, account)
	}
}

func (s *balanceSheet) debitAccount(owner ledger.Address, asset protocol.AssetID, amount uint64) {
	s.creditAccount(owner, asset, -amount)
}

func (s *balanceSheet) applyTrades(trades []event.Trade) {
	for _, trade := range trades {
		market, buyer, seller := s.catalog.Markets[trade.Market], trade.Taker, trade.Maker
		if trade.TakerSide == protocol.Sell {
			buyer, seller = seller, buyer
		}
		s.debitAccount(buyer.Owner, market.Coin, trade.Value)
		s.creditAccount(seller.Owner, market.Coin, trade.Value-seller.Fee)
		s.debitAccount(seller.Owner, market.Token, trade.Quantity)
		s.creditAccount(buyer.Owner, market.Token, trade.Quantity-buyer.Fee)
		s.operatorFunds[market.Coin] += seller.Fee
		s.operatorFunds[market.Token] += buyer.Fee
	}
}

func sumBalances(account exchange.Account) (totals amounts) {
	for asset, balance := range account.Balances {
		totals[asset] = balance.Available + balance.Held
	}
	return totals
}

// checkChangedBalances compares the accounts that the block touched with the replayed state.
func (a *Auditor) checkChangedBalances() {
	a.checkOperatorFunds()
	for _, account := range a.balances.changed {
		a.compareAccount(a.log, account.totals, a.chain.State().GetAccount(account.owner))
		account.isChanged = false
	}
	a.evidence.P3.BalanceComparisonCount += len(a.balances.changed)
	a.balances.changed = a.balances.changed[:0]
}

// checkOperatorFunds books whatever else changed in an operator's balance as a movement to or from
// the bonds and fees, since those have no events, and checks that the bonds and fees changed by as much.
func (a *Auditor) checkOperatorFunds() {
	sheet, state := &a.balances, a.chain.State()
	actualFunds := state.Signers().UnclaimedFees()
	var owners []ledger.Address
	for _, operator := range state.Signers().Operators() {
		actualFunds[a.genesis.BondAsset] += operator.Bond
		owners = append(owners, operator.Owner)
	}
	for _, owner := range append(sheet.operatorOwners, owners...) {
		account, actual := sheet.ensureAccount(owner), sumBalances(state.GetAccount(owner))
		for asset := range actual {
			sheet.operatorFunds[asset] -= actual[asset] - account.totals[asset]
		}
		account.totals = actual
	}
	if actualFunds != sheet.operatorFunds {
		a.addViolation(PromiseDeposits, "bonds and unclaimed fees are %v base units by asset, expected %v",
			actualFunds, sheet.operatorFunds)
	}
	sheet.operatorFunds, sheet.operatorOwners = actualFunds, owners
}

// checkAllBalances also finds a change to an account that no operation or trade touched.
func (a *Auditor) checkAllBalances(log *violationLog) {
	for actual := range a.chain.State().Accounts() {
		var expected amounts
		if account := a.balances.accounts[actual.Owner]; account != nil {
			expected = account.totals
		}
		a.compareAccount(log, expected, actual)
	}
}

func (a *Auditor) compareAccount(log *violationLog, expected amounts, account exchange.Account) {
	actual := sumBalances(account)
	for asset := range protocol.AssetID(len(a.genesis.Assets)) {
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
		if a.genesis.IsCoin(asset) && claims != a.custody.balances[asset] {
			a.addViolation(PromiseDeposits, "balances, orders, payouts and fees sum to %s, but custody holds %s",
				a.formatAmount(asset, claims), a.formatAmount(asset, a.custody.balances[asset]))
		}
	}
}
