package exchange

import (
	"math"
	"sync"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// noAccount stands for an address that was never credited.
const noAccount book.AccountID = math.MaxUint32

// accountTable holds the balances. An address gets the next AccountID when it is first credited.
type accountTable struct {
	// denseAssetCount is the number of primary assets. It is part of the encodings, and never changes.
	denseAssetCount int
	// ownersMutex guards the headers of balances, and idByOwner, against the goroutine of an instructionDecoder.
	ownersMutex sync.RWMutex
	idByOwner   dense.Index[ledger.Address]
	// balances has each account's owner, and its balances that are not empty, in ascending order of asset.
	balances dense.Lists[ledger.Address, storedBalance]
	// totals is indexed by AssetID.
	totals [protocol.AssetsMax]Balance
	// heldBalanceCounts has the number of accounts whose orders hold each asset.
	heldBalanceCounts [protocol.AssetsMax]int
	// holderCounts has the number of stored balances of each asset from denseAssetCount on, and sparseBalanceCount their sum.
	holderCounts       [protocol.AssetsMax]int
	sparseBalanceCount int
	tree               merkle.Tree
	undoLog            *balanceLog
	// logIndexBase grows with each undo log, so that isLogged rarely reads an entry for an outdated hint.
	logIndexBase uint32
	// savepointLength is the length of undoLog at the last markSavepoint.
	savepointLength int
	// hasLongLeaves says whether the leaves of tree include the held amounts and the fee remainders.
	hasLongLeaves bool
}

func newAccountTable(denseAssetCount int) *accountTable {
	table := &accountTable{denseAssetCount: denseAssetCount}
	table.idByOwner = dense.NewIndex(func(account uint32) ledger.Address { return table.getOwner(book.AccountID(account)) }, dense.ComputeHash)
	table.tree.PrefetchLeaves, table.tree.PrefetchReferents = table.balances.PrefetchHeaders, table.prefetchBalances
	return table
}

func (t *accountTable) count() int { return t.balances.CountOwners() }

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
	t.balances.Extend(index + 1)
	*t.balances.GetHeader(index) = owner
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
	return *t.balances.GetHeader(int(account))
}

// creditOwner opens an account for owner if it has none.
func (t *accountTable) creditOwner(owner ledger.Address, asset protocol.AssetID, amount uint64) {
	t.addAvailable(t.findOrCreate(owner), asset, amount)
}

// tryDebit subtracts amount and returns true, or changes nothing if the balance is smaller.
func (t *accountTable) tryDebit(account book.AccountID, asset protocol.AssetID, amount uint64) bool {
	if account == noAccount || t.getBalance(account, asset).Available < amount {
		return false
	}
	t.subtractAvailable(account, asset, amount)
	return true
}

// truncate deletes the accounts after the first accountCount, which must have no balance.
func (t *accountTable) truncate(accountCount int) {
	if accountCount == t.count() {
		return
	}
	t.ownersMutex.Lock()
	defer t.ownersMutex.Unlock()
	for index := accountCount; index < t.count(); index++ {
		t.idByOwner.Delete(*t.balances.GetHeader(index), uint32(index))
		t.tree.MarkDirty(index)
	}
	t.balances.Truncate(accountCount)
}
