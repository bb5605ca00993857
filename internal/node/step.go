package node

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/headstore"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// stepRunner is the signing path. It passes blocks, peer messages and the ledger's answers to the controller,
// one step at a time, and carries out the controller's output.
type stepRunner struct {
	*process
	chain       *chainGuard
	status      *statusPublisher
	follower    *ledgerclient.Follower
	transport   peer.Network
	headsWriter *headstore.Writer
	// afterBlock receives each applied block, the head of chain, once it is signed.
	afterBlock func(chain *replay.Chain, block *event.Block, ledgerHeight uint64)
	// afterLedgerConnect follows each new connection to the ledger's block stream.
	afterLedgerConnect func()
	// handleResumptionMessage runs outside a step.
	handleResumptionMessage func(sender ledger.PublicKey, payload []byte) error
	// replayMismatch runs on a new goroutine when the controller doubts its state at mismatchHeight.
	replayMismatch func(mismatchHeight uint64) error
	// submitWarning limits the warnings about failed submissions, which the controller retries every block.
	submitWarning rate.Sometimes
	// catchUpMutex keeps a syncing node from replaying while it restores a peer's snapshot, which would
	// take the restore's processor time for blocks that it skips. A live node never waits for it.
	catchUpMutex sync.Mutex

	// blockMutex is held while a block is applied and published. It precedes mutex.
	blockMutex sync.Mutex

	// mutex is held during a step, and guards the fields below.
	mutex      sync.Mutex
	controller *controller.Controller
	// wakeTimer runs an empty step at wakeAtMs on the controller's clock.
	wakeTimer *time.Timer
	wakeAtMs  uint64
	// identity is the key that the transport authenticates with, and peerEndpoints its peer set.
	identity               *ledger.PrivateKey
	peerEndpoints          map[ledger.PublicKey]string
	isPeerRefreshScheduled bool
	// awaitedEndpointHeight, unless 0, is the height for which fixStartHeight has postponed the start.
	awaitedEndpointHeight uint64
	// headReceiveTime is when the head block arrived, until the first batch submission after it.
	headReceiveTime time.Time
}

// startController creates the controller on chain. It precedes every step.
func (r *stepRunner) startController(chain *replay.Chain, sources *priceSources) {
	savedHeads, _ := r.headsWriter.LoadHeads() // headsWriter.Run logs a failure, and retries.
	settings := controller.Config{
		Genesis: r.genesis, Keys: r.keys, Endpoint: r.Config.Peer.GetEndpoint(), WaitForFinality: r.Config.WaitForFinality,
		Location:   protocol.Location{Region: r.Config.Region, Provider: r.Config.Provider},
		SavedHeads: savedHeads, EpochMin: r.Config.EpochMin,
	}
	if r.savedHalt != nil {
		settings.Keys = nil
	}
	r.controller = controller.New(settings, chain)
	r.controller.OpenStartHeight()
	r.chain.setChain(chain)
	r.runStep(func() {
		r.applyPrices(sources.mergePrices())
		r.updatePeers()
	})
}

func (r *stepRunner) awaitLivePeer() { r.runStep(r.controller.AwaitLivePeer) }

func (r *stepRunner) setPrices(prices marketPrices, state controller.PriceSourceState) {
	r.runStep(func() { r.applyPrices(prices, state) })
}

func (r *stepRunner) applyPrices(prices marketPrices, state controller.PriceSourceState) {
	r.controller.SetPrices(prices)
	r.controller.SetPriceSourceState(state)
}

// runStep gives the controller one input and starts the work that results. After the node has stopped it
// does nothing, so a late timer starts no goroutine.
func (r *stepRunner) runStep(input func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	r.controller.AdvanceTime(uint64(time.Since(r.startTime).Milliseconds()))
	input()
	r.dispatchOutput(r.controller.TakeOutput())
	r.publishStatus()
}

// waitForLastStep keeps process.tasks from finishing while a step that a timer started can still add a task.
func (r *stepRunner) waitForLastStep(ctx context.Context) {
	<-ctx.Done()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.scheduleWake(0)
}

func (r *stepRunner) dispatchOutput(output controller.Output) {
	for _, submission := range output.Submissions {
		if submission.HoldsBatches() && !r.headReceiveTime.IsZero() {
			r.metrics.observeStage(stageCollect, r.headReceiveTime)
			r.headReceiveTime = time.Time{}
		}
		r.startTask(func(ctx context.Context) { r.submitTransactions(ctx, submission) })
	}
	for _, message := range output.Messages {
		r.transport.Send(message.To, append([]byte{peer.KindController}, message.Payload...))
	}
	for _, message := range output.RelayMessages {
		r.transport.Send(message.To, append([]byte{peer.KindRelay}, message.Payload...))
	}
	for _, message := range output.DistanceMessages {
		r.transport.Send(message.To, append([]byte{peer.KindDistance}, message.Payload...))
	}
	for _, address := range output.AccountQueries {
		r.startTask(func(ctx context.Context) { r.queryAccount(ctx, address) })
	}
	if output.ReplayRequired {
		mismatchHeight := r.controller.GetMismatchHeight()
		r.tasks.Go(func() error { return r.replayMismatch(mismatchHeight) })
	}
	r.scheduleWake(output.WakeAtMs)
}

func (r *stepRunner) scheduleWake(wakeAtMs uint64) {
	if wakeAtMs == r.wakeAtMs {
		return
	}
	r.wakeAtMs = wakeAtMs
	if r.wakeTimer != nil {
		r.wakeTimer.Stop()
	}
	if wakeAtMs != 0 {
		delay := time.Duration(wakeAtMs)*time.Millisecond - time.Since(r.startTime)
		r.wakeTimer = time.AfterFunc(delay, func() { r.runStep(func() { r.wakeAtMs = 0 }) })
	}
}

func (r *stepRunner) getControllerStatus() controller.Status {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.controller.GetStatus()
}

func (r *stepRunner) getDeliveryView() delivery.View {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.controller.GetDeliveryView()
}

func (r *stepRunner) getResumptionView() resumption.View {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.headsWriter.CompleteView(r.controller.GetResumptionView())
}

func (r *stepRunner) getHeads() resumption.Heads {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.controller.GetHeads()
}

func (r *stepRunner) publishStatus() {
	r.status.publishStatus(r.controller, r.identity)
	if r.isPeerRefreshScheduled {
		return
	}
	r.isPeerRefreshScheduled = true
	time.AfterFunc(peerRefreshDelay, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.isPeerRefreshScheduled = false
		r.status.publishPeers(r.controller)
	})
}
