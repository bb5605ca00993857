package priority

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// backlogTimeout keeps a Gate closed from one block to the next while the node is behind. It ends by itself,
// so a node that lacks blocks, and not processor time, sheds nothing.
const backlogTimeout = 100 * time.Millisecond

// overloadDuration of an unbroken backlog shows that the node lacks processor time, although it may use all that it gets.
const overloadDuration = 2 * time.Second

// Each block of a starved node's backlog extends its recovery by recoveryStep, up to recoveryDurationMax. A node that has caught up
// only because the gateways have lowered the load falls behind again within that time.
const recoveryStep, recoveryDurationMax = 2 * time.Second, 30 * time.Second

// Gate is closed while settlement needs the processor: during a block, between the blocks of a backlog, and
// while the process is starved. It is safe for concurrent use. The zero value is open, and a nil Gate never closes.
type Gate struct {
	// IgnoresStarvation is for a node that signs nothing, and so has no better use for scarce processor time than
	// its clients. Set it before Run.
	IgnoresStarvation bool

	// isStarved and isOverloaded are written under mutex, and read without it for every request.
	isStarved, isOverloaded atomic.Bool
	lastProbe               atomic.Pointer[probe]

	mutex      sync.Mutex
	isSettling bool
	// settlingStart is when isSettling was last set.
	settlingStart time.Time
	blockCount    uint64
	// recoveryTime is the earliest return of WaitForRecovery.
	recoveryTime time.Time
	// opened is nil while the gate is open, and is closed when it opens.
	opened chan struct{}
}

// BeginBlock closes the gate until EndBlock.
func (g *Gate) BeginBlock() {
	g.update(func() {
		if !g.isSettling {
			g.isSettling, g.settlingStart = true, time.Now()
		}
		g.blockCount++
	})
}

// EndBlock ends BeginBlock. hasBacklog says that the ledger has later blocks.
func (g *Gate) EndBlock(hasBacklog bool) {
	g.update(func() {
		g.isSettling = hasBacklog
		if !hasBacklog {
			return
		}
		g.isOverloaded.Store(!g.IgnoresStarvation && time.Since(g.settlingStart) >= overloadDuration)
		if g.IsStarved() {
			g.recoveryTime = time.Now().Add(min(max(0, time.Until(g.recoveryTime))+recoveryStep, recoveryDurationMax))
		}
		blockCount := g.blockCount
		time.AfterFunc(backlogTimeout, func() {
			g.update(func() { g.isSettling = g.isSettling && g.blockCount != blockCount })
		})
	})
}

func (g *Gate) update(change func()) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	change()
	if !g.isSettling {
		g.isOverloaded.Store(false)
	}
	switch isClosed := g.isSettling || g.isStarved.Load(); {
	case isClosed && g.opened == nil:
		g.opened = make(chan struct{})
	case !isClosed && g.opened != nil:
		close(g.opened)
		g.opened = nil
	}
}

// Wait returns once the gate has been open. Its only error is that of ctx.
func (g *Gate) Wait(ctx context.Context) error {
	if g == nil {
		return ctx.Err()
	}
	g.mutex.Lock()
	opened := g.opened
	g.mutex.Unlock()
	if opened != nil {
		select {
		case <-opened:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// WaitForRecovery is Wait for work that cannot pause, such as loading a second state. After starvation, it waits up to recoveryDurationMax longer.
func (g *Gate) WaitForRecovery(ctx context.Context) error {
	for g.Wait(ctx) == nil && g != nil {
		g.mutex.Lock()
		remaining := time.Until(g.recoveryTime)
		g.mutex.Unlock()
		if remaining <= 0 {
			break
		}
		wait.Sleep(ctx, remaining)
	}
	return ctx.Err()
}

// IsStarvedAndBehind reports whether starvation has recently kept the node behind for several blocks.
func (g *Gate) IsStarvedAndBehind() bool {
	const backlogBlocksMin = 4
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.IsStarved() && time.Until(g.recoveryTime) > (backlogBlocksMin-1)*recoveryStep
}
