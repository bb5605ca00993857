package replication

import (
	"context"
	"slices"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"
)

// storageWorker performs one kind of Raft's asynchronous writes, in order.
type storageWorker struct {
	write func(*raftpb.Message) (responses []*raftpb.Message, err error)
	input chan *raftpb.Message
	// queue belongs to the session's goroutine. Raft's flow control bounds it.
	queue   []*raftpb.Message
	failure error
	// writeTicks is the age of the write in progress plus 1, or 0 without one.
	writeTicks atomic.Int64
}

func newStorageWorker(write func(*raftpb.Message) ([]*raftpb.Message, error)) *storageWorker {
	return &storageWorker{write: write, input: make(chan *raftpb.Message)}
}

// peekQueue returns the next message and the channel that takes it, or nil for both.
func (w *storageWorker) peekQueue() (chan<- *raftpb.Message, *raftpb.Message) {
	if len(w.queue) == 0 {
		return nil, nil
	}
	return w.input, w.queue[0]
}

func (w *storageWorker) popQueue() { w.queue = slices.Delete(w.queue, 0, 1) }

// advanceClock returns the number of its calls during the write in progress, or 0 without one.
func (w *storageWorker) advanceClock() int64 {
	if ticks := w.writeTicks.Load(); ticks > 0 && w.writeTicks.CompareAndSwap(ticks, ticks+1) {
		return ticks
	}
	return 0
}

// handleMessages releases the responses of each message only after its write.
func (w *storageWorker) handleMessages(ctx context.Context, responses chan<- []*raftpb.Message) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case message := <-w.input:
			var released []*raftpb.Message
			w.writeTicks.Store(1)
			released, w.failure = w.write(message)
			w.writeTicks.Store(0)
			if w.failure != nil {
				return w.failure
			}
			select {
			case responses <- released:
			case <-ctx.Done():
			}
		}
	}
}
