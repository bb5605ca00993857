package exchange

import (
	"fmt"
	"math"
	"sync"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Balance is an amount of one asset.
type Balance struct {
	Available uint64
	// Held is in open orders. It is derived from them, and so not stored.
	Held uint64
}

// storedBalance is an account's state in one asset.
type storedBalance struct {
	Balance
	// feeRemainder is the fee that is owed beyond the whole base units paid, in basis points of one base unit.
	feeRemainder uint64
}

// noAccount stands for an address that was never credited.
const noAccount book.AccountID = math.MaxUint32

// accountTable holds the balances. An address gets the next AccountID when it is first credited.
type accountTable struct {
	assetCount int
	// ownersMutex guards owners and idByOwner against the goroutine of an instructionDecoder.
	ownersMutex sync.RWMutex
	owners      dense.Array[ledger.Address]
	idByOwner   dense.Index[ledger.Address]
	// balances has assetCount consecutive elements for each account.
	balances dense.Array[storedBalance]
	totals   [protocol.AssetsMax]Balance
	tree     merkle.Tree
	undoLog  *balanceLog
	// hasLongLeaves says whether the leaves of tree include the held amounts and the fee remainders.
	hasLongLeaves bool
}

// balanceLog records the previous value of each modified balance.
type balanceLog []balanceLogEntry

type balanceLogEntry struct {
	account  book.AccountID
	asset    protocol.AssetID
	previous storedBalance
}

func newAccountTable(assetCount int) *accountTable {
	table := &accountTable{assetCount: assetCount}
	table.idByOwner = dense.NewIndex(func(account uint32) ledger.Address { return table.getOwner(book.AccountID(account)) })
	table.tree.PrefetchLeaves = table.prefetchAccounts
	return table
}

func (t *accountTable) count() int { return t.owners.Len() }

// find returns the account of owner, or noAccount.
func (t *accountTable) find(owner ledger.Address) book.AccountID {
	if account, found := t.idByOwner.Find(owner); found {
		return book.AccountID(account)
	}
	return noAccount
}

// create adds an empty account for an owner that has none.
func (t *accountTable) create(owner ledger.Address) book.AccountID {
	t.ownersMutex.Lock()
	defer t.ownersMutex.Unlock()
	index := t.count()
	t.owners.Extend(index + 1)
	t.balances.Extend((index + 1) * t.assetCount)
	*t.owners.At(index) = owner
	t.idByOwner.Insert(owner, uint32(index))
	t.tree.MarkDirty(index)
	return book.AccountID(index)
}

func (t *accountTable) findOrCreate(owner ledger.Address) book.AccountID {
	if account := t.find(owner); account != noAccount {
		return account
	}
	return t.create(owner)
}

func (t *accountTable) getOwner(account book.AccountID) ledger.Address {
	return *t.owners.At(int(account))
}

func (t *accountTable) locateBalance(accountIndex, assetIndex int) *storedBalance {
	return t.balances.At(accountIndex*t.assetCount + assetIndex)
}

func (t *accountTable) getBalance(account book.AccountID, asset protocol.AssetID) storedBalance {
	return *t.locateBalance(int(account), int(asset))
}

// store sets a balance without recording it in the undo log.
func (t *accountTable) store(account book.AccountID, asset protocol.AssetID, balance storedBalance) {
	stored := t.locateBalance(int(account), int(asset))
	total := &t.totals[asset]
	total.Available += balance.Available - stored.Available
	total.Held += balance.Held - stored.Held
	*stored = balance
	t.tree.MarkDirty(int(account))
}

// adjust adds one Balance and subtracts another. Callers have checked that the funds exist.
func (t *accountTable) adjust(account book.AccountID, asset protocol.AssetID, added, subtracted Balance) {
	previous := t.getBalance(account, asset)
	if subtracted.Available > previous.Available || subtracted.Held > previous.Held {
		panic(fmt.Sprintf("exchange: account %d has %+v of asset %d, cannot subtract %+v",
			account, previous, asset, subtracted))
	}
	balance := previous
	balance.Available += added.Available - subtracted.Available
	balance.Held += added.Held - subtracted.Held
	*dense.AppendElement(t.undoLog) = balanceLogEntry{account, asset, previous}
	t.store(account, asset, balance)
}

// creditProceeds adds amount to the available balance and sets the fee remainder, in one undo log entry.
func (t *accountTable) creditProceeds(account book.AccountID, asset protocol.AssetID, amount, feeRemainder uint64) {
	t.addAvailable(account, asset, amount)
	t.locateBalance(int(account), int(asset)).feeRemainder = feeRemainder
}

func (t *accountTable) addAvailable(account book.AccountID, asset protocol.AssetID, amount uint64) {
	t.adjust(account, asset, Balance{Available: amount}, Balance{})
}

func (t *accountTable) subtractAvailable(account book.AccountID, asset protocol.AssetID, amount uint64) {
	t.adjust(account, asset, Balance{}, Balance{Available: amount})
}

func (t *accountTable) holdFunds(account book.AccountID, asset protocol.AssetID, amount uint64) {
	t.adjust(account, asset, Balance{Held: amount}, Balance{Available: amount})
}

func (t *accountTable) releaseFunds(account book.AccountID, asset protocol.AssetID, amount uint64) {
	t.adjust(account, asset, Balance{Available: amount}, Balance{Held: amount})
}

// creditOwner opens an account for owner if it has none.
func (t *accountTable) creditOwner(owner ledger.Address, asset protocol.AssetID, amount uint64) {
	t.addAvailable(t.findOrCreate(owner), asset, amount)
}

// debitOwner subtracts amount and returns true, or changes nothing if the balance is smaller.
func (t *accountTable) debitOwner(owner ledger.Address, asset protocol.AssetID, amount uint64) bool {
	account := t.find(owner)
	if account == noAccount || t.getBalance(account, asset).Available < amount {
		return false
	}
	t.subtractAvailable(account, asset, amount)
	return true
}

// startUndoLog empties log and records every later adjustment in it.
func (t *accountTable) startUndoLog(log *balanceLog) {
	*log = dense.Recycle(*log)
	t.undoLog = log
}

// revert undoes the adjustments in log after the first length, and deletes the accounts after the
// first accountCount.
func (t *accountTable) revert(log *balanceLog, length, accountCount int) {
	for index := len(*log) - 1; index >= length; index-- {
		entry := &(*log)[index]
		t.store(entry.account, entry.asset, entry.previous)
	}
	*log = (*log)[:length]
	if accountCount == t.count() {
		return
	}
	t.ownersMutex.Lock()
	defer t.ownersMutex.Unlock()
	for index := accountCount; index < t.count(); index++ {
		t.idByOwner.Delete(*t.owners.At(index), uint32(index))
		t.tree.MarkDirty(index)
	}
	t.owners.Truncate(accountCount)
	t.balances.Truncate(accountCount * t.assetCount)
}
