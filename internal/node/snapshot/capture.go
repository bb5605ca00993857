package snapshot

import (
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/protocol"
)

// SmallBlockOperationsMax is the load up to which tracking a capture through later blocks is cheap. Higher loads
// make the regular snapshots frequent.
const SmallBlockOperationsMax = 5_000

// starvedWeightMax bounds the blocks, as the sum of their event.Block.ComputeWeight, through which a starved node tracks a capture.
const starvedWeightMax = 1 << 15

// captureQueue holds the snapshots of the local chain that are not saved yet.
type captureQueue struct {
	chainLock sync.Locker
	// Only the goroutine that applies the blocks uses captures.
	captures []*capture
	// unsaved holds at most one final snapshot. A newer one replaces it, so a slow disk builds no backlog.
	unsaved      chan *saveRequest
	unsavedMutex sync.Mutex
}

type capture struct {
	*exchange.Snapshot
	voidedBallots []registry.VoidedBallots
	// request is nil until the block is final.
	request *saveRequest
	// starvedWeight sums the arguments of ShedCaptures.
	starvedWeight int
}

type saveRequest struct {
	checkpoint    protocol.Checkpoint
	encode        func(io.Writer) error
	voidedBallots []registry.VoidedBallots
	// isFinished is set when the request has succeeded, has failed or has been replaced.
	isFinished atomic.Bool
	// isAbandoned is set by ShedCaptures, after which encode may fail.
	isAbandoned atomic.Bool
}

func newCaptureQueue(chainLock sync.Locker) *captureQueue {
	return &captureQueue{chainLock: chainLock, unsaved: make(chan *saveRequest, 1)}
}

func (q *captureQueue) captureHead(chain *replay.Chain) {
	state := chain.State()
	q.captures = append(q.captures, &capture{Snapshot: state.CaptureSnapshot(), voidedBallots: state.Signers().ListVoidedBallots()})
}

// ShedCaptures precedes ObserveBlock for each block that the node applies while it lacks processor time. It abandons the captures
// that have reached starvedWeightMax. Their encoding waits meanwhile, so each would keep copying all that the blocks overwrite.
func (q *captureQueue) ShedCaptures(blockWeight int) {
	q.captures = slices.DeleteFunc(q.captures, func(captured *capture) bool {
		captured.starvedWeight += blockWeight
		isAbandoned := captured.starvedWeight > starvedWeightMax
		if captured.request != nil {
			captured.request.isAbandoned.Store(isAbandoned)
		}
		return isAbandoned
	})
}

// trackBlock must follow each block. It passes the captures that became final to unsaved.
func (q *captureQueue) trackBlock(chain *replay.Chain) {
	q.captures = slices.DeleteFunc(q.captures, func(captured *capture) bool { return captured.isObsolete(chain) })
	for _, captured := range q.captures {
		captured.TrackBlock()
		if captured.request == nil && captured.Checkpoint.Height <= chain.Final().Height {
			encode := func(output io.Writer) error { return captured.EncodeTo(output, q.chainLock) }
			captured.request = &saveRequest{checkpoint: captured.Checkpoint, encode: encode, voidedBallots: captured.voidedBallots}
			q.enqueueSave(captured.request)
		}
	}
}

// isObsolete reports whether c's save is over, or its block is no longer part of chain.
func (c *capture) isObsolete(chain *replay.Chain) bool {
	if c.request != nil {
		return c.request.isFinished.Load()
	}
	current, _ := chain.GetCheckpoint(c.Checkpoint.Height)
	return current != c.Checkpoint
}

func (q *captureQueue) enqueueSave(request *saveRequest) {
	q.unsavedMutex.Lock()
	defer q.unsavedMutex.Unlock()
	select {
	case replaced := <-q.unsaved:
		replaced.isFinished.Store(true)
	default:
	}
	q.unsaved <- request
}
