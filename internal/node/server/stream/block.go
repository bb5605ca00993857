package stream

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
)

// block selects the updates of one block on demand, for live and for resuming subscribers alike. Hub.mutex guards it.
type block struct {
	*history.Records
	renderer render.Renderer
	// updates holds the update by topic name, or nil if the block does not change the topic.
	updates map[string]*update
	// accounts is nil until an account topic needs it.
	accounts *accountIndex
	// visitParties is nil once the block is final.
	visitParties PartyVisitor
	waitForFeed  func()
}

func (b *block) getRef() ledger.BlockRef {
	return ledger.BlockRef{Height: b.Block.Height, Hash: b.Block.BlockHash}
}

// getUpdate returns the update of a topic other than a book, or nil if there is none. It renders nothing.
func (b *block) getUpdate(t topic) *update {
	if cached, found := b.updates[t.name]; found {
		return cached
	}
	selected := &history.Records{Block: b.Block}
	switch t.Prefix {
	case api.TopicBlocks:
	case api.TopicTradesPrefix:
		for index := range b.Trades {
			if b.Trades[index].Market == t.Market {
				selected.Trades = append(selected.Trades, b.Trades[index])
			}
		}
		if selected.Trades == nil {
			b.updates[t.name] = nil
			return nil
		}
	default:
		// A miss is not cached: subscribers choose the addresses, so their number has no bound.
		if b.selectAccountRecords(t.Owner, selected); countSelectedRecords(selected) == 0 {
			return nil
		}
	}
	b.updates[t.name] = newUpdate(t, b.renderer, selected, b.waitForFeed)
	return b.updates[t.name]
}

// ownerIndex holds, for each address, the indexes of its records in one list.
type ownerIndex map[ledger.Address][]int32

type accountIndex struct {
	orders, fills, deposits, transfers, paid, deferrals, queued, rejections ownerIndex
}

// indexByOwner lists each record under the two addresses of getOwners, which may be equal.
func indexByOwner[T any](records []T, getOwners func(*T) (first, second ledger.Address)) ownerIndex {
	owners := make(ownerIndex)
	for index := 0; index < len(records); {
		// The quotes of a ladder are consecutive, and share one search of the map.
		first, second := getOwners(&records[index])
		indexes, startCount := owners[first], len(owners[first])
		for ; index < len(records); index++ {
			if nextFirst, nextSecond := getOwners(&records[index]); nextFirst != first || nextSecond != second {
				break
			}
			indexes = append(indexes, int32(index))
		}
		if owners[first] = indexes; second != first {
			owners[second] = append(owners[second], indexes[startCount:]...)
		}
	}
	return owners
}

func newAccountIndex(records *history.Records) *accountIndex {
	type address = ledger.Address
	getPayoutOwner := func(p *history.Payout) (_, _ address) { return p.Owner, p.Owner }
	return &accountIndex{
		orders:     indexByOwner(records.Orders, func(o *history.Order) (_, _ address) { return o.Owner, o.Owner }),
		fills:      indexByOwner(records.Fills, func(f *history.Fill) (_, _ address) { return f.Owner, f.Owner }),
		deposits:   indexByOwner(records.Deposits, func(d *history.Deposit) (_, _ address) { return d.From, d.Beneficiary }),
		transfers:  indexByOwner(records.TokenTransfers, func(t *history.TokenTransfer) (_, _ address) { return t.From, t.To }),
		paid:       indexByOwner(records.Paid, getPayoutOwner),
		deferrals:  indexByOwner(records.Deferrals, func(d *payout.Deferral) (_, _ address) { return d.Owner, d.Owner }),
		queued:     indexByOwner(records.Queued, getPayoutOwner),
		rejections: indexByOwner(records.Rejections, func(r *history.Rejection) (_, _ address) { return r.Sender, r.Account }),
	}
}

func selectRecords[T any](records []T, indexes []int32) []T {
	return render.MapList(indexes, func(index int32) T { return records[index] })
}

// selectAccountRecords copies the records of owner to selected, so that an unsent update does not keep its whole block alive.
func (b *block) selectAccountRecords(owner ledger.Address, selected *history.Records) {
	if b.accounts == nil {
		b.accounts = newAccountIndex(b.Records)
	}
	selected.Orders = selectRecords(b.Orders, b.accounts.orders[owner])
	selected.Fills = selectRecords(b.Fills, b.accounts.fills[owner])
	selected.Deposits = selectRecords(b.Deposits, b.accounts.deposits[owner])
	selected.TokenTransfers = selectRecords(b.TokenTransfers, b.accounts.transfers[owner])
	selected.Paid = selectRecords(b.Paid, b.accounts.paid[owner])
	selected.Deferrals = selectRecords(b.Deferrals, b.accounts.deferrals[owner])
	selected.Queued = selectRecords(b.Queued, b.accounts.queued[owner])
	selected.Rejections = selectRecords(b.Rejections, b.accounts.rejections[owner])
}
