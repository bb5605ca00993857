package exchange

import (
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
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
	// logIndex is logIndexBase plus the index of the balance's latest undo entry. It is only a hint for isLogged.
	logIndex uint32
	// feeRemainder is the fee that is owed beyond the whole base units paid, in basis points of one base unit.
	feeRemainder uint16
	asset        protocol.AssetID
}

func (b *storedBalance) isEmpty() bool { return b.Available|b.Held|uint64(b.feeRemainder) == 0 }

// balanceLog records the previous value of each modified balance.
type balanceLog = dense.Log[balanceLogEntry]

type balanceLogEntry struct {
	previous storedBalance
	account  book.AccountID
}

// searchAsset returns where asset is or belongs in balances.
func searchAsset(balances []storedBalance, asset protocol.AssetID) (offset int, found bool) {
	// The assets are distinct and ascending, so none is at an offset above its id.
	offset = min(len(balances)-1, int(asset))
	for offset >= 0 && balances[offset].asset > asset {
		offset--
	}
	if offset >= 0 && balances[offset].asset == asset {
		return offset, true
	}
	return offset + 1, false
}

func (t *accountTable) getBalance(account book.AccountID, asset protocol.AssetID) storedBalance {
	balances := t.balances.Get(int(account))
	if offset, found := searchAsset(balances, asset); found {
		return balances[offset]
	}
	return storedBalance{asset: asset}
}

// locateBalance returns the balance that the caller modifies, and must then pass to deleteIfEmpty.
func (t *accountTable) locateBalance(account book.AccountID, asset protocol.AssetID) (stored *storedBalance, offset int) {
	t.tree.MarkDirty(int(account))
	balances := t.balances.Get(int(account))
	offset, found := searchAsset(balances, asset)
	if found {
		return &balances[offset], offset
	}
	t.countHolder(asset, 1)
	return t.balances.Insert(int(account), offset, storedBalance{asset: asset}), offset
}

func (t *accountTable) deleteIfEmpty(account book.AccountID, stored *storedBalance, offset int) {
	if stored.isEmpty() {
		t.countHolder(stored.asset, -1)
		t.balances.Delete(int(account), offset)
	}
}

// initializeBalances gives a new account its available balances, without an undo log entry. None may be empty.
func (t *accountTable) initializeBalances(account book.AccountID, balances []storedBalance) {
	t.balances.Set(int(account), balances)
	for _, balance := range balances {
		t.totals[balance.asset].Available += balance.Available
		t.countHolder(balance.asset, 1)
	}
	t.tree.MarkDirty(int(account))
}

// store sets a balance without recording it in the undo log.
func (t *accountTable) store(account book.AccountID, balance storedBalance) {
	stored, offset := t.locateBalance(account, balance.asset)
	total := &t.totals[balance.asset]
	total.Available += balance.Available - stored.Available
	total.Held += balance.Held - stored.Held
	t.countHeldBalance(balance.asset, stored.Held, balance.Held)
	*stored = balance
	t.deleteIfEmpty(account, stored, offset)
}

func (t *accountTable) countHeldBalance(asset protocol.AssetID, previousHeld, held uint64) {
	t.heldBalanceCounts[asset] += int(min(held, 1)) - int(min(previousHeld, 1))
}

// isLogged reports whether a recent undo entry after the last savepoint records stored, so that another is redundant.
func (t *accountTable) isLogged(account book.AccountID, stored *storedBalance) bool {
	// Reading an older entry would miss the cache, which costs more than appending a redundant one.
	const recentEntryCount = 64
	index := int(stored.logIndex - t.logIndexBase)
	if index < max(t.savepointLength, t.undoLog.Len()-recentEntryCount) || index >= t.undoLog.Len() {
		return false
	}
	entry := t.undoLog.At(index)
	return entry.account == account && entry.previous.asset == stored.asset
}

// beginUpdate is locateBalance for a modification that can be undone.
func (t *accountTable) beginUpdate(account book.AccountID, asset protocol.AssetID) (stored *storedBalance, offset int) {
	stored, offset = t.locateBalance(account, asset)
	if !t.isLogged(account, stored) {
		entry := t.undoLog.Append()
		entry.previous, entry.account = *stored, account
		stored.logIndex = t.logIndexBase + uint32(t.undoLog.Len()-1)
	}
	return stored, offset
}

// adjust adds one Balance and subtracts another. Callers have checked that the funds exist.
func (t *accountTable) adjust(account book.AccountID, asset protocol.AssetID, added, subtracted Balance) {
	stored, offset := t.beginUpdate(account, asset)
	if subtracted.Available > stored.Available || subtracted.Held > stored.Held {
		panic(fmt.Sprintf("exchange: account %d has %+v of asset %d, cannot subtract %+v",
			account, stored.Balance, asset, subtracted))
	}
	total := &t.totals[asset]
	total.Available += added.Available - subtracted.Available
	total.Held += added.Held - subtracted.Held
	stored.Available += added.Available - subtracted.Available
	t.countHeldBalance(asset, stored.Held, stored.Held+added.Held-subtracted.Held)
	stored.Held += added.Held - subtracted.Held
	t.deleteIfEmpty(account, stored, offset)
}

// creditProceeds adds received, less the fee that it returns, to the available balance.
func (t *accountTable) creditProceeds(account book.AccountID, asset protocol.AssetID, received, feeBasisPoints uint64, carriesRemainder bool) uint64 {
	stored, offset := t.beginUpdate(account, asset)
	fee, remainder := computeFee(received, feeBasisPoints, uint64(stored.feeRemainder))
	if carriesRemainder {
		stored.feeRemainder = uint16(remainder)
	}
	stored.Available += received - fee
	t.totals[asset].Available += received - fee
	t.deleteIfEmpty(account, stored, offset)
	return fee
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

// startUndoLog empties log and records every later adjustment in it.
func (t *accountTable) startUndoLog(log *balanceLog) {
	if t.undoLog != nil {
		t.logIndexBase += uint32(t.undoLog.Len()) + 1
	}
	log.Reset()
	t.undoLog, t.savepointLength = log, 0
}

// markSavepoint returns a length of the undo log to which revert can return.
func (t *accountTable) markSavepoint() int {
	t.savepointLength = t.undoLog.Len()
	return t.savepointLength
}

// revert undoes the adjustments in log after length, which is 0 or a savepoint, and deletes the accounts after the
// first accountCount.
func (t *accountTable) revert(log *balanceLog, length, accountCount int) {
	getEntry := func(step int) *balanceLogEntry { return log.At(log.Len() - 1 - step) }
	var queue dense.PrefetchQueue
	queue.ProcessInStages(0, log.Len()-length,
		func(step int) { t.balances.PrefetchHeaders(&queue, int(getEntry(step).account), 1) },
		func(step int) { t.balances.PrefetchValues(&queue, int(getEntry(step).account)) },
		func(step int) { t.store(getEntry(step).account, getEntry(step).previous) })
	log.Truncate(length)
	t.truncate(accountCount)
}
