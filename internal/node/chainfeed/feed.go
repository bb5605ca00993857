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

// forkTimeout bounds the wait of NextBranch for the rest of a fork, which a node that halts or starves may not apply.
const forkTimeout = time.Second

// Feed passes each block to its subscriptions. Its zero value has none.
type Feed struct{ subscriptions []*Subscription }

// Subscribe must precede the first Publish. weightMax bounds the blocks that wait, as the sum of their event.Block.ComputeWeight.
// One block counts for at most half of it.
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

	// current holds the blocks that the consumer is handling.
	current   []*Block
	published wait.Signal
	weightMax int
	branch    Branch

	mutex  sync.Mutex
	blocks []*Block
	weight int
}

// Next waits for an update. It returns false once ctx has ended.
func (s *Subscription) Next(ctx context.Context) (Update, bool) {
	for _, handled := range s.current {
		s.Handled.Publish(handled)
	}
	s.current = nil
	if !s.waitForBlock(ctx) {
		return Update{}, false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.takeUpdate(), true
}

// NextBranch is Next for a consumer that takes a fork as one change. It returns consecutive blocks: one, or a fork's up to the first above
// the replaced head. It waits for those only below getLedgerHeight, because a branch can also win a tie. Before each wait it
// calls prepare with the latest block, whose work so overlaps the replay of the next. It returns nil once ctx has ended.
func (s *Subscription) NextBranch(ctx context.Context, getLedgerHeight func() uint64, prepare func(*Block)) []Update {
	last, isOpen := s.Next(ctx)
	if !isOpen {
		return nil
	}
	updates := []Update{last}
	if last.RevertedCount == 0 {
		return updates
	}
	ctx, cancel := context.WithTimeout(ctx, forkTimeout)
	defer cancel()
	for range last.RevertedCount {
		if last.Height < getLedgerHeight() {
			prepare(last.Block)
			s.waitForBlock(ctx)
		}
		child, found := s.takeChild(last.BlockHash)
		if !found {
			break
		}
		last, updates = child, append(updates, child)
	}
	return updates
}

func (s *Subscription) takeChild(parent ledger.Hash) (_ Update, found bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.blocks) == 0 || s.blocks[0].Source.Parent != parent {
		return Update{}, false
	}
	return s.takeUpdate(), true
}

func (s *Subscription) takeUpdate() Update {
	taken := s.popBlock()
	s.current = append(s.current, taken)
	return s.branch.Advance(taken)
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
	s.weight += s.computeWeight(block)
	s.dropOldest(s.weightMax)
	s.published.Send()
}

// computeWeight lets one block of any size wait with the light ones after it. To recover a lost block, the history needs a
// second copy of the state, which takes more memory than that block.
func (s *Subscription) computeWeight(block *Block) int {
	return min(block.ComputeWeight(), 1+s.weightMax/2)
}

// TrimBacklog applies a lower weightMax once. Any goroutine may call it.
func (s *Subscription) TrimBacklog(weightMax int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropOldest(weightMax)
}

func (s *Subscription) dropOldest(weightMax int) {
	for s.weight > weightMax && len(s.blocks) > backlogBlocksMin {
		s.popBlock()
	}
}

func (s *Subscription) popBlock() *Block {
	oldest := s.blocks[0]
	s.blocks[0], s.blocks = nil, s.blocks[1:]
	s.weight -= s.computeWeight(oldest)
	return oldest
}
