package account

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/api"
)

// reasonSuperseded is the reason code of an order that a later cancel has failed before it was pending.
const reasonSuperseded = "superseded"

var errSuperseded = &RejectedError{api.Reason{Code: reasonSuperseded, Explanation: "A later request cancelled the order before it was sent."}}

// Arrival is an order from the receipt of its request until it is pending or has failed. Meanwhile the store does not have it, and it
// can wait for a start, a current node, the book or the order that it replaces.
type Arrival struct {
	arrivals *arrivals
	key      OrderKey
	clientID string
	// index ascends in the order of arrival.
	index uint64
	// ending decides between the store and a cancel. done is closed after it.
	ending sync.Once
	done   chan struct{}
}

// arrivals holds each Arrival that has not ended. The zero value has none.
type arrivals struct {
	mutex sync.Mutex
	byKey map[OrderKey][]*Arrival
	count uint64
}

// AddArrival makes an order visible to later cancels and lookups. clientID defaults to a random one. The caller must call End.
func (a *Account) AddArrival(market, clientID string) *Arrival {
	if clientID == "" {
		clientID = rand.Text()
	}
	added := &Arrival{arrivals: &a.arrivals, key: a.ComputeOrderKey(market, clientID), clientID: clientID, done: make(chan struct{})}
	a.arrivals.mutex.Lock()
	defer a.arrivals.mutex.Unlock()
	if a.arrivals.byKey == nil {
		a.arrivals.byKey = map[OrderKey][]*Arrival{}
	}
	a.arrivals.count++
	added.index = a.arrivals.count
	a.arrivals.byKey[added.key] = append(a.arrivals.byKey[added.key], added)
	return added
}

// ComputeOrderKey returns the key that an order with clientID has or will have in market.
func (a *Account) ComputeOrderKey(market, clientID string) OrderKey {
	return OrderKey{market, a.computeOrderID(clientID)}
}

// End returns once the order is pending or can never be.
func (r *Arrival) End() { r.endAfter(func() {}) }

// endAfter calls addOrder and ends r, unless r has ended.
func (r *Arrival) endAfter(addOrder func()) {
	r.ending.Do(func() {
		addOrder()
		r.arrivals.mutex.Lock()
		defer r.arrivals.mutex.Unlock()
		remaining := slices.DeleteFunc(r.arrivals.byKey[r.key], func(other *Arrival) bool { return other == r })
		if r.arrivals.byKey[r.key] = remaining; len(remaining) == 0 {
			delete(r.arrivals.byKey, r.key)
		}
		close(r.done)
	})
}

func (s *arrivals) listByKey(key OrderKey) []*Arrival {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.byKey[key])
}

func (s *arrivals) listByMarket(market string) (listed []*Arrival) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for key, sameKey := range s.byKey {
		if key.Market == market {
			listed = append(listed, sameKey...)
		}
	}
	return listed
}

// SupersedeArrivals fails the orders with key that are not pending yet.
func (a *Account) SupersedeArrivals(key OrderKey) {
	for _, arrival := range a.arrivals.listByKey(key) {
		arrival.End()
	}
}

// SupersedeAllArrivals fails the orders of market that are not pending yet.
func (a *Account) SupersedeAllArrivals(market string) {
	for _, arrival := range a.arrivals.listByMarket(market) {
		arrival.End()
	}
}

// WaitForArrivals waits until the orders with key have ended, or else returns ErrUnknownOutcome. If own is not nil, it waits only
// for earlier ones, so that no replacements wait for each other.
func (a *Account) WaitForArrivals(ctx context.Context, key OrderKey, own *Arrival) error {
	for _, arrival := range a.arrivals.listByKey(key) {
		if own != nil && arrival.index >= own.index {
			break
		}
		select {
		case <-arrival.done:
		case <-ctx.Done():
			return ErrUnknownOutcome
		}
	}
	return nil
}
