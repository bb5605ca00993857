package stream

import (
	"bytes"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/ledger"
)

// renderedRecordBytes estimates the memory of one record of an update, before and after it is rendered.
const renderedRecordBytes = 400

// update is what one block changed in one topic. The first delivery that needs it renders it, for all its recipients, so
// a costly topic delays neither the block feed nor other connections. It is safe for concurrent use.
type update struct {
	topic
	block       ledger.BlockRef
	finalHeight uint64
	recordCount int
	// getParts returns the messages that hold the update. isRendered is set once that costs nothing.
	getParts   func() []outgoingMessage
	isRendered atomic.Bool
	// recipients has the client keys for which claimFirstCopy has returned true.
	recipients sync.Map
}

// claimFirstCopy reports whether u belongs to an account and has not been claimed for clientKey. It is false for a small
// update, so that thousands of those in a block allocate nothing.
func (u *update) claimFirstCopy(clientKey string) bool {
	if u.Prefix != api.TopicAccountPrefix || u.recordCount*renderedRecordBytes <= freeWriteBytesMax {
		return false
	}
	_, isRepeated := u.recipients.LoadOrStore(clientKey, struct{}{})
	return !isRepeated
}

// countSelectedRecords is Records.Count with the deferrals and without the block.
func countSelectedRecords(selected *history.Records) int {
	return selected.Count() - 1 + len(selected.Deferrals)
}

// newUpdate takes ownership of selected. A large update calls waitForFeed before it renders each part.
func newUpdate(t topic, renderer render.Renderer, selected *history.Records, waitForFeed func()) *update {
	u := &update{
		topic: t, block: ledger.BlockRef{Height: selected.Block.Height, Hash: selected.Block.BlockHash},
		finalHeight: renderer.FinalHeight, recordCount: countSelectedRecords(selected),
	}
	u.getParts = sync.OnceValue(func() (parts []outgoingMessage) {
		defer u.isRendered.Store(true)
		var texts [][]byte
		for countSelectedRecords(selected) > wholeRecordsMax {
			waitForFeed()
			message := u.renderMessage(renderer, takeSelectedPart(selected))
			message.Cursor, message.Continues = "", true
			texts = append(texts, encodeMessage(message))
		}
		if u.isLarge() {
			waitForFeed()
		}
		var part outgoingMessage
		for _, text := range append(texts, encodeUpdate(u.renderMessage(renderer, selected))...) {
			if text = t.formatAccounts(text); t.Prefix == api.TopicAccountPrefix {
				part = outgoingMessage{text: text}
			} else {
				part = newSharedMessage(t.name, text, part)
			}
			parts = append(parts, part)
		}
		return parts
	})
	return u
}

func (u *update) renderMessage(renderer render.Renderer, selected *history.Records) api.StreamMessage {
	message := u.newMessage(api.MessageUpdate, u.block, u.finalHeight)
	switch u.Prefix {
	case api.TopicBlocks:
		message.Block = new(renderer.RenderBlock(selected.Block))
	case api.TopicTradesPrefix:
		message.Trades = render.MapList(selected.Trades, renderer.RenderTrade)
	default:
		message.Account = renderAccountEvents(renderer, selected)
	}
	return message
}

// takeSelectedPart moves the recordsPerPart records that are rendered first from selected to the result.
func takeSelectedPart(selected *history.Records) *history.Records {
	capacity := recordsPerPart
	return &history.Records{
		Trades: takeRecords(&selected.Trades, &capacity), Orders: takeRecords(&selected.Orders, &capacity), Fills: takeRecords(&selected.Fills, &capacity),
		Deposits: takeRecords(&selected.Deposits, &capacity), TokenTransfers: takeRecords(&selected.TokenTransfers, &capacity),
		Deferrals: takeRecords(&selected.Deferrals, &capacity), Paid: takeRecords(&selected.Paid, &capacity), Queued: takeRecords(&selected.Queued, &capacity),
		Rejections: takeRecords(&selected.Rejections, &capacity),
	}
}

func (u *update) isLarge() bool { return u.recordCount > recordsPerPart }

func renderAccountEvents(renderer render.Renderer, selected *history.Records) *api.AccountEvents {
	paid := render.MapList(selected.Paid, func(paid history.Payout) api.Payout {
		return renderer.RenderPaidPayout(render.AttachCauseHeight(paid.Payout), &paid.Origin)
	})
	deferred := render.MapList(selected.Deferrals, func(deferral payout.Deferral) api.Payout {
		return renderer.RenderDeferredPayout(render.AttachCauseHeight(deferral.Payout), &deferral)
	})
	return &api.AccountEvents{
		Orders:         render.MapList(selected.Orders, renderer.RenderOrder),
		Fills:          render.MapList(selected.Fills, renderer.RenderFill),
		Deposits:       render.MapList(selected.Deposits, renderer.RenderDeposit),
		TokenTransfers: render.MapList(selected.TokenTransfers, renderer.RenderTokenTransfer),
		// A block can refuse a payout and then pay its claim.
		Payouts:    slices.Concat(deferred, paid, render.MapList(selected.Queued, renderer.RenderQueuedPayout)),
		Rejections: render.MapList(selected.Rejections, renderer.RenderRejection),
	}
}

// raiseFinalHeight returns part for a client that knows finalHeight, which its cursor must keep. Only the fields before
// the records change.
func (u *update) raiseFinalHeight(part outgoingMessage, isLast bool, finalHeight uint64) outgoingMessage {
	if finalHeight <= u.finalHeight {
		return part
	}
	encodePrefix := func(finalHeight uint64) []byte {
		message := u.newMessage(api.MessageUpdate, u.block, finalHeight)
		if !isLast {
			message.Cursor = ""
		}
		return bytes.TrimSuffix(encodeMessage(message), []byte("}"))
	}
	return outgoingMessage{text: slices.Concat(encodePrefix(finalHeight), part.text[len(encodePrefix(u.finalHeight)):])}
}

// getRenderedParts renders one large update at a time, which leaves the other cores to the node's other work.
func (h *Hub) getRenderedParts(u *update) []outgoingMessage {
	if u.isLarge() && !u.isRendered.Load() {
		h.largeUpdateSlot <- struct{}{}
		defer func() { <-h.largeUpdateSlot }()
	}
	return u.getParts()
}

// broadcastUpdate queues u, unless it is nil, for every subscriber of c.
func (h *Hub) broadcastUpdate(c *channel, u *update) {
	switch {
	case u == nil:
	case c.Prefix != api.TopicAccountPrefix && !u.isLarge(): // It is sent as a difference from the topic's previous message.
		for _, part := range u.getParts() {
			h.broadcastMessage(c, part.text)
		}
	default:
		c.idleBlockCount, c.lastBroadcast = 0, outgoingMessage{}
		for s := range c.subscribers {
			h.queueOutgoing(s, outgoingMessage{update: u})
		}
	}
}
