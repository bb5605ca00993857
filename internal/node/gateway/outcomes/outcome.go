package outcomes

import (
	"bytes"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Outcome is what one transaction did, on the chain that ends with Head. The caller must not modify it.
type Outcome struct {
	history.Transaction
	// Effects has one entry for each of Operations.
	Effects     []Effect
	Head        protocol.Checkpoint
	FinalHeight uint64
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
	// Order is the order that the operation placed or cancelled, as the including block left it, or nil.
	Order *history.Order
	// Queued is the payout that the operation queued, or the refund of an Order that its own block evicted, or nil.
	Queued *history.Payout
	// Payment is nil until a block pays Queued.
	Payment *history.Origin
}

// block is the transactions of one block.
type block struct {
	*history.Records
	ids          []ledger.Hash
	transactions []history.Transaction
	indexes      map[ledger.Hash]int32
	// lastOrderIndexes holds, by order sequence number, the index of the order's last event in Orders.
	lastOrderIndexes map[uint64]int32
	limitRefunds     map[limitRefundKey]*history.Payout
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
		Records: extraction.Records, ids: extraction.GetTransactionIDs(), transactions: extraction.BuildTransactions(),
		lastOrderIndexes: make(map[uint64]int32, len(extraction.Orders)), limitRefunds: make(map[limitRefundKey]*history.Payout),
		recordCount: extraction.Count() + extraction.GetSource().CountOperations(),
	}
	b.indexes = make(map[ledger.Hash]int32, len(b.ids))
	for index, id := range b.ids {
		b.indexes[id] = int32(index)
	}
	for index := range b.Orders {
		if order := &b.Orders[index]; !order.IsRejected {
			b.lastOrderIndexes[order.Sequence] = int32(index)
		}
	}
	for index := range b.Queued {
		if queued := &b.Queued[index]; queued.Kind == protocol.LimitRefund {
			b.limitRefunds[limitRefundKey{queued.Owner, queued.Asset}] = queued
		}
	}
	return b
}

// getEffect returns the effect of one operation of sender, without its payment.
func (b *block) getEffect(genesis *protocol.Genesis, sender ledger.Address, operation *history.Operation) (effect Effect) {
	if sender != genesis.Custody.Address {
		effect.Queued = operation.Payout
	}
	if operation.HasOrder {
		effect.Order = &b.Orders[b.lastOrderIndexes[operation.OrderSequence]]
		if effect.Order.Reason == protocol.ReasonEvicted {
			effect.Queued = b.limitRefunds[limitRefundKey{effect.Order.Owner, genesis.Markets[effect.Order.Market].Coin}]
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
	outcome := Outcome{Transaction: *transaction, Effects: make([]Effect, len(transaction.Operations))}
	for index := range transaction.Operations {
		outcome.Effects[index] = b.getEffect(genesis, transaction.Sender, &transaction.Operations[index])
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
