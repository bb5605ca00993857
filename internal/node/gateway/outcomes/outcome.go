package outcomes

import (
	"bytes"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Outcome is what one transaction did, on the chain that ends with Head. The caller must not modify it.
type Outcome struct {
	history.Transaction
	// Effects has one entry for each of Operations.
	Effects []Effect
	// Including is the block that includes the transaction.
	Including, Head protocol.Checkpoint
	FinalHeight     uint64
}

// IsOrderOutdated reports whether a block up to Head may have changed an order of o, which is as the including block left it.
// The orders of a transaction with a payout are as of Head.
func (o *Outcome) IsOrderOutdated() bool {
	return o.Height < o.Head.Height && slices.ContainsFunc(o.Effects, Effect.hasOpenOrder) &&
		!slices.ContainsFunc(o.Effects, func(effect Effect) bool { return effect.Queued != nil })
}

// HasLastFill reports whether the operation at index left an open order whose newest fill is in the same block.
func (o *Outcome) HasLastFill(index int) bool {
	order := o.Effects[index].Order
	if order == nil || order.Status != event.OrderOpen || order.Remaining == order.Quantity {
		return false
	}
	// An amended order's fills may be from earlier blocks.
	request, _ := o.Operations[index].DecodeOperation(o.Sender)
	replacement, _ := request.(protocol.ReplaceOrder)
	return !replacement.Keeps.Has(protocol.KeepFills)
}

// Effect is what one operation created.
type Effect struct {
	// Order is the order that the operation placed or cancelled, or nil. See Outcome.IsOrderOutdated for its block.
	Order *history.Order
	// LastFill is the newest fill of an open Order, or nil if that is unknown.
	LastFill *history.Origin
	// Queued is the payout that the operation queued, or the refund of an Order that its own block evicted, or nil.
	Queued *history.Payout
	// Payment is nil until a block pays Queued.
	Payment *history.Origin
}

// block is the transactions of one block.
type block struct {
	// These fields are those of history.Records, whose other lists would take far more memory.
	Block        history.Block
	Parent       ledger.Hash
	Catalog      *protocol.Catalog
	Queued, Paid []history.Payout
	Deferrals    []payout.Deferral

	ids          []ledger.Hash
	transactions []history.Transaction
	indexes      map[ledger.Hash]int32
	// orders holds, by sequence number, the last event of each order that an operation names. A ladder names none.
	orders       map[uint64]*history.Order
	limitRefunds map[limitRefundKey]*history.Payout
	// recordCount is proportional to the memory of the block.
	recordCount int
}

// limitRefundKey identifies the one payout that returns an owner's bids which a block evicted in one coin.
type limitRefundKey struct {
	owner ledger.Address
	coin  protocol.AssetID
}

func newBlock(extraction history.Extraction) *block {
	b := &block{
		Block: extraction.Block, Parent: extraction.Parent, Catalog: extraction.Catalog, Queued: extraction.Queued, Paid: extraction.Paid, Deferrals: extraction.Deferrals,
		ids: extraction.GetTransactionIDs(), transactions: extraction.BuildTransactions(), limitRefunds: make(map[limitRefundKey]*history.Payout),
	}
	b.indexes = make(map[ledger.Hash]int32, len(b.ids))
	for index, id := range b.ids {
		b.indexes[id] = int32(index)
	}
	b.copyNamedOrders(extraction)
	b.recordCount = 1 + len(b.ids) + len(b.orders) + len(b.Queued) + len(b.Paid) + extraction.GetSource().CountOperations() + b.countQuotes()/quotesPerRecord
	for index := range b.Queued {
		if queued := &b.Queued[index]; queued.Kind == protocol.LimitRefund {
			b.limitRefunds[limitRefundKey{queued.Owner, queued.Asset}] = queued
		}
	}
	return b
}

// quotesPerRecord is the number of quotes' outcomes that take the memory of one record.
const quotesPerRecord = 6

func (b *block) countQuotes() (count int) {
	for index := range b.transactions {
		for _, operation := range b.transactions[index].Operations {
			if operation.Ladder != nil {
				count += len(operation.Ladder.Outcomes)
			}
		}
	}
	return count
}

func (b *block) copyNamedOrders(extraction history.Extraction) {
	var sequences []uint64
	for index := range b.transactions {
		for _, operation := range b.transactions[index].Operations {
			if operation.HasOrder {
				sequences = append(sequences, operation.OrderSequence)
			}
		}
	}
	b.orders = make(map[uint64]*history.Order, len(sequences))
	copies := make([]history.Order, len(sequences))
	for index, sequence := range sequences {
		b.orders[sequence] = &copies[index]
	}
	events := extraction.ListOrderEvents()
	for index := range events {
		if named := b.orders[events[index].Sequence]; named != nil {
			*named = extraction.BuildOrder(&events[index])
		}
	}
}

// getEffect returns the effect of one operation of sender, without its payment.
func (b *block) getEffect(genesis *protocol.Genesis, sender ledger.Address, operation *history.Operation) (effect Effect) {
	if sender != genesis.Custody.Address {
		effect.Queued = operation.Payout
	}
	if operation.HasOrder {
		effect.Order = b.orders[operation.OrderSequence]
		if effect.Order.Reason == protocol.ReasonEvicted {
			effect.Queued = b.limitRefunds[limitRefundKey{effect.Order.Owner, b.Catalog.Markets[effect.Order.Market].Coin}]
		}
	}
	return effect
}

func (b *block) hasQueuedPayout(genesis *protocol.Genesis, transaction *history.Transaction) bool {
	for index := range transaction.Operations {
		if b.getEffect(genesis, transaction.Sender, &transaction.Operations[index]).Queued != nil {
			return true
		}
	}
	return false
}

func (b *block) buildOutcome(genesis *protocol.Genesis, transaction *history.Transaction) Outcome {
	outcome := Outcome{Transaction: *transaction, Including: b.Block.Checkpoint, Effects: make([]Effect, len(transaction.Operations))}
	for index := range transaction.Operations {
		outcome.Effects[index] = b.getEffect(genesis, transaction.Sender, &transaction.Operations[index])
		if outcome.HasLastFill(index) {
			outcome.Effects[index].LastFill = new(outcome.Effects[index].Order.Origin)
		}
	}
	return outcome
}

// detachFromBlock copies whatever o shares with its block, so that a long wait does not keep the block alive.
func (o *Outcome) detachFromBlock() {
	o.Operations = slices.Clone(o.Operations)
	for index := range o.Operations {
		operation, effect := &o.Operations[index], &o.Effects[index]
		operation.Payload = bytes.Clone(operation.Payload)
		operation.Deposit, operation.Payout = clonePointer(operation.Deposit), clonePointer(operation.Payout)
		effect.Order, effect.Queued = clonePointer(effect.Order), clonePointer(effect.Queued)
	}
}

func clonePointer[T any](original *T) *T {
	if original == nil {
		return nil
	}
	return new(*original)
}
