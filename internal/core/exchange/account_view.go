package exchange

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/book"
	"github.com/kaldera-market/kaldera/internal/core/dense"
)

// accountView is a dense.View of an accountTable: it encodes the accounts as they were at its creation, without a copy.
// The caller must report every later modification to recordPrevious before the next appendPart.
type accountView struct {
	table        *accountTable
	format       accountFormat
	accountCount int
	// overwritten holds the recorded balances of each part, oldest first.
	overwritten [][]balanceLogEntry
}

func newAccountView(table *accountTable, format accountFormat) *accountView {
	return &accountView{
		table: table, format: format, accountCount: table.count(),
		overwritten: make([][]balanceLogEntry, (table.count()+recordsPerPart-1)/recordsPerPart),
	}
}

func (v *accountView) countParts() int { return len(v.overwritten) }

// recordPrevious records what a modification overwrote. The first record of a balance is the one that counts.
func (v *accountView) recordPrevious(entry *balanceLogEntry) {
	if part := int(entry.account) / recordsPerPart; int(entry.account) < v.accountCount {
		v.overwritten[part] = append(v.overwritten[part], *entry)
	}
}

// appendPart reads the live owners, since an account's owner never changes.
func (v *accountView) appendPart(buffer []byte, part int) []byte {
	first := part * recordsPerPart
	var restored [recordsPerPart][]storedBalance
	for _, entry := range slices.Backward(v.overwritten[part]) {
		balances := &restored[int(entry.account)-first]
		if *balances == nil {
			*balances = append([]storedBalance{}, v.table.balances.Get(int(entry.account))...)
		}
		if offset, found := searchAsset(*balances, entry.previous.asset); found {
			(*balances)[offset] = entry.previous
		} else {
			*balances = slices.Insert(*balances, offset, entry.previous)
		}
	}
	var queue dense.PrefetchQueue
	prefetchBalances := func(index int) { v.table.balances.PrefetchValues(&queue, index) }
	queue.ProcessInStages(first, min(first+recordsPerPart, v.accountCount), prefetchBalances, func(index int) {
		balances := v.table.balances.Get(index)
		if restored[index-first] != nil {
			balances = slices.DeleteFunc(restored[index-first], func(balance storedBalance) bool { return balance.isEmpty() })
		}
		owner := v.table.getOwner(book.AccountID(index))
		buffer = v.format.appendBalances(append(buffer, owner[:]...), balances)
	})
	return buffer
}
