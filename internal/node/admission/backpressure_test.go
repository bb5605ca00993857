package admission

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// peakBytesPerSecond is the offered rate of orders.
const peakBytesPerSecond = 4 << 20

// signerModel is one node under peak load, and signers that replay its blocks at a fixed rate. Each block seals one batch.
type signerModel struct {
	*Backpressure
	interval time.Duration
	height   uint64
	// unsigned holds the work that remains before each outstanding batch is signed, in blocks at the peak.
	unsigned    []float64
	outstanding []*payout.Batch
	// pendingLimits, unless empty, holds the limits that have yet to affect a block. Waiting orders then use a limit above the peak too.
	pendingLimits []float64
}

func newSignerModel(profile ledger.Profile) *signerModel {
	return &signerModel{Backpressure: NewBackpressure(profile, time.Time{}), interval: time.Duration(profile.IntervalMs()) * time.Millisecond}
}

func (m *signerModel) observeBlock(executed []*payout.Batch) {
	block := &event.Block{Checkpoint: protocol.Checkpoint{Height: m.height}, Executed: executed, Outstanding: m.outstanding}
	m.ObserveBlock(block, time.Time{}.Add(time.Duration(m.height)*m.interval), m.GetLimit() < peakBytesPerSecond)
}

// produceBlocks gives the signers the part speed of the time that the peak needs. A tenth of that is for cancels, which no
// limit reduces. It returns the longest wait of a batch, and the part of the orders that was admitted.
func (m *signerModel) produceBlocks(count int, speed float64) (waitBlocksMax uint64, admittedShare float64) {
	for range count {
		m.height++
		share := min(1, m.GetLimit()/peakBytesPerSecond)
		if len(m.pendingLimits) > 0 {
			if share = 1; !math.IsInf(m.pendingLimits[0], 1) {
				share = min(2, m.pendingLimits[0]/peakBytesPerSecond)
			}
			m.pendingLimits = append(m.pendingLimits[1:], m.GetLimit())
		}
		m.RecordOrders(share * peakBytesPerSecond * m.interval.Seconds())
		admittedShare += share / float64(count)
		signedCount := 0
		for budget := speed; budget > 0 && signedCount < len(m.unsigned); signedCount++ {
			if budget, m.unsigned[signedCount] = budget-m.unsigned[signedCount], m.unsigned[signedCount]-budget; budget < 0 {
				break
			}
			waitBlocksMax = max(waitBlocksMax, m.height-m.outstanding[signedCount].Transaction.Anchor.Height)
		}
		executed, sealed := m.outstanding[:signedCount], &payout.Batch{Transaction: ledger.Transaction{Anchor: ledger.BlockRef{Height: m.height}}}
		m.unsigned, m.outstanding = append(m.unsigned[signedCount:], 0.1+0.9*share), append(m.outstanding[signedCount:], sealed)
		m.observeBlock(executed)
	}
	return waitBlocksMax, admittedShare
}

func TestBackpressureBoundsTheLagOfSlowSignersAndThenEnds(t *testing.T) {
	for _, profile := range []ledger.Profile{ledger.ProfileFast, ledger.ProfileStandard} {
		for _, test := range []struct {
			speed, admittedShareMin float64
			waitBlocksMax           uint64
		}{{1.01, 0.999, 1}, {0.8, 0.6, 8}, {0.5, 0.33, 12}, {0.25, 0.1, 28}} {
			m := newSignerModel(profile)
			m.produceBlocks(20, 2)
			waitBlocks, admittedShare := m.produceBlocks(1_000, test.speed)
			if waitBlocks > test.waitBlocksMax || admittedShare < test.admittedShareMin {
				t.Errorf("%s: a batch waited %d blocks and %.2f of the orders were admitted, expected %+v", profile, waitBlocks, admittedShare, test)
			}
			m.produceBlocks(3*int(m.recoveryBlocks), 2)
			require.Equal(t, math.Inf(1), m.GetLimit())
		}
	}
}

// LOAD-2: once the signers had caught up, the limit overshot their capacity, and the second lag was longer than the first.
func TestLaterLagsAreShortAlthoughTheLimitActsLate(t *testing.T) {
	for _, speed := range []float64{0.6, 0.5, 0.4} {
		m := newSignerModel(ledger.ProfileFast)
		m.pendingLimits = slices.Repeat([]float64{math.Inf(1)}, 5)
		m.produceBlocks(20, 2)
		m.produceBlocks(50, speed)
		if waitBlocks, admittedShare := m.produceBlocks(600, speed); waitBlocks > 12 || admittedShare < speed/2 {
			t.Errorf("at speed %.1f, a batch waited %d blocks and %.2f of the orders were admitted", speed, waitBlocks, admittedShare)
		}
	}
}

func TestLimitStaysWhileWaitingClientsRepayTheirDebts(t *testing.T) {
	m := newSignerModel(ledger.ProfileFast)
	m.produceBlocks(20, 2)
	m.produceBlocks(100, 0)
	m.outstanding = nil
	for range 2 * int(m.recoveryBlocks) { // No order is admitted.
		m.height++
		m.observeBlock(nil)
	}
	if limit := m.GetLimit(); limit > peakBytesPerSecond/4 {
		t.Errorf("the limit is %.0f, expected at most a quarter of the peak", limit)
	}
}

func TestWithholdingSignersLeaveTheFloor(t *testing.T) {
	m := newSignerModel(ledger.ProfileFast)
	m.produceBlocks(20, 2)
	for range 10 {
		m.produceBlocks(100, 0)
		require.Equal(t, orderBytesPerSecondMin, m.GetLimit())
		m.produceBlocks(1, 1) // One batch shows that they are not absent.
	}
}

func TestOutageEndsTheLimitUntilTheSignersCatchUp(t *testing.T) {
	m := newSignerModel(ledger.ProfileFast)
	m.produceBlocks(m.outageBlocks+3*int(m.recoveryBlocks), 0)
	require.Equal(t, math.Inf(1), m.GetLimit())
	m.produceBlocks(20, 0.5)
	if limit := m.GetLimit(); limit > peakBytesPerSecond/2 {
		t.Errorf("the limit is %.0f while the signers catch up at half of the peak", limit)
	}
}

func TestBacklogOfPayoutsAndAForkSetNoLimit(t *testing.T) {
	m := newSignerModel(ledger.ProfileStandard)
	for range 40 {
		m.outstanding = append(m.outstanding, &payout.Batch{Payouts: make([]payout.Payout, ledger.TransfersPerBlockMax)})
	}
	for m.height = 1; m.height <= 30; m.height++ {
		executed := m.outstanding[:1]
		m.outstanding = m.outstanding[1:]
		m.observeBlock(executed)
	}
	// Two blocks without a batch are replaced by three.
	for _, m.height = range []uint64{31, 32, 31, 32, 33} {
		m.observeBlock(nil)
	}
	require.Equal(t, math.Inf(1), m.GetLimit())
}

func TestForkSetsNoLimitWhileSigningTakesTwoBlocks(t *testing.T) {
	m := newSignerModel(ledger.ProfileFast)
	m.produceBlocks(20, 2)
	// The first replacement seals a batch, whose signers replay three blocks before they sign it.
	m.outstanding = []*payout.Batch{{Transaction: ledger.Transaction{Anchor: ledger.BlockRef{Height: 19}}}}
	for m.height = 19; m.height <= 24; m.height++ {
		m.observeBlock(nil)
	}
	require.Equal(t, math.Inf(1), m.GetLimit())
	m.observeBlock(nil)
	require.Equal(t, false, math.IsInf(m.GetLimit(), 1))
}
