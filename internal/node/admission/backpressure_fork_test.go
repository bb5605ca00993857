package admission

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// forkModel is a ledger that forks, and signers that need replayTime for each block. Times are in intervals. Each block seals one batch.
type forkModel struct {
	*Backpressure
	replayTime, now, signerIdleTime float64
	height                          uint64
	batches                         []*modelBatch
}

type modelBatch struct {
	payout.Batch
	// mempoolTime is when the ledger has it, and executedHeight is 0 until a block does.
	mempoolTime    float64
	executedHeight uint64
}

// transitTime covers a block's way to the signers, and their signatures' way to the ledger.
const transitTime = 0.9

// produceBlocks adds one block, after it has replaced forkDepth.
func (m *forkModel) produceBlocks(forkDepth uint64) {
	m.now, m.height = m.now+1, m.height-forkDepth
	m.signerIdleTime = max(m.signerIdleTime, m.now) + m.replayTime*float64(forkDepth)/2 // They undo the orphans.
	m.batches = slices.DeleteFunc(m.batches, func(batch *modelBatch) bool {
		if batch.executedHeight > m.height {
			batch.executedHeight, batch.mempoolTime = 0, m.signerIdleTime+m.replayTime+transitTime
		}
		return batch.Transaction.Anchor.Height > m.height || (batch.executedHeight != 0 && batch.executedHeight+ledger.FinalityDepth <= m.height)
	})
	for range forkDepth + 1 {
		m.height, m.signerIdleTime = m.height+1, m.signerIdleTime+m.replayTime
		sealed := &modelBatch{mempoolTime: m.signerIdleTime + transitTime}
		sealed.Transaction.Anchor.Height, m.batches = m.height, append(m.batches, sealed)
		block := &event.Block{Checkpoint: protocol.Checkpoint{Height: m.height}}
		for _, batch := range m.batches {
			switch {
			case batch.executedHeight != 0:
			case batch.mempoolTime <= m.now && len(block.Outstanding) == 0:
				batch.executedHeight, block.Executed = m.height, append(block.Executed, &batch.Batch)
			default:
				block.Outstanding = append(block.Outstanding, &batch.Batch)
			}
		}
		m.ObserveBlock(block, time.Time{}.Add(time.Duration(m.now)*250*time.Millisecond), false)
	}
}

// runForkModel calls observe after each of blockCount intervals, until that returns false.
func runForkModel(replayTime, forkProbability float64, blockCount int, observe func(m *forkModel, count int) bool) {
	m, random := &forkModel{Backpressure: NewBackpressure(ledger.ProfileFast, time.Time{}), replayTime: replayTime}, rand.New(rand.NewPCG(1, 2))
	for count := range blockCount {
		var forkDepth uint64
		if count > ledger.FinalityDepth && random.Float64() < forkProbability {
			forkDepth = 1 + random.Uint64N(ledger.FinalityDepth)
		}
		if m.produceBlocks(forkDepth); !observe(m, count) {
			return
		}
	}
}

func TestForksAloneLimitOrdersExactlyWhileABatchIsLate(t *testing.T) {
	lateCount := 0
	for _, test := range []struct{ replayTime, forkProbability float64 }{{0.3, 0.05}, {0.6, 0.05}, {0.3, 0.2}, {0.5, 0.1}} {
		runForkModel(test.replayTime, test.forkProbability, 50_000, func(m *forkModel, count int) bool {
			isLate := len(m.missedHeights) >= lateBlocksMin
			if isLate {
				lateCount++
			}
			if isLate == math.IsInf(m.GetLimit(), 1) {
				t.Fatalf("with %+v, the limit is %g after %d blocks, of which a batch has missed %d", test, m.GetLimit(), count, len(m.missedHeights))
			}
			return true
		})
	}
	require.Equal(t, true, lateCount > 0)
}

func TestEachLateBlockAfterAForkLowersTheLimitByAQuarter(t *testing.T) {
	m := newSignerModel(ledger.ProfileFast)
	m.produceBlocks(20, 2)
	m.outstanding = []*payout.Batch{{Transaction: ledger.Transaction{Anchor: ledger.BlockRef{Height: 19}}}}
	// Block 25 is the fourth that the batch misses, and starts the limit.
	for m.height = 19; m.height <= 28; m.height++ {
		previousLimit := min(m.GetLimit(), peakBytesPerSecond)
		m.RecordOrders(previousLimit * m.interval.Seconds())
		if m.observeBlock(nil); m.height > 25 && m.GetLimit() > 0.751*previousLimit {
			t.Fatalf("block %d changed the limit from %g to %g", m.height, previousLimit, m.GetLimit())
		}
	}
}

func TestForksDoNotHideStarvedSigners(t *testing.T) {
	for _, forkProbability := range []float64{0, 0.05, 0.2} {
		runForkModel(2, forkProbability, 100, func(m *forkModel, count int) bool {
			if count > 20 {
				t.Fatalf("with forks in %.2f of the blocks, no lasting limit started within 20", forkProbability)
			}
			return math.IsInf(m.limit, 1)
		})
	}
}
