package httpserve

import (
	"cmp"
	"container/list"
	"sync"
	"time"
)

const (
	// stallTimeout is how long one chunk of a transfer may wait for its client before the transfer is stalled.
	stallTimeout = time.Second
	// A client is small if it holds at most the capacity divided by smallHolderDivisor.
	smallHolderDivisor = 16
)

// Budget shares a fixed amount of a resource between clients. It is safe for concurrent use.
//
// It never waits, because clients that reserve everything and then stall would lock out all others.
// When the capacity is exceeded, it evicts the oldest reservations of the client that holds the most.
// If every client is small, size shows no abuse, so the longest stalled transfers go first.
type Budget struct {
	capacity int
	mutex    sync.Mutex
	// available is negative only while mutex is held.
	available int
	holders   map[string]*holder
	// waiting holds the reservations whose transfer waits for its client, the longest waiting first.
	waiting list.List
}

// holder is the reservations of one client, oldest first. The idle ones are evicted before the others.
type holder struct {
	size       int
	idle, busy list.List
}

func (h *holder) countReservations() int { return h.idle.Len() + h.busy.Len() }

// Reservation is a part of a Budget.
type Reservation struct {
	budget    *Budget
	clientKey string
	evict     func()
	size      int
	// element is nil once the reservation has been released or evicted.
	element        *list.Element
	containingList *list.List
	// waitElement, unless nil, has been in the budget's waiting list since waitStartTime.
	waitElement   *list.Element
	waitStartTime time.Time
}

// NewBudget returns a Budget of capacity units.
func NewBudget(capacity int) *Budget {
	return &Budget{capacity: capacity, available: capacity, holders: map[string]*holder{}}
}

// Reserve takes size units for a client. evict must make the client give the resource up, and must
// neither block nor use the Budget. It is called at most once, possibly before Reserve returns, and
// never after Release has returned.
func (b *Budget) Reserve(clientKey string, size int, evict func()) *Reservation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.addReservation(clientKey, size, evict)
}

// TryReserve is Reserve of one unit, unless the client has countMax reservations. It then returns nil.
func (b *Budget) TryReserve(clientKey string, countMax int, evict func()) *Reservation {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if current := b.holders[clientKey]; current != nil && current.countReservations() >= countMax {
		return nil
	}
	return b.addReservation(clientKey, 1, evict)
}

func (b *Budget) addReservation(clientKey string, size int, evict func()) *Reservation {
	reservation := &Reservation{budget: b, evict: evict}
	b.attachReservation(reservation, clientKey, size)
	b.evictExcess()
	return reservation
}

func (b *Budget) attachReservation(reservation *Reservation, clientKey string, size int) {
	if b.holders[clientKey] == nil {
		b.holders[clientKey] = new(holder)
	}
	reservation.containingList = &b.holders[clientKey].busy
	reservation.clientKey, reservation.element = clientKey, reservation.containingList.PushBack(reservation)
	b.setSize(reservation, size)
}

// Reassign makes r the newest reservation of another client, unless it has ended.
func (r *Reservation) Reassign(clientKey string) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if size := r.size; r.element != nil {
		r.budget.removeReservation(r)
		r.budget.attachReservation(r, clientKey, size)
	}
}

// Resize changes the size of r, unless it has ended.
func (r *Reservation) Resize(size int) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if r.element != nil {
		r.budget.setSize(r, size)
		r.budget.evictExcess()
	}
}

// MarkOldest makes r the first of its client's reservations to be evicted.
func (r *Reservation) MarkOldest() { r.moveElement(true, (*list.List).PushFront) }

// setIdle makes r the newest of its client's idle or busy reservations.
func (r *Reservation) setIdle(isIdle bool) { r.moveElement(isIdle, (*list.List).PushBack) }

func (r *Reservation) moveElement(isIdle bool, push func(*list.List, any) *list.Element) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if r.element == nil {
		return
	}
	r.containingList.Remove(r.element)
	r.containingList = &r.budget.holders[r.clientKey].busy
	if isIdle {
		r.containingList = &r.budget.holders[r.clientKey].idle
	}
	r.element = push(r.containingList, r)
}

// setWaiting reports that a chunk of r's transfer begins, or that none is in progress.
func (r *Reservation) setWaiting(isWaiting bool) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.budget.endWait(r)
	if isWaiting && r.element != nil {
		r.waitElement, r.waitStartTime = r.budget.waiting.PushBack(r), time.Now()
	}
}

func (b *Budget) endWait(reservation *Reservation) {
	if reservation.waitElement != nil {
		b.waiting.Remove(reservation.waitElement)
		reservation.waitElement = nil
	}
}

// Release ends r, unless it has ended.
func (r *Reservation) Release() {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if r.element != nil {
		r.budget.removeReservation(r)
	}
}

func (b *Budget) setSize(reservation *Reservation, size int) {
	b.available -= size - reservation.size
	b.holders[reservation.clientKey].size += size - reservation.size
	reservation.size = size
}

func (b *Budget) removeReservation(reservation *Reservation) {
	b.setSize(reservation, 0)
	b.endWait(reservation)
	reservation.containingList.Remove(reservation.element)
	if b.holders[reservation.clientKey].countReservations() == 0 {
		delete(b.holders, reservation.clientKey)
	}
	reservation.element = nil
}

func (b *Budget) evictExcess() {
	for b.available < 0 {
		var largest *holder
		for _, candidate := range b.holders {
			if largest == nil || candidate.size > largest.size {
				largest = candidate
			}
		}
		oldest := cmp.Or(largest.idle.Front(), largest.busy.Front()).Value.(*Reservation)
		if front := b.waiting.Front(); front != nil && largest.size <= b.capacity/smallHolderDivisor {
			if waiter := front.Value.(*Reservation); time.Since(waiter.waitStartTime) >= stallTimeout {
				oldest = waiter
			}
		}
		b.removeReservation(oldest)
		oldest.evict()
	}
}
