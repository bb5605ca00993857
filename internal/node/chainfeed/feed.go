package chainfeed

import (
	"context"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// backlogBlocksMin is the number of blocks that may wait however large they are. A fork delivers up to three at once.
const backlogBlocksMin = ledger.FinalityDepth + 2

// Feed passes each block to its subscriptions. Its zero value has none.
type Feed struct{ subscriptions []*Subscription }

// Subscribe must precede the first Publish. weightMax bounds the blocks that wait, as the sum of their event.Block.ComputeWeight.
func (f *Feed) Subscribe(weightMax int) *Subscription {
	added := &Subscription{published: wait.NewSignal(), weightMax: weightMax}
	f.subscriptions = append(f.subscriptions, added)
	return added
}

// Publish must follow each block that the node applies, in order. It never blocks.
func (f *Feed) Publish(block *Block) {
	for _, subscription := range f.subscriptions {
		subscription.pushBlock(block)
	}
}

// Subscription is the queue of one consumer, which calls its methods on one goroutine. When full, it drops its oldest blocks.
type Subscription struct {
	// Handled publishes each block once the consumer has called Next again, for the consumers that must not overtake it.
	Handled Feed

	current   *Block
	published wait.Signal
	weightMax int
	branch    Branch

	mutex  sync.Mutex
	blocks []*Block
	weight int
}

// Next waits for an update. It returns false once ctx has ended.
func (s *Subscription) Next(ctx context.Context) (Update, bool) {
	if s.current != nil {
		s.Handled.Publish(s.current)
		s.current = nil
	}
	if !s.waitForBlock(ctx) {
		return Update{}, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.current = s.popBlock()
	return s.branch.Advance(s.current), true
}

// WaitForBlock returns once Next would not wait, timeout has passed or ctx has ended.
func (s *Subscription) WaitForBlock(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	s.waitForBlock(ctx)
}

func (s *Subscription) waitForBlock(ctx context.Context) bool {
	for ctx.Err() == nil && s.isEmpty() {
		s.published.Receive(ctx)
	}
	return ctx.Err() == nil
}

func (s *Subscription) isEmpty() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.blocks) == 0
}

func (s *Subscription) pushBlock(block *Block) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blocks = append(s.blocks, block)
	s.weight += block.ComputeWeight()
	for s.weight > s.weightMax && len(s.blocks) > backlogBlocksMin {
		s.popBlock()
	}
	s.published.Send()
}

func (s *Subscription) popBlock() *Block {
	oldest := s.blocks[0]
	s.blocks[0], s.blocks = nil, s.blocks[1:]
	s.weight -= oldest.ComputeWeight()
	return oldest
}
