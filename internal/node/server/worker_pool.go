package server

import (
	"container/list"
	"context"
	"sync"
)

// workerPool bounds the work that runs at once. Waiting clients take turns, so the length of one client's
// queue does not delay the others.
type workerPool struct {
	mutex     sync.Mutex
	idleCount int
	// turns holds the *workerQueue of each client in queues, the next to be served first.
	turns  list.List
	queues map[string]*workerQueue
}

// workerQueue holds the waiting requests of one client, each as a channel that closes when it has a worker.
type workerQueue struct {
	clientKey string
	requests  list.List
	turn      *list.Element
}

func newWorkerPool(workerCount int) *workerPool {
	return &workerPool{idleCount: workerCount, queues: make(map[string]*workerQueue)}
}

// acquireWorker reports whether it got a worker before ctx ended. The caller must then call releaseWorker.
func (p *workerPool) acquireWorker(ctx context.Context, clientKey string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idleCount > 0 {
		p.idleCount--
		return true
	}
	queue := p.queues[clientKey]
	if queue == nil {
		queue = &workerQueue{clientKey: clientKey}
		p.queues[clientKey], queue.turn = queue, p.turns.PushBack(queue)
	}
	granted := make(chan struct{})
	request := queue.requests.PushBack(granted)
	p.mutex.Unlock()
	select {
	case <-granted:
	case <-ctx.Done():
	}
	p.mutex.Lock()
	select {
	case <-granted:
		return true
	default:
		p.removeRequest(queue, request)
		return false
	}
}

func (p *workerPool) releaseWorker() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.turns.Len() == 0 {
		p.idleCount++
		return
	}
	queue := p.turns.Front().Value.(*workerQueue)
	p.turns.MoveToBack(queue.turn)
	close(queue.requests.Front().Value.(chan struct{}))
	p.removeRequest(queue, queue.requests.Front())
}

func (p *workerPool) removeRequest(queue *workerQueue, request *list.Element) {
	if queue.requests.Remove(request); queue.requests.Len() == 0 {
		p.turns.Remove(queue.turn)
		delete(p.queues, queue.clientKey)
	}
}
