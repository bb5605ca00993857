package gateway

import (
	"container/list"
	"sync"

	"github.com/kaldera-market/kaldera/ledger"
)

// Watchers indexes the waiting requests by transaction id, so that a request costs nothing until its transaction
// changes. It is safe for concurrent use.
type Watchers struct {
	mutex sync.Mutex
	// callbacks holds lists of func().
	callbacks map[ledger.Hash]*list.List
	count     int
}

// Watch calls wake whenever the transaction with that id may have changed, until stop is called. wake must not block.
func (w *Watchers) Watch(id ledger.Hash, wake func()) (stop func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.callbacks == nil {
		w.callbacks = make(map[ledger.Hash]*list.List)
	}
	callbacks := w.callbacks[id]
	if callbacks == nil {
		callbacks = list.New()
		w.callbacks[id] = callbacks
	}
	element := callbacks.PushBack(wake)
	w.count++
	return func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		callbacks.Remove(element)
		w.count--
		if callbacks.Len() == 0 {
			delete(w.callbacks, id)
		}
	}
}

// Count returns the number of calls of Watch that have not been stopped.
func (w *Watchers) Count() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.count
}

func (w *Watchers) wakeOne(id ledger.Hash) { w.wakeEach([]ledger.Hash{id}) }

func (w *Watchers) wakeEach(ids []ledger.Hash) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range ids {
		if callbacks := w.callbacks[id]; callbacks != nil {
			runCallbacks(callbacks)
		}
	}
}

func (w *Watchers) wakeAll() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, callbacks := range w.callbacks {
		runCallbacks(callbacks)
	}
}

func runCallbacks(callbacks *list.List) {
	for element := callbacks.Front(); element != nil; element = element.Next() {
		element.Value.(func())()
	}
}
