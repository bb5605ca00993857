package payout

import (
	"bytes"
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// sealBlock applies a block that executes nothing, and returns the payout count of each new batch.
func (h *harness) sealBlock(request SealRequest, refundCount, withdrawalCount int) []int {
	h.BeginBlock()
	for _, withdrawal := range h.newPayouts(protocol.Withdrawal, withdrawalCount, 0, 1, 1) {
		h.Enqueue(withdrawal)
	}
	h.enqueueRefunds(h.newPayouts(protocol.LimitRefund, refundCount, 0, 1, 1))
	h.height++
	request.Authority, request.Rules = testAuthority, h.getRules()
	counts := []int{}
	for _, batch := range h.Seal(request) {
		counts = append(counts, len(batch.Payouts))
	}
	return counts
}

// newSaturatedHarness has 32 outstanding batches of one payout, so that only a full batch is sealed.
func newSaturatedHarness() *harness {
	h := newHarness()
	for range 32 {
		h.sealBlock(SealRequest{}, 0, 1)
	}
	return h
}

func TestOnlyFullBatchesFollowThirtyTwoOutstandingOnes(t *testing.T) {
	h := newSaturatedHarness()
	require.Equal(t, []int{}, h.sealBlock(SealRequest{}, 3, 464))
	require.Equal(t, []int{468}, h.sealBlock(SealRequest{}, 0, 1))
}

func TestOnlyFullBatchesOfLimitRefundsFollowTwoThousandOutstandingTransfers(t *testing.T) {
	h := newHarness()
	h.isUnpaced = true
	h.sealBlock(SealRequest{}, 2_000, 0)
	require.Equal(t, []int{}, h.sealBlock(SealRequest{}, 499, 500))
	require.Equal(t, Stats{
		QueuedLimitRefunds: 499, QueuedOthers: 500, OutstandingBatches: 4, OutstandingTransfers: 2_000,
		UnpaidLimitRefunds: 2_499, OldestLimitRefundHeight: 1,
	}, h.GetStats())
	require.Equal(t, []int{500}, h.sealBlock(SealRequest{}, 1, 0))
}

// Once the batch of 200 has executed, that of 400 no longer fits in the block of its predecessor.
func TestUnusableSlotsOfALedgerBlockAreSkipped(t *testing.T) {
	h := newHarness()
	for _, count := range []int{200, 300, 400} {
		h.sealBlock(SealRequest{}, 0, count)
	}
	require.Equal(t, 900, h.CountSlotsBeforeNewRefund())
	h.MatchExecuted(h.Outstanding()[0].ID)
	require.Equal(t, 900, h.CountSlotsBeforeNewRefund())
	require.Equal(t, []int{100, 50}, h.sealBlock(SealRequest{}, 0, 150))
}

func TestRoundRobinTakesTheFirstSlotAfterTheLimitRefunds(t *testing.T) {
	h := newHarness()
	payouts := append(h.newPayouts(protocol.LimitRefund, 1, 0, 1, 1), h.newPayouts(protocol.Withdrawal, 2, 0, 2, 1)...)
	payouts[2].Amount = 9
	h.applyBlock(blockInput{payouts: payouts})
	require.Equal(t, payouts, h.Outstanding()[0].Payouts)
}

func TestDueCheckpointGetsItsOwnBatchOnlyIfTheBlockSealsNoOther(t *testing.T) {
	h, request := newHarness(), SealRequest{Checkpoint: protocol.Checkpoint{StateHash: ledger.Hash{1}}, IsCheckpointDue: true}
	require.Equal(t, []int{1}, h.sealBlock(request, 0, 1))
	for _, expected := range [][]int{{0}, {0}, {}} {
		require.Equal(t, expected, h.sealBlock(request, 0, 0))
	}
}

func TestFindAndAllAgreeOnThePositionOfEveryPayout(t *testing.T) {
	h := newSaturatedHarness()
	h.sealBlock(SealRequest{}, 3, 3)
	for position, expected := range slices.Collect(h.All()) {
		aheadCount := 0
		for payout := range h.All() {
			if payout == expected {
				break
			}
			aheadCount++
		}
		location, _ := h.Find(expected.ID)
		require.Equal(t, aheadCount, location.TransfersAhead)
		require.Equal(t, position < 32, location.Batch != nil)
	}
}

func TestReadOutboxNamesTheInvalidField(t *testing.T) {
	for _, test := range []struct {
		expected string
		corrupt  func(batch *Batch, first, second *entry)
	}{
		{"duplicated", func(_ *Batch, first, second *entry) { second.ID = first.ID }},
		{"duplicated", func(_ *Batch, first, second *entry) { second.sequence = first.sequence }},
		{"not a coin", func(_ *Batch, first, _ *entry) { first.Asset = 2 }},
		{"501 payouts", func(batch *Batch, _, _ *entry) { batch.Payouts = make([]Payout, 501) }},
	} {
		h := newSaturatedHarness()
		h.sealBlock(SealRequest{}, 0, 2)
		batch, entries := h.Outstanding()[0], slices.Collect(h.queue.scanEntries)
		batch.Checkpoint.StateHash[0] = 1
		test.corrupt(batch, entries[0], entries[1])
		reader := codec.NewReader(h.AppendTo(nil))
		ReadOutbox(reader, testGenesis)
		require.ErrorContains(t, reader.Finish(), test.expected)
	}
}

func TestReadOutboxRefusesACheckpointOnlyBatchWithPayouts(t *testing.T) {
	h := newSaturatedHarness()
	h.Outstanding()[0].Checkpoint.StateHash[0] = 1
	encoded, checkpoint := h.AppendTo(nil), protocol.AppendCheckpoint(codec.AppendCount(nil, checkpointMarker), h.Outstanding()[0].Checkpoint)
	encoded[bytes.Index(encoded, checkpoint)+len(checkpoint)] = 1
	reader := codec.NewReader(encoded)
	ReadOutbox(reader, testGenesis)
	require.ErrorContains(t, reader.Finish(), "invalid checkpoint")
}

// Few amounts and few first bytes make every part of the sort key decide somewhere.
func TestRefundsAreSortedByAmountAndThenByWholeID(t *testing.T) {
	random, refunds := rand.New(rand.NewPCG(1, 2)), make([]Payout, 5_000)
	for index := range refunds {
		refunds[index] = Payout{Amount: random.Uint64N(3) << 40, ID: protocol.PayoutID{1: byte(random.IntN(9)), 8: byte(index), 9: byte(index >> 8)}}
	}
	expected := slices.SortedFunc(slices.Values(refunds), func(a, b Payout) int {
		return cmp.Or(cmp.Compare(b.Amount, a.Amount), bytes.Compare(a.ID[:], b.ID[:]))
	})
	require.Equal(t, expected, sortRefunds(len(refunds), func(index int) *Payout { return &refunds[index] }))
}

func TestQueuedLimitRefundsCanExceedTheFreeSlots(t *testing.T) {
	h := newHarness()
	h.isUnpaced = true
	for _, count := range append([]int{100, 400}, slices.Repeat([]int{1}, 31)...) {
		h.sealBlock(SealRequest{NextAuthority: nextAuthority}, count, 0)
	}
	h.enqueueRefunds(h.newPayouts(protocol.LimitRefund, 50, 0, 1, 1))
	require.Equal(t, []int{}, h.sealBlock(SealRequest{}, 50, 0))
	h.MatchExecuted(h.Outstanding()[0].ID)
	require.Equal(t, []int{69}, h.sealBlock(SealRequest{}, 0, 0))
}

func TestReadOutboxRefusesAMarkedCheckpointThatIsZero(t *testing.T) {
	h, stateHash := newHarness(), ledger.Hash{7, 7, 7}
	h.sealBlock(SealRequest{Checkpoint: protocol.Checkpoint{StateHash: stateHash}, IsCheckpointDue: true}, 0, 0)
	reader := codec.NewReader(bytes.ReplaceAll(h.AppendTo(nil), stateHash[:], make([]byte, len(stateHash))))
	ReadOutbox(reader, testGenesis)
	require.ErrorContains(t, reader.Finish(), "invalid checkpoint")
}
