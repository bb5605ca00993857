package history

import "sync"

// queueLengthMin is the number of blocks that a queue holds however large they are. A fork delivers
// up to three at once.
const queueLengthMin = 4

// lossyQueue is a first-in, first-out queue that drops its oldest items rather than block a producer.
type lossyQueue[T any] struct {
	// ready holds a signal whenever an item was pushed since the consumer last received from it.
	ready     chan struct{}
	getWeight func(T) int
	weightMax int

	mutex  sync.Mutex
	items  []T
	weight int
}

func newLossyQueue[T any](weightMax int, getWeight func(T) int) *lossyQueue[T] {
	return &lossyQueue[T]{ready: make(chan struct{}, 1), getWeight: getWeight, weightMax: weightMax}
}

func (q *lossyQueue[T]) push(item T) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.items = append(q.items, item)
	q.weight += q.getWeight(item)
	for q.weight > q.weightMax && len(q.items) > queueLengthMin {
		q.removeOldest()
	}
	sendIfReady(q.ready, struct{}{})
}

func (q *lossyQueue[T]) pop() (item T, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.items) == 0 {
		return item, false
	}
	return q.removeOldest(), true
}

func (q *lossyQueue[T]) removeOldest() T {
	item := q.items[0]
	clear(q.items[:1])
	q.items = q.items[1:]
	q.weight -= q.getWeight(item)
	return item
}

// sendIfReady sends value unless channel is full.
func sendIfReady[T any](channel chan<- T, value T) {
	select {
	case channel <- value:
	default:
	}
}
