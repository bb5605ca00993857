package replication

import (
	"context"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
)

// storageWorker performs one kind of Raft's asynchronous writes, in order.
type storageWorker struct {
	write func(*raftpb.Message) error
	input chan *raftpb.Message
	// queue belongs to the session's goroutine. Raft's flow control bounds it.
	queue   []*raftpb.Message
	failure error
}

func newStorageWorker(write func(*raftpb.Message) error) *storageWorker {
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

// handleMessages releases the responses of each message only after its write.
func (w *storageWorker) handleMessages(ctx context.Context, responses chan<- []*raftpb.Message) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case message := <-w.input:
			w.failure = w.write(message)
			if w.failure != nil {
				return w.failure
			}
			select {
			case responses <- message.Responses:
			case <-ctx.Done():
			}
		}
	}
}

// saveLog handles a MsgStorageAppend. The commit index is not stored, because a leader tells it again.
func (s *session) saveLog(message *raftpb.Message) error {
	state := &s.log.State
	previous := *state
	if message.GetTerm() != 0 {
		state.Term, state.Vote = message.GetTerm(), message.GetVote()
	}
	switch {
	case len(message.Entries) > 0:
		state.HasHadLeader = !s.isSingle()
		s.hasHadLeader.Store(state.HasHadLeader)
		return s.log.SaveEntries(message.Entries, s.compactableIndex.Load())
	case *state != previous:
		return s.log.SaveState()
	}
	return nil
}

// applyEntries handles a MsgStorageApply.
func (s *session) applyEntries(message *raftpb.Message) error {
	for _, entry := range message.Entries {
		if err := s.applyEntry(store.Position{Index: entry.GetIndex(), Term: entry.GetTerm()}, entry.Data); err != nil {
			return fmt.Errorf("apply Raft entry %d: %w", entry.GetIndex(), err)
		}
	}
	return nil
}
