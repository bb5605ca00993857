package stream

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
)

// block encodes the updates of one block on demand, for live and for resuming subscribers alike.
type block struct {
	*history.Records
	renderer render.Renderer
	// updates holds the messages of the update by topic name, or nil if the block does not change the topic.
	updates map[string][][]byte
	// accounts is nil until an account topic needs it.
	accounts *accountIndex
	// visitParties is nil once the block is final.
	visitParties PartyVisitor
}

func (b *block) getRef() ledger.BlockRef {
	return ledger.BlockRef{Height: b.Block.Height, Hash: b.Block.BlockHash}
}

// getResumedUpdate is getUpdate for a client that knows finalHeight, which the update's cursor must keep.
func (b *block) getResumedUpdate(t topic, finalHeight uint64) [][]byte {
	update := b.getUpdate(t)
	if update == nil || finalHeight <= b.renderer.FinalHeight {
		return update
	}
	uncached := *b
	uncached.renderer.FinalHeight, uncached.updates = finalHeight, make(map[string][][]byte)
	return uncached.getUpdate(t)
}

// getUpdate returns the messages that hold the update of a topic other than a book, or nil if there is none.
func (b *block) getUpdate(t topic) [][]byte {
	if update, found := b.updates[t.name]; found {
		return update
	}
	var content api.StreamMessage
	switch t.Prefix {
	case api.TopicBlocks:
		content.Block = new(b.renderer.RenderBlock(b.Block))
	case api.TopicTradesPrefix:
		content.Trades = b.renderTrades(t)
		if content.Trades == nil {
			b.updates[t.name] = nil
			return nil
		}
	default:
		// A miss is not cached: subscribers choose the addresses, so their number has no bound.
		content.Account = b.renderAccountEvents(t.Owner)
		if content.Account == nil {
			return nil
		}
	}
	message := t.newMessage(api.MessageUpdate, b.getRef(), b.renderer.FinalHeight)
	message.Block, message.Trades, message.Account = content.Block, content.Trades, content.Account
	b.updates[t.name] = render.MapList(encodeUpdate(message), t.formatAccounts)
	return b.updates[t.name]
}

func (b *block) renderTrades(t topic) (trades []api.Trade) {
	for index := range b.Trades {
		if b.Trades[index].Market == t.Market {
			trades = append(trades, b.renderer.RenderTrade(b.Trades[index]))
		}
	}
	return trades
}

// ownerIndex holds, for each address, the indexes of its records in one list.
type ownerIndex map[ledger.Address][]int32

type accountIndex struct {
	orders, fills, deposits, transfers, paid, deferrals, queued, rejections ownerIndex
}

// indexByOwner lists each record under the two addresses of getOwners, which may be equal.
func indexByOwner[T any](records []T, getOwners func(*T) (first, second ledger.Address)) ownerIndex {
	owners := make(ownerIndex)
	for index := range records {
		first, second := getOwners(&records[index])
		owners[first] = append(owners[first], int32(index))
		if second != first {
			owners[second] = append(owners[second], int32(index))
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

func renderSelected[T, R any](records []T, indexes []int32, convert func(T) R) []R {
	return render.MapList(indexes, func(index int32) R { return convert(records[index]) })
}

// renderAccountEvents returns nil if the block has no record of owner.
func (b *block) renderAccountEvents(owner ledger.Address) *api.AccountEvents {
	if b.accounts == nil {
		b.accounts = newAccountIndex(b.Records)
	}
	paid := renderSelected(b.Paid, b.accounts.paid[owner], func(paid history.Payout) api.Payout {
		return b.renderer.RenderPaidPayout(render.AttachCauseHeight(paid.Payout), &paid.Origin)
	})
	deferred := renderSelected(b.Deferrals, b.accounts.deferrals[owner], func(deferral payout.Deferral) api.Payout {
		return b.renderer.RenderDeferredPayout(render.AttachCauseHeight(deferral.Payout), &deferral)
	})
	queued := renderSelected(b.Queued, b.accounts.queued[owner], b.renderer.RenderQueuedPayout)
	events := api.AccountEvents{
		Orders:         renderSelected(b.Orders, b.accounts.orders[owner], b.renderer.RenderOrder),
		Fills:          renderSelected(b.Fills, b.accounts.fills[owner], b.renderer.RenderFill),
		Deposits:       renderSelected(b.Deposits, b.accounts.deposits[owner], b.renderer.RenderDeposit),
		TokenTransfers: renderSelected(b.TokenTransfers, b.accounts.transfers[owner], b.renderer.RenderTokenTransfer),
		Payouts:        append(append(deferred, paid...), queued...), // A block can refuse a payout and then pay its claim.
		Rejections:     renderSelected(b.Rejections, b.accounts.rejections[owner], b.renderer.RenderRejection),
	}
	if countRecords(&api.StreamMessage{Account: &events}) == 0 {
		return nil
	}
	return new(events)
}
