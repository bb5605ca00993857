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

type accountIndex struct {
	orders       ownerIndex[history.Order]
	fills        ownerIndex[history.Fill]
	deposits     ownerIndex[history.Deposit]
	transfers    ownerIndex[history.TokenTransfer]
	paid, queued ownerIndex[history.Payout]
	deferrals    ownerIndex[payout.Deferral]
	rejections   ownerIndex[history.Rejection]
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

// selectAccountRecords copies the records of owner to selected, so that an unsent update does not keep its whole block alive.
func (b *block) selectAccountRecords(owner ledger.Address, selected *history.Records) {
	if b.accounts == nil {
		b.accounts = newAccountIndex(b.Records)
	}
	selected.Orders = b.accounts.orders.selectRecords(owner)
	selected.Fills = b.accounts.fills.selectRecords(owner)
	selected.Deposits = b.accounts.deposits.selectRecords(owner)
	selected.TokenTransfers = b.accounts.transfers.selectRecords(owner)
	selected.Paid = b.accounts.paid.selectRecords(owner)
	selected.Deferrals = b.accounts.deferrals.selectRecords(owner)
	selected.Queued = b.accounts.queued.selectRecords(owner)
	selected.Rejections = b.accounts.rejections.selectRecords(owner)
}
