package stream

import "context"

// WorkAccount is the client that pays for the reads of value topics. Its methods must not block.
type WorkAccount interface {
	// GetDebt reports whether the client has exceeded its rate of work, and whether it has recently caused much.
	GetDebt() (isExhausted, isCostly bool)
	// BindContext returns the context with which a ValueReader charges the client.
	BindContext(ctx context.Context) context.Context
}

type freeAccount struct{}

func (freeAccount) GetDebt() (isExhausted, isCostly bool)           { return false, false }
func (freeAccount) BindContext(ctx context.Context) context.Context { return ctx }

// findPayer returns a subscriber of c that can pay for a read and that mayPay accepts, or nil. It returns a costly one only
// with acceptsCostly. The caller holds Hub.mutex.
func (c *channel) findPayer(acceptsCostly bool, mayPay func(*subscriber) bool) *subscriber {
	for s := range c.subscribers {
		if isExhausted, isCostly := s.account.GetDebt(); !isExhausted && (acceptsCostly || !isCostly) && mayPay(s) {
			return s
		}
	}
	return nil
}
