package account

import (
	"fmt"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// The values of Order.Status beside those of api.Order.
const (
	// StatusPending means that no final block has decided the order.
	StatusPending = "pending"
	// StatusLost means that the order is not open, and that no node still has the history of its outcome.
	StatusLost = "lost"
)

// ReasonNotExecuted is the reason code of a rejected order whose transaction can never execute.
const ReasonNotExecuted = "not_executed"

// OrderKey identifies an order of the account.
type OrderKey struct {
	Market string
	ID     uint64
}

// Order is the final state of an order.
type Order struct {
	// Order has FilledValue only if the store has received every fill.
	api.Order
	// ClientID is empty for an order that the store has only from the chain, until a lookup names it.
	ClientID string `json:"client_id,omitempty"`
	// AttemptIndex counts the earlier orders with the same client id, all of which were rejected.
	AttemptIndex int    `json:"attempt_index,omitempty"`
	CreatedMs    uint64 `json:"created_ms"`
	UpdatedMs    uint64 `json:"updated_ms"`
	// RetentionIndex is the position of a closed order in the queue of the records to delete.
	RetentionIndex uint64 `json:"retention_index,omitempty"`
}

// GetKey returns the identity of o.
func (o *Order) GetKey() OrderKey { return OrderKey{o.Market, o.ID} }

// attemptKey tells an order from a rejected one with the same OrderKey.
type attemptKey struct {
	OrderKey
	index int
}

func (o *Order) getAttemptKey() attemptKey { return attemptKey{o.GetKey(), o.AttemptIndex} }

// IsLive reports whether o is pending or open.
func (o *Order) IsLive() bool { return o.Status == StatusPending || o.Status == api.OrderOpen }

// ChangeKind says what a Change did to its order.
type ChangeKind uint8

// The kinds of a Change.
const (
	ChangeAccepted ChangeKind = iota
	ChangeFilled
	// ChangeReduced is also an amendment, which can change the price.
	ChangeReduced
	// ChangeClosed is a cancellation, a rejection or a loss. An order's last fill is only a ChangeFilled.
	ChangeClosed
)

// Change is one final step of an order.
type Change struct {
	Kind ChangeKind
	// Order is the state after the step.
	Order Order
	// Fill is set for ChangeFilled.
	Fill *api.Fill
}

// addAmounts adds two amounts of one asset, which a node formats with all of the asset's decimals.
func addAmounts(total, addend string) (string, error) {
	decimals := protocol.CountDecimals(addend)
	first, err := protocol.ParseAmount(total, decimals)
	if err != nil {
		return "", err
	}
	second, err := protocol.ParseAmount(addend, decimals)
	return protocol.FormatAmount(first+second, decimals), err
}

// isAmountLess returns false if either amount is malformed.
func isAmountLess(first, second string) bool {
	decimals := max(protocol.CountDecimals(first), protocol.CountDecimals(second))
	firstUnits, firstErr := protocol.ParseAmount(first, decimals)
	secondUnits, secondErr := protocol.ParseAmount(second, decimals)
	return firstErr == nil && secondErr == nil && firstUnits < secondUnits
}

// addFill makes fill the newest one of the open order o.
func (o *Order) addFill(fill *api.Fill) (err error) {
	if o.Filled, err = addAmounts(o.Filled, fill.Quantity); err == nil && o.FilledValue != "" {
		o.FilledValue, err = addAmounts(o.FilledValue, fill.Value)
	}
	if err != nil {
		return fmt.Errorf("fill %d of order %d: %w", fill.ID, o.ID, err)
	}
	if o.UpdatedMs = fill.TimestampMs; !isAmountLess(o.Filled, o.Quantity) {
		o.Status = api.OrderFilled
	}
	return nil
}
