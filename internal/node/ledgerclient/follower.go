package ledgerclient

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// reconnectDelay is short and constant, so that a restarted ledger has its signers back within a block.
const reconnectDelay = 200 * time.Millisecond

// FollowerConfig names the chain to follow and its consumer.
type FollowerConfig struct {
	ChainID  ledger.ChainID
	Profile  ledger.Profile
	Verifier *replay.Verifier
	// Keys are the signing keys whose shards the node forwards. Without any, it follows whole blocks.
	Keys []*ledger.PrivateKey
	// ProbeInterval is the time between two queries for an endpoint's head.
	ProbeInterval time.Duration
	Logger        *slog.Logger

	// CheckIdentity, unless nil, returns an error that wraps ErrWrongLedger if a probe describes another ledger.
	CheckIdentity func(*ledger.Info) error
	// GetView returns the consumer's state, from which delivery starts or restarts.
	GetView func() delivery.View
	// HandleBlock receives the blocks in order, on one goroutine, and may see one again.
	HandleBlock func(ctx context.Context, block *replay.VerifiedBlock, headHeight uint64) error
	// HandleHead reports the ledger's height at start, and when it grows while the consumer is behind.
	HandleHead func(height uint64)
	// HandleFirstAnswer, unless nil, precedes the first height from an endpoint.
	HandleFirstAnswer func()
	// HandleInitialProbe, unless nil, follows once the other endpoints have answered or failed too.
	HandleInitialProbe func()
	// HandleInitialFailure, unless nil, follows the first attempt if all endpoints fail.
	HandleInitialFailure func()
	// HandleLeaderRoundTrip, unless nil, follows each probe of the active endpoint. It gets the round trip to that endpoint or to
	// the ledger's leader, whichever is longer, or math.MaxUint64 if no endpoint leads.
	HandleLeaderRoundTrip func(roundTripMs uint64)
	// HandleConnect reports a new block stream. The ledger may have restarted and lost its mempool.
	HandleConnect func()
	// HandleReport receives the latest report whenever it changes.
	HandleReport func(delivery.Report)
	// SendMessage queues a message for a peer's HandlePeerMessage. It must not block or call the Follower.
	SendMessage func(delivery.Message)
}

// Follower is the runtime of a delivery.Engine: its clock, its ledger stream and fetches, and its consumer.
// It also decides which endpoint of a Client is active.
type Follower struct {
	client    *Client
	config    FollowerConfig
	startTime time.Time
	// headKnown is closed once an endpoint has shown its head.
	headKnown chan struct{}
	// lastAnswerTime is when a probe or the stream last showed the ledger's height.
	lastAnswerTime atomic.Pointer[time.Time]
	streamLag      streamLag
	// fetchOffset is the distance from the active endpoint to the one that gets the next fetch.
	fetchOffset atomic.Int32
	// publishedDelay is a copy of delay that a status reads without the mutex.
	publishedDelay atomic.Pointer[delayTracker]
	// publishedHeights is a copy of GetHeights that is read without the mutex.
	publishedHeights atomic.Pointer[delivery.Heights]
	frameProgress    ledgerhttp.FrameProgress
	// The signals wake the goroutines of consumeBlocks, offerUpdate, runFetches and forwardReports.
	blockSignal, heightSignal, fetchSignal, reportSignal wait.Signal

	// mutex guards the fields below. It is never held while the consumer runs.
	mutex     sync.Mutex
	engine    *delivery.Engine
	wakeTimer *time.Timer
	report    delivery.Report
	fetches   []*delivery.Fetch
	delay     delayTracker
	// distances is indexed like the endpoints of client.
	distances []endpointDistance
	// headHeight is the highest height of a header that the producer signed in headEpoch.
	headEpoch, headHeight uint64
	// consumed is the last block that the consumer received in this session, or zero.
	consumed ledger.BlockRef
	// isConsuming is set while the consumer handles a block.
	isConsuming bool
	endSession  context.CancelFunc
	endStream   context.CancelCauseFunc
	// failbacks is indexed like the endpoints of client, so that a rolling restart counts as one failure of each.
	failbacks []wait.Failback
}

// NewFollower returns a Follower that Run starts.
func NewFollower(client *Client, config FollowerConfig) *Follower {
	engineConfig := delivery.Config{ChainID: config.ChainID, Profile: config.Profile, Verifier: config.Verifier}
	for _, key := range config.Keys {
		engineConfig.Keys = append(engineConfig.Keys, key.PublicKey())
	}
	f := &Follower{
		client: client, config: config, startTime: time.Now(), headKnown: make(chan struct{}),
		blockSignal: wait.NewSignal(), heightSignal: wait.NewSignal(), fetchSignal: wait.NewSignal(), reportSignal: wait.NewSignal(),
		distances: make([]endpointDistance, len(client.endpoints)), failbacks: make([]wait.Failback, len(client.endpoints)),
		engine: delivery.New(engineConfig, delivery.View{}), endSession: func() {}, endStream: func(error) {},
	}
	f.wakeTimer = time.AfterFunc(time.Hour, func() { f.runStep(func() {}) })
	f.wakeTimer.Stop()
	f.publishedDelay.Store(new(delayTracker))
	f.publishedHeights.Store(new(f.engine.GetHeights()))
	return f
}

// runStep gives the engine one input and starts the work that results.
func (f *Follower) runStep(input func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.engine.AdvanceTime(uint64(time.Since(f.startTime).Milliseconds()))
	input()
	output := f.engine.TakeOutput()
	for _, message := range output.Messages {
		f.config.SendMessage(message)
	}
	if !slices.Equal(output.Fetches, f.fetches) {
		f.fetches = output.Fetches
		f.fetchSignal.Send()
	}
	if output.Report != nil {
		f.report = *output.Report
		f.reportSignal.Send()
	}
	heights := f.engine.GetHeights()
	if heights.Epoch > f.headEpoch || heights.Signed > f.headHeight {
		f.headEpoch, f.headHeight = heights.Epoch, heights.Signed
		if f.isConsuming { // An idle consumer learns the height together with the block.
			f.reportSignal.Send()
		}
	}
	f.client.headHeight.Store(f.headHeight)
	if heights.Signed = f.headHeight; heights != f.GetHeights() {
		f.publishedHeights.Store(new(heights))
	}
	if f.engine.CountReadyBlocks() > 0 {
		f.blockSignal.Send()
	} else if !f.isConsuming && f.headHeight > heights.Received {
		f.delay.startWait()
	}
	if *f.publishedDelay.Load() != f.delay {
		f.publishedDelay.Store(new(f.delay))
	}
	if output.WakeAtMs != 0 {
		f.wakeTimer.Reset(time.Until(f.convertTime(output.WakeAtMs)))
	}
}

func (f *Follower) convertTime(engineTimeMs uint64) time.Time {
	return f.startTime.Add(time.Duration(engineTimeMs) * time.Millisecond)
}

// Run delivers blocks until ctx ends: those of peers at once, and those of the endpoints after MonitorEndpoints
// has learned the ledger's head.
func (f *Follower) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { f.runFetches(ctx) })
	tasks.Go(func() { f.forwardReports(ctx) })
	for ctx.Err() == nil {
		f.runSession(ctx)
	}
	f.runStep(func() { f.engine.Restart(delivery.View{}) }) // Without sources, the engine asks for no further timer.
}

// Restart discards the received blocks and resumes from GetView. It cancels the context that
// HandleBlock was given and does not wait.
func (f *Follower) Restart() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endSession()
}

// SetView follows each change of the consumer's state.
func (f *Follower) SetView(view delivery.View) {
	f.runStep(func() {
		f.engine.SetView(view)
		f.delay.limit = 2 * time.Duration(view.TimeoutMs) * time.Millisecond
	})
}

// SetPeerConnected reports that a connection to a peer has opened or closed.
func (f *Follower) SetPeerConnected(key ledger.PublicKey, isConnected bool) {
	f.runStep(func() { f.engine.SetConnected(key, isConnected) })
}

// HandlePeerMessage processes a payload that a peer gave to SendMessage. It returns an error only if that is malformed.
func (f *Follower) HandlePeerMessage(from ledger.PublicKey, payload []byte) (err error) {
	f.runStep(func() { err = f.engine.HandleMessage(from, payload) })
	return err
}

// GetCounters returns the engine's counters.
func (f *Follower) GetCounters() delivery.Counters {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.engine.GetCounters()
}

// GetHeights returns the engine's heights without waiting. Signed falls only when Epoch rises.
func (f *Follower) GetHeights() delivery.Heights { return *f.publishedHeights.Load() }

// runSession delivers blocks until the consumer refuses one or Restart is called.
func (f *Follower) runSession(parent context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	f.runStep(func() { f.endSession, f.consumed = cancel, ledger.BlockRef{} })
	view := f.config.GetView()
	f.runStep(func() { f.engine.Restart(view) })
	tasks.Go(func() { f.receiveStreams(ctx) })
	if err := f.consumeBlocks(ctx); ctx.Err() == nil {
		f.config.Logger.Error("a delivered block was refused; delivery restarts", "error", err)
		wait.Sleep(ctx, reconnectDelay)
	}
}

func (f *Follower) consumeBlocks(ctx context.Context) error {
	for ctx.Err() == nil {
		var block *delivery.Block
		var headHeight uint64
		f.runStep(func() {
			block, headHeight = f.engine.TakeBlock(), f.headHeight
			if f.isConsuming = block != nil; f.isConsuming {
				f.delay.endWait()
				f.consumed = ledger.BlockRef{Height: block.Source().Height, Hash: block.Source().ComputeHash(f.config.ChainID)}
			}
		})
		f.heightSignal.Send()
		if block == nil {
			f.blockSignal.Receive(ctx)
			continue
		}
		if block.Manifest != nil && block.Source().Height+ledger.FinalityDepth >= headHeight {
			f.config.Logger.Info("assembled a block", "height", block.Source().Height, "bytes", block.Manifest.BlockBytes,
				"compressed_bytes", block.Manifest.PayloadBytes, "first_shard_unix_ms", f.convertTime(block.FirstDataAtMs).UnixMilli(),
				"last_shard_unix_ms", f.convertTime(block.CompletedAtMs).UnixMilli())
		} else {
			f.config.Logger.Debug("received a block", "height", block.Source().Height, "arrived_unix_ms", f.convertTime(block.CompletedAtMs).UnixMilli())
		}
		if err := f.config.HandleBlock(ctx, block.VerifiedBlock, headHeight); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// forwardReports runs on its own goroutine, because the consumer may be busy with a block.
func (f *Follower) forwardReports(ctx context.Context) {
	for f.reportSignal.Receive(ctx) {
		f.mutex.Lock()
		report, headHeight, isConsuming := f.report, f.headHeight, f.isConsuming
		f.mutex.Unlock()
		f.config.HandleReport(report)
		if isConsuming {
			f.config.HandleHead(headHeight)
		}
	}
}
