package simulation

import (
	"bytes"
	"errors"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	snapshotIntervalBlocks = 10
	// snapshotLagBlocks is the lag at which a running node loads a peer's snapshot.
	snapshotLagBlocks = 2 * snapshotIntervalBlocks
)

// process is the runtime around one controller, from a start to a crash.
type process struct {
	*simulation
	node       *node
	controller *controller.Controller
	// connections is indexed by the peer's node index. stream is nil while the ledger is unreachable.
	connections []connection
	stream      *stream
	uplink      uplink
	engine      *delivery.Engine
	reporter    *resumption.Reporter
	// appliedHeight is the highest block that this process has applied.
	appliedHeight uint64
	// fetches holds the engine's open requests to the ledger, and nextBlock the block that is being applied.
	fetches        []*delivery.Fetch
	nextBlock      *delivery.Block
	engineWakeAtMs uint64
	identityKey    ledger.PublicKey
	wakeAtMs       uint64
	// delayedUntilMs ends the delay of the block in progress, which a repair does not shorten.
	delayedUntilMs uint64
	// checkedHeight is the head at the last check of progress, and checkedLedgerHeight the ledger's.
	checkedHeight, checkedLedgerHeight uint64
	// submittedAtMs holds the time of the last submission of each custody sequence number.
	submittedAtMs map[uint64]uint64

	// nonFinalSnapshot is saved once its block is final.
	nonFinalSnapshot *exchange.Snapshot
	// isCorrupt is set while the controller has a state that the chain does not lead to.
	isCorrupt bool
	isPaused  bool
	// deferredInputs holds what arrived during a pause.
	deferredInputs []func()
}

// handleInput gives the controller one input and carries out its output.
func (p *process) handleInput(input func()) {
	switch {
	case p.node.process != p:
	case p.isPaused:
		p.deferredInputs = append(p.deferredInputs, input)
	default:
		p.controller.AdvanceTime(p.nowMs)
		p.engine.AdvanceTime(p.nowMs)
		input()
		p.runEngine()
		p.runReporter()
		p.dispatchOutput(faulty.FilterOutput(p.node.mode, p.controller, p.controller.TakeOutput()))
	}
}

func (p *process) resumeInputs() {
	inputs := p.deferredInputs
	p.isPaused = false
	p.deferredInputs = nil
	for _, input := range inputs {
		p.handleInput(input)
	}
}

func (p *process) dispatchOutput(output controller.Output) {
	p.checker.checkOutput(p, &output)
	for _, message := range output.Messages {
		p.sendMessage(message.To, message.Payload, func(to *process) messageHandler { return to.controller.HandleMessage })
	}
	for _, message := range output.RelayMessages {
		p.sendMessage(message.To, message.Payload, func(to *process) messageHandler { return to.controller.HandleRelayMessage })
	}
	for _, message := range output.DistanceMessages {
		p.sendMessage(message.To, message.Payload, func(to *process) messageHandler { return to.controller.HandleDistanceMessage })
	}
	for _, submission := range output.Submissions {
		p.submitTransactions(submission)
	}
	for _, address := range output.AccountQueries {
		p.queryAccount(address)
	}
	p.saveSnapshot(output.Finalized)
	if output.ReplayRequired {
		p.result.Counts["local_replays"]++
		p.isCorrupt = false
		p.replaceChain(p.loadCertifiedChain(p.controller.GetMismatchHeight() - 1))
	}
	p.scheduleWake(&p.wakeAtMs, output.WakeAtMs)
}

// scheduleWake sets the timer whose expiry timerAtMs holds. A wakeAtMs of 0 stops it.
func (p *process) scheduleWake(timerAtMs *uint64, wakeAtMs uint64) {
	if wakeAtMs != 0 && wakeAtMs != *timerAtMs {
		p.scheduleAt(wakeAtMs, func() {
			if *timerAtMs == wakeAtMs {
				p.handleInput(func() {})
			}
		})
	}
	*timerAtMs = wakeAtMs
}

func (p *process) replaceChain(chain *replay.Chain) {
	p.controller.ReplaceChain(chain)
	p.engine.Restart(p.controller.GetDeliveryView())
	p.stream, p.nextBlock = nil, nil
	p.updateStream()
}

func (p *process) applyBlock(verified *replay.VerifiedBlock) {
	heights := p.engine.GetHeights()
	p.controller.ObserveLedgerHead(heights.Epoch, heights.Signed)
	block, err := p.controller.ApplyBlock(verified)
	if err != nil && !errors.Is(err, controller.ErrHalted) {
		p.reportViolation("node %d refused a block of the ledger: %v", p.node.index, err)
	}
	if block != nil {
		p.appliedHeight = max(p.appliedHeight, block.Height)
	}
	p.engine.SetView(p.controller.GetDeliveryView())
	p.updateIdentity()
	if p.nonFinalSnapshot != nil {
		p.nonFinalSnapshot.TrackBlock()
	}
	if block == nil || block.Height%snapshotIntervalBlocks != 0 || p.isCorrupt {
		return
	}
	p.nonFinalSnapshot = p.controller.Chain().State().CaptureSnapshot()
	if status := p.controller.GetStatus(); status.State == controller.Live &&
		status.LedgerHeight >= block.Height+snapshotLagBlocks {
		if chain := p.loadPeerSnapshot(p.node); chain != nil && chain.Head().Height > block.Height {
			p.replaceChain(chain)
		}
	}
}

func (p *process) saveSnapshot(finalized []protocol.Checkpoint) {
	if p.nonFinalSnapshot != nil && slices.Contains(finalized, p.nonFinalSnapshot.Checkpoint) {
		var encoded bytes.Buffer
		if err := p.nonFinalSnapshot.EncodeTo(&encoded, new(sync.Mutex)); err != nil {
			p.reportViolation("node %d cannot encode a final snapshot: %v", p.node.index, err)
			return
		}
		p.node.snapshots = append(p.node.snapshots, savedSnapshot{p.nonFinalSnapshot.Checkpoint, encoded.Bytes()})
		p.nonFinalSnapshot = nil
	}
}
