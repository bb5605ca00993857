package ledgerclient

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// reconnectDelay is short and constant, so that a restarted ledger has its signers back within a block.
const reconnectDelay = 200 * time.Millisecond

const silentProbesMax = 5

// FollowerConfig names the chain to follow and its consumer.
type FollowerConfig struct {
	Verifier *replay.Verifier
	// ProbeInterval is the time between two queries for an endpoint's head.
	ProbeInterval time.Duration
	Logger        *slog.Logger

	// GetFinalHeight returns the height of the consumer's last final block.
	GetFinalHeight func() uint64
	// HandleBlock receives the blocks in order, on one goroutine, and may see one again. An error blames
	// the endpoint: following resumes at the next one, after GetFinalHeight.
	HandleBlock func(ctx context.Context, block *replay.VerifiedBlock, headHeight uint64) error
	// HandleHead reports the ledger's height at start, and when it grows while the consumer is behind.
	HandleHead func(height uint64)
	// HandleConnect reports a new block stream. The ledger may have restarted and lost its mempool.
	HandleConnect func()
}

// Follower streams blocks from a Client's active endpoint and decides which endpoint that is.
type Follower struct {
	client *Client
	config FollowerConfig
	// headKnown is closed once an endpoint has shown its head.
	headKnown chan struct{}
	// relayedBlocks holds the last result of the relay until the session queues it.
	relayedBlocks chan []*replay.VerifiedBlock
	// stallSignal wakes detectStalls when a probe is ahead of the stream.
	stallSignal wait.Signal
	// lastAnswerTime is when a probe or the stream last showed the ledger's height.
	lastAnswerTime atomic.Pointer[time.Time]
	lastBlockBytes atomic.Int64
	frameProgress  ledgerhttp.FrameProgress

	mutex sync.Mutex
	// headHeight is the highest height of a header that the producer signed.
	headHeight uint64
	queue      *blockQueue
	endSession context.CancelFunc
	endStream  context.CancelCauseFunc
	lastSwitch time.Time
}

// NewFollower returns a Follower that Run starts.
func NewFollower(client *Client, config FollowerConfig) *Follower {
	return &Follower{
		client: client, config: config, stallSignal: wait.NewSignal(), relayedBlocks: make(chan []*replay.VerifiedBlock, 1),
		headKnown: make(chan struct{}), queue: newBlockQueue(0), endSession: func() {}, endStream: func(error) {},
	}
}

// Run delivers blocks until ctx ends: relayed ones at once, and those of the endpoints after MonitorEndpoints
// has learned the ledger's head.
func (f *Follower) Run(ctx context.Context) {
	for ctx.Err() == nil {
		f.runSession(ctx)
	}
}

// MonitorEndpoints starts the use of the endpoints, and probes them until ctx ends.
func (f *Follower) MonitorEndpoints(ctx context.Context) {
	for f.probeInitialHead(ctx) != nil {
		if !wait.Sleep(ctx, reconnectDelay) {
			return
		}
	}
	close(f.headKnown)
	var probes sync.WaitGroup
	defer probes.Wait()
	for index := range f.client.endpoints {
		probes.Go(func() { f.probeEndpoint(ctx, index) })
	}
	f.detectStalls(ctx)
}

// Restart discards the queued blocks and resumes after GetFinalHeight. It cancels the context that
// HandleBlock was given and does not wait.
func (f *Follower) Restart() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endSession()
}

// runSession delivers blocks until the consumer refuses one or Restart is called.
func (f *Follower) runSession(parent context.Context) {
	var receiver sync.WaitGroup
	defer receiver.Wait()
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	f.mutex.Lock()
	f.endSession = cancel
	f.mutex.Unlock()
	queue := newBlockQueue(f.config.GetFinalHeight())
	receiver.Go(func() { f.receiveBlocks(ctx, queue) })
	receiver.Go(func() { f.queueRelayedBlocks(ctx, queue) })
	var endpointIndex int
	err := queue.blocks.Consume(ctx, func(block queuedBlock) error {
		defer queue.releaseBlock(block)
		endpointIndex = block.endpointIndex
		return f.config.HandleBlock(ctx, block.VerifiedBlock, f.getHeadHeight())
	})
	// A relayed block is refused when the stream has changed the chain meanwhile, which is nobody's fault.
	if ctx.Err() == nil && endpointIndex != relayedIndex {
		cancel()
		f.config.Logger.Warn("refused a block", "ledger", f.client.hosts[endpointIndex], "error", err)
		f.abandonEndpoint(endpointIndex)
		wait.Sleep(parent, reconnectDelay)
	}
}

// AddRelayedBlocks passes consecutive blocks from a peer to HandleBlock. It never waits, and drops them
// while earlier ones have not been queued.
func (f *Follower) AddRelayedBlocks(blocks []*replay.VerifiedBlock) {
	select {
	case f.relayedBlocks <- blocks:
	default:
	}
}

func (f *Follower) queueRelayedBlocks(ctx context.Context, queue *blockQueue) {
	for {
		select {
		case <-ctx.Done():
			return
		case blocks := <-f.relayedBlocks:
			if blocks[len(blocks)-1].Source().Height <= queue.getHeight() {
				continue
			}
			for _, block := range blocks {
				_ = queue.pushBlock(ctx, queuedBlock{block, relayedIndex}) // It fails only once ctx has ended.
			}
		}
	}
}

// receiveBlocks fills queue from one stream after another.
func (f *Follower) receiveBlocks(ctx context.Context, queue *blockQueue) {
	select {
	case <-f.headKnown:
	case <-ctx.Done():
		return
	}
	consecutiveFailures := 0
	for streamCount := 1; ; streamCount++ {
		index := int(f.client.activeIndex.Load())
		hadConnected, err := f.receiveStream(ctx, queue, index)
		if ctx.Err() != nil {
			return
		}
		if hadConnected {
			consecutiveFailures = 0
		}
		consecutiveFailures++
		if consecutiveFailures <= len(f.client.endpoints) {
			f.config.Logger.Warn("block stream ended; reconnecting", "ledger", f.client.hosts[index], "error", err)
		}
		f.abandonEndpoint(index)
		// A working stream that ends is replaced at once, unless there is no other endpoint.
		if !hadConnected || streamCount%len(f.client.endpoints) == 0 {
			wait.Sleep(ctx, reconnectDelay)
		}
	}
}

func (f *Follower) receiveStream(ctx context.Context, queue *blockQueue, index int) (hadConnected bool, err error) {
	ctx, cancel := context.WithCancelCause(ledgerhttp.WithFrameProgress(ctx, &f.frameProgress))
	f.mutex.Lock()
	f.queue, f.endStream = queue, cancel
	f.mutex.Unlock()
	cancel(f.client.endpoints[index].FollowBlocks(ctx, queue.getResumeHeight(), func(update ledger.BlockUpdate) error {
		block, err := f.config.Verifier.VerifyBlock(update.Encoded)
		if err != nil {
			return err
		}
		header := &block.Source().Header
		if expectedMax := queue.getHeight() + 1; header.Height > expectedMax {
			return fmt.Errorf("stream has block %d, expected at most %d", header.Height, expectedMax)
		}
		f.lastBlockBytes.Store(int64(len(update.Encoded)))
		if !hadConnected {
			hadConnected = true
			f.config.Logger.Info("following the ledger", "ledger", f.client.hosts[index], "height", header.Height)
			f.config.HandleConnect()
		}
		// An idle consumer learns the height together with the block.
		if f.raiseHeadHeight(header.Height) && !queue.isIdle() {
			f.config.HandleHead(header.Height)
		}
		return queue.pushBlock(ctx, queuedBlock{block, index})
	}))
	return hadConnected, context.Cause(ctx)
}

// abandonEndpoint activates the endpoint after index, unless another is active already. The order is
// fixed, so no claim of a lying endpoint can keep an honest one from its turn.
func (f *Follower) abandonEndpoint(index int) {
	if f.client.activeIndex.CompareAndSwap(int32(index), int32((index+1)%len(f.client.endpoints))) {
		f.client.StreamFailures.Add(1)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.lastSwitch = time.Now()
	}
}

func (f *Follower) getQueue() *blockQueue {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.queue
}

func (f *Follower) getHeadHeight() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.headHeight
}

// IsLedgerUnreachable reports whether no endpoint has answered for silentProbesMax probe intervals.
func (f *Follower) IsLedgerUnreachable() bool {
	answerTime := f.lastAnswerTime.Load()
	return answerTime == nil || time.Since(*answerTime) > silentProbesMax*f.config.ProbeInterval
}

func (f *Follower) raiseHeadHeight(height uint64) (isHigher bool) {
	f.lastAnswerTime.Store(new(time.Now()))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isHigher, f.headHeight = height > f.headHeight, max(height, f.headHeight)
	return isHigher
}
