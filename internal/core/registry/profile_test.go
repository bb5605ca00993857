package registry

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *network) advanceTime(durationMs uint64) {
	n.advanceBlocks(int(n.profile.CountBlocks(durationMs)))
}

// measureTimeUntil advances blocks until isDone, for at most an hour, and returns their duration in milliseconds.
func (n *network) measureTimeUntil(isDone func() bool) uint64 {
	firstHeight := n.height
	for !isDone() && n.height-firstHeight < n.profile.CountBlocks(ledger.HourMs) {
		n.advanceBlocks(1)
	}
	return (n.height - firstHeight) * n.profile.IntervalMs()
}

func (n *network) hasSuspendedSigner() bool { return len(n.Sealing().Suspended) > 0 }

func TestPeriodsLastEquallyLongInEveryProfile(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		expectedMs uint64
		measure    func(n *network) uint64
	}{
		"shortfall": {6 * ledger.SecondMs, func(n *network) uint64 {
			n.postSignatures(n.nodes[6:], n.sealUnpaidBatch(1))
			return n.measureTimeUntil(n.hasSuspendedSigner)
		}},
		"silence": {3 * ledger.MinuteMs, func(n *network) uint64 {
			setDown(n.nodes[:5], true)
			return n.measureTimeUntil(n.hasSuspendedSigner)
		}},
		"cooldown": {10 * ledger.MinuteMs, func(n *network) uint64 {
			n.postSignatures(n.nodes[6:], n.sealUnpaidBatch(1))
			n.measureTimeUntil(n.hasSuspendedSigner)
			n.executeBatches()
			return n.measureTimeUntil(func() bool { return !n.hasSuspendedSigner() })
		}},
		"fees": {ledger.MinuteMs, func(n *network) uint64 {
			n.fees[0] = 1_000
			return n.measureTimeUntil(func() bool { return n.feePool.Get(0) == 0 && n.fees[0] == 0 })
		}},
		"rotation request": {5 * ledger.MinuteMs, func(n *network) uint64 {
			for range rotationRequestsMax {
				n.countRotationRequest(n.getOperator(n.nodes[0]))
			}
			return n.measureTimeUntil(func() bool { return n.canRequestRotation(n.getOperator(n.nodes[0])) })
		}},
		"ballot": {9 * ledger.SecondMs, func(n *network) uint64 {
			castHeight := n.height
			n.height += n.profile.CountBlocks(ledger.DayMs - 9*ledger.SecondMs)
			return n.measureTimeUntil(func() bool { return n.isExpired(castHeight) })
		}},
	} {
		for profile := range ledger.ProfileCount {
			actualMs := test.measure(newProfileNetwork(t, profile, repeatBond(20, testBond), nil))
			if max(actualMs, test.expectedMs)-min(actualMs, test.expectedMs) > ledger.DefaultIntervalMs {
				t.Errorf("%s lasts %d ms in profile %s, expected %d", name, actualMs, profile, test.expectedMs)
			}
		}
	}
}

// Without one region, every batch of a fast network can take two blocks, and the distant signers' posts arrive after it.
func TestBatchesThatEachMissAFewBlocksSuspendNobody(t *testing.T) {
	t.Parallel()
	n := newProfileNetwork(t, ledger.ProfileFast, repeatBond(10, testBond), nil)
	n.sealUnpaidBatch(1)
	for sequence := range uint64(100) {
		batch := n.sealUnpaidBatch(1)
		batch.Transaction.Sequence = sequence + 1
		n.RecordSettlement(n.unpaid[:1], n.unpaid[1:])
		n.unpaid = n.unpaid[1:]
		n.postSignatures(n.nodes[3:], batch)
	}
	n.expectSignerCount(10)
}

func TestLagWithinARoundTripBlocksNoLeave(t *testing.T) {
	t.Parallel()
	for lagBlocks, expectedSignerCount := range map[uint64]int{11: 6, 12: 7} {
		n := newProfileNetwork(t, ledger.ProfileFast, repeatBond(9, testBond), parameterValues{protocol.SignersMin: 6})
		setLag(n.nodes[7:], lagBlocks)
		n.advanceTime(ledger.MinuteMs)
		n.applyAsOwners(n.nodes[:3], protocol.Unbond{})
		n.advanceTime(ledger.MinuteMs)
		n.expectSignerCount(expectedSignerCount)
	}
}

func TestHeartbeatAtTheLargestLagIsHealthyAfterASnapshot(t *testing.T) {
	t.Parallel()
	const lagBlocksMax = 144
	n := newProfileNetwork(t, ledger.ProfileFast, repeatBond(3, testBond), parameterValues{protocol.LagBlocksMax: lagBlocksMax})
	n.advanceBlocks(2 * lagBlocksMax)
	n.restoreSnapshot()
	for lagBlocks, expected := range map[uint64]Health{lagBlocksMax: Healthy, lagBlocksMax + 1: Lagging} {
		n.nodes[0].lagBlocks = lagBlocks
		n.sendHeartbeat(n.nodes[0])
		require.Equal(t, expected, n.GetHealth(n.getOperator(n.nodes[0])))
	}
}

func TestConfirmationIsDueAtOnceAndThenEveryThreeSeconds(t *testing.T) {
	t.Parallel()
	for profile := range ledger.ProfileCount {
		r := &Registry{profile: profile, dueHeight: 100}
		var timesMs []uint64
		for attemptHeight, height := r.dueHeight-1, r.dueHeight; len(timesMs) < 3; height++ {
			if r.IsConfirmationDue(attemptHeight, height) {
				attemptHeight, timesMs = height, append(timesMs, (height-r.dueHeight)*profile.IntervalMs())
			}
		}
		require.Equal(t, []uint64{0, 3_000, 6_000}, timesMs)
	}
}

// runDelayedBatches seals a batch every spacingBlocks for blockCount blocks, and executes each after getDelayBlocks of its
// offset from the first block. All signers but three post at once. It returns the offset of the first suspension, or blockCount.
func (n *network) runDelayedBatches(blockCount, spacingBlocks uint64, getDelayBlocks func(offset uint64) uint64) uint64 {
	firstHeight := n.height
	for offset := range blockCount {
		if offset%spacingBlocks == 0 {
			batch := n.sealUnpaidBatch(1)
			batch.Transaction.Sequence = offset / spacingBlocks
			n.postSignatures(n.nodes[3:], batch)
		} else {
			n.advanceBlocks(1)
		}
		if n.hasSuspendedSigner() {
			return offset
		}
		executedCount := 0
		for _, batch := range n.unpaid {
			if sealHeight := batch.Transaction.Anchor.Height; n.height < sealHeight+getDelayBlocks(sealHeight-firstHeight) {
				break
			}
			executedCount++
		}
		if executedCount > 0 {
			n.RecordSettlement(n.unpaid[:executedCount], n.unpaid[executedCount:])
			n.unpaid = n.unpaid[executedCount:]
		}
	}
	return blockCount
}

// Signers that need 1.5 intervals a block are late without interruption from block 25, but execute a batch every 18 blocks.
func TestShortfallContinuesWhileTheNextBatchIsYoung(t *testing.T) {
	t.Parallel()
	n := newProfileNetwork(t, ledger.ProfileFast, repeatBond(10, testBond), nil)
	require.Equal(t, 48, n.runDelayedBatches(100, 12, func(offset uint64) uint64 { return offset/2 + 1 }))
}

// Every block misses a batch, and a delay of 3 s recurs every 10 s.
func TestPunctualBatchEndsAShortfall(t *testing.T) {
	t.Parallel()
	n := newProfileNetwork(t, ledger.ProfileFast, repeatBond(10, testBond), nil)
	require.Equal(t, 200, n.runDelayedBatches(200, 1, func(offset uint64) uint64 {
		if offset%40 == 30 {
			return 12
		}
		return 2
	}))
}

// Nodes admit fewer orders once a batch has missed four blocks, so no steady delay of that length may last.
func TestSteadyDelayOfOneSecondSuspends(t *testing.T) {
	t.Parallel()
	for delayBlocks, expectsSuspension := range map[uint64]bool{3: false, 5: true} {
		n := newProfileNetwork(t, ledger.ProfileFast, repeatBond(10, testBond), nil)
		require.Equal(t, expectsSuspension, n.runDelayedBatches(100, 1, func(uint64) uint64 { return delayBlocks }) < 100)
	}
}
