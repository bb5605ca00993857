package history

import (
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Origin locates a record on the ledger. TransactionID is zero if no single operation caused it.
type Origin struct {
	Height         uint64
	TimestampMs    uint64
	TransactionID  ledger.Hash
	OperationIndex int
}

func (o *Origin) codeFields(c *coder) {
	c.codeUints(&o.Height, &o.TimestampMs)
	hasTransaction := !o.TransactionID.IsZero()
	c.codeBool(&hasTransaction)
	if hasTransaction {
		c.codeFixed(o.TransactionID[:])
		c.codeCounts(&o.OperationIndex)
	}
}

// Block summarizes one block.
type Block struct {
	protocol.Checkpoint
	TimestampMs    uint64
	OperationCount int
	TradeCount     int
	PaidCount      int
	Collateral     uint64
	HeldValue      uint64
	// Prices holds the reference price of each primary market.
	Prices [protocol.PrimaryMarketsMax]uint64
	// OrderCount is the sequence number of the last order that was accepted up to this block.
	OrderCount uint64
}

func (b *Block) codeFields(c *coder) {
	c.codeFixed(b.BlockHash[:], b.StateHash[:])
	c.codeUints(&b.Height, &b.TimestampMs, &b.Collateral, &b.HeldValue, &b.OrderCount)
	priceCount := len(b.Prices)
	for priceCount > 0 && b.Prices[priceCount-1] == 0 {
		priceCount--
	}
	c.codeCounts(&b.OperationCount, &b.TradeCount, &b.PaidCount, &priceCount)
	for market := range min(priceCount, len(b.Prices)) {
		c.codeUints(&b.Prices[market])
	}
}

// commit ends a frame.
type commit struct{ timestampMs uint64 }

func (e *commit) codeFields(c *coder) { c.codeUints(&e.timestampMs) }

// Trade is the public part of a match.
type Trade struct {
	Origin
	Market    protocol.MarketID
	TakerSide protocol.Side
	Sequence  uint64
	Price     uint64
	Quantity  uint64
	Value     uint64
}

func (t *Trade) codeFields(c *coder) {
	t.Origin.codeFields(c)
	c.codeUint8s((*uint8)(&t.Market), (*uint8)(&t.TakerSide))
	c.codeUints(&t.Sequence, &t.Price, &t.Quantity, &t.Value)
}

// Fill is one party's side of a Trade.
type Fill struct {
	Trade
	Owner         ledger.Address
	IsMaker       bool
	OrderID       uint64
	OrderSequence uint64
	Fee           uint64
}

// GetSide returns the side of the owner's order.
func (f *Fill) GetSide() protocol.Side {
	if f.IsMaker {
		return f.TakerSide.Opposite()
	}
	return f.TakerSide
}

func (f *Fill) codeFields(c *coder) {
	f.Trade.codeFields(c)
	c.codeFixed(f.Owner[:])
	c.codeBool(&f.IsMaker)
	c.codeUints(&f.OrderID, &f.OrderSequence, &f.Fee)
}

// Order is the state of an order after an event. Only an event that closes or reduces an order is stored.
// Here and below, Origin replaces the Cause of the embedded event, which is not stored.
type Order struct {
	Origin
	event.Order
	// IsRejected marks an order that was never accepted. Its Status is event.OrderCancelled.
	IsRejected bool
}

func (o *Order) codeFields(c *coder) {
	o.Origin.codeFields(c)
	c.codeFixed(o.Owner[:])
	hasExpiryTime, hasStop := o.ExpiryTimeMs != 0, o.Stop != protocol.Stop{}
	c.codeFlags(&o.IsRejected, &hasExpiryTime, &o.HasFillsCarriedOver, &hasStop)
	c.codeUint8s((*uint8)(&o.Market), (*uint8)(&o.Side), (*uint8)(&o.Type), (*uint8)(&o.TimeInForce),
		(*uint8)(&o.Status), (*uint8)(&o.Reason))
	c.codeUints(&o.ID, &o.Sequence, &o.Price, &o.Quantity, &o.Remaining, &o.ExpiryHeight)
	if hasExpiryTime {
		c.codeUints(&o.ExpiryTimeMs)
	}
	if hasStop {
		c.codeUints(&o.TriggerPrice, &o.StopLimitPrice)
	}
}

// Deposit is a transfer into custody.
type Deposit struct {
	Origin
	event.Deposit
}

func (d *Deposit) codeFields(c *coder) {
	d.Origin.codeFields(c)
	c.codeFixed(d.From[:], d.Beneficiary[:])
	c.codeUint8s((*uint8)(&d.Asset), (*uint8)(&d.RefundReason))
	c.codeUints(&d.Amount)
}

// TokenTransfer is a movement of tokens between traders.
type TokenTransfer struct {
	Origin
	event.TokenTransfer
}

func (t *TokenTransfer) codeFields(c *coder) {
	t.Origin.codeFields(c)
	c.codeFixed(t.From[:], t.To[:])
	c.codeUint8s((*uint8)(&t.Asset))
	c.codeUints(&t.Amount)
}

// AdjustmentKind says why an Adjustment changed a balance.
type AdjustmentKind uint8

// The kinds of adjustment. The first two and AdjustmentRelayFee are debits.
const (
	AdjustmentAccountFee AdjustmentKind = iota
	AdjustmentBond
	AdjustmentBondRelease
	AdjustmentFeeClaim
	AdjustmentIssuance
	AdjustmentRelayFee
	AdjustmentRelayIncome
)

// Adjustment is a change of a balance that is neither a trade nor a transfer.
type Adjustment struct {
	Origin
	Owner  ledger.Address
	Kind   AdjustmentKind
	Asset  protocol.AssetID
	Amount uint64
}

func (a *Adjustment) codeFields(c *coder) {
	a.Origin.codeFields(c)
	c.codeFixed(a.Owner[:])
	c.codeUint8s((*uint8)(&a.Kind), (*uint8)(&a.Asset))
	c.codeUints(&a.Amount)
}

// Payout is a payout that was queued or paid at Origin.
type Payout struct {
	Origin
	payout.Payout
}

func (p *Payout) codeFields(c *coder) {
	p.Origin.codeFields(c)
	c.codeFixed(p.ID[:], p.Owner[:], p.To[:])
	c.codeUint8s((*uint8)(&p.Kind), (*uint8)(&p.Asset))
	c.codeUints(&p.Amount, &p.CauseHeight)
	codeBytes(c, &p.Memo)
}

// Rejection is an operation that had no effect.
type Rejection struct {
	Origin
	Sender ledger.Address
	// Account is Sender, or the account for which it acted with a valid trade key.
	Account ledger.Address
	Request
}

func (r *Rejection) codeFields(c *coder) {
	r.Origin.codeFields(c)
	c.codeFixed(r.Sender[:], r.Account[:])
	r.Request.codeFields(c)
}

// Request is a ledger operation and the exchange's verdict on it.
type Request struct {
	Kind ledger.OperationKind
	// Payload is the input of protocol.DecodeOperation. A malformed payload is not kept.
	Payload []byte
	// Reason is protocol.ReasonNone unless the exchange rejected the operation.
	Reason protocol.Reason
}

// DecodeOperation returns the operation of r and the account that it names, which is sender unless the
// operation is delegated. operation is nil for anything but a valid data operation.
func (r *Request) DecodeOperation(sender ledger.Address) (operation protocol.Operation, account ledger.Address) {
	operation, _ = protocol.DecodeOperation(r.Payload)
	if delegated, isDelegated := operation.(protocol.Delegated); isDelegated {
		return delegated.Operation, delegated.Account
	}
	return operation, sender
}

func (r *Request) codeFields(c *coder) {
	c.codeUint8s((*uint8)(&r.Kind), (*uint8)(&r.Reason))
	codeBytes(c, &r.Payload)
}

// Transaction lists the operations of a ledger transaction that concern the exchange, and its other transfers.
type Transaction struct {
	Height          uint64
	TimestampMs     uint64
	Sender          ledger.Address
	Operations      []Operation
	WalletTransfers []WalletTransfer
}

// WalletTransfer is a ledger transfer that neither enters nor leaves custody, such as a misaddressed deposit.
type WalletTransfer struct {
	Index  int
	To     ledger.Address
	Coin   string
	Amount uint64
}

func (w *WalletTransfer) codeFields(c *coder) {
	c.codeCounts(&w.Index)
	c.codeFixed(w.To[:])
	codeBytes(c, &w.Coin)
	c.codeUints(&w.Amount)
}

// GetOrigin returns the origin of one operation of t, whose id is id.
func (t *Transaction) GetOrigin(id ledger.Hash, operationIndex int) Origin {
	return Origin{Height: t.Height, TimestampMs: t.TimestampMs, TransactionID: id, OperationIndex: operationIndex}
}

func (t *Transaction) codeFields(c *coder) {
	c.codeUints(&t.Height, &t.TimestampMs)
	c.codeFixed(t.Sender[:])
	codeLength(c, &t.Operations, ledger.OperationsMax)
	for index := range t.Operations {
		t.Operations[index].codeFields(c)
	}
	codeLength(c, &t.WalletTransfers, ledger.TransfersPerBlockMax)
	for index := range t.WalletTransfers {
		t.WalletTransfers[index].codeFields(c)
	}
}

// Operation is a Request and what it created.
type Operation struct {
	Index int
	Request
	// HasOrder is set if the operation placed, reduced, or cancelled alone, the order with OrderID and OrderSequence.
	HasOrder      bool
	OrderID       uint64
	OrderSequence uint64
	// CancelledCount is the number of orders that the operation cancelled, if that exceeds one. Releases up to 5461ec3 stored none.
	CancelledCount int
	// CoveredCount is event.Switch.OrderCount for an accepted dead-man switch. Releases up to 5461ec3 stored none. It is immutable.
	CoveredCount *int
	// Ladder is set for an accepted protocol.ReplaceLadder. It is immutable.
	Ladder *event.LadderResult
	// Swap is set for an accepted protocol.Swap. It is immutable.
	Swap    *event.SwapResult
	Deposit *Deposit
	// Payout is the payout that the operation queued or, in a custody transaction, paid.
	Payout *Payout
}

// The order tag says what a stored Operation holds about orders.
const (
	orderTagNone uint8 = iota
	orderTagOne
	orderTagCount
	orderTagLadder
	orderTagSwap
	orderTagSwitch
)

func (o *Operation) codeFields(c *coder) {
	c.codeCounts(&o.Index)
	o.Request.codeFields(c)
	var tag uint8
	switch {
	case o.HasOrder:
		tag = orderTagOne
	case o.CancelledCount > 0:
		tag = orderTagCount
	case o.Ladder != nil:
		tag = orderTagLadder
	case o.Swap != nil:
		tag = orderTagSwap
	case o.CoveredCount != nil:
		tag = orderTagSwitch
	}
	switch c.codeUint8s(&tag); tag {
	case orderTagNone:
	case orderTagOne:
		if c.reader != nil {
			o.HasOrder = true
		}
		c.codeUints(&o.OrderID, &o.OrderSequence)
	case orderTagCount:
		c.codeCounts(&o.CancelledCount)
	case orderTagLadder:
		codeLadder(c, &o.Ladder)
	case orderTagSwap:
		if c.reader != nil {
			o.Swap = new(event.SwapResult)
		}
		c.codeUints(&o.Swap.Spent, &o.Swap.Received, &o.Swap.Remainder)
	case orderTagSwitch:
		if c.reader != nil {
			o.CoveredCount = new(int)
		}
		c.codeCounts(o.CoveredCount)
	default:
		c.reader.Failf("order tag is %d, expected at most %d", tag, orderTagSwitch)
	}
	codeOptional(c, &o.Deposit)
	codeOptional(c, &o.Payout)
}

func codeLadder(c *coder, field **event.LadderResult) {
	if c.reader != nil {
		*field = new(event.LadderResult)
	}
	ladder := *field
	c.codeUints(&ladder.FirstID)
	c.codeCounts(&ladder.ClosedCount)
	if c.reader != nil {
		ladder.Outcomes = protocol.ReadQuoteOutcomes(c.reader, ladder.FirstID)
	} else {
		c.buffer = protocol.AppendQuoteOutcomes(c.buffer, ladder.FirstID, ladder.Outcomes)
	}
}

// quotesPerOutcome is the number of a ladder's quotes that take as long to render as one operation.
const quotesPerOutcome = 8

// CountOutcomes returns the size of t's rendered outcome, in operations.
func (t *Transaction) CountOutcomes() int {
	quoteCount := 0
	for index := range t.Operations {
		if ladder := t.Operations[index].Ladder; ladder != nil {
			quoteCount += len(ladder.Outcomes)
		}
	}
	return len(t.Operations) + len(t.WalletTransfers) + quoteCount/quotesPerOutcome
}
