package payout

import (
	"bytes"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// CORE-170: each capture encoded every payout on the goroutine that applies the blocks, and kept the result.
func TestSnapshotEncodesSmallPartsAfterLaterBlocks(t *testing.T) {
	const partBytesMax = 128 * entriesPerPart
	for _, count := range []int{0, 1, 6 * entriesPerPart, 6*entriesPerPart + 1} {
		h := newHarness()
		h.applyBlock(blockInput{payouts: append(h.newPayouts(protocol.LimitRefund, count, 0, count, 5), h.newPayouts(protocol.Withdrawal, count, 0, 9, 7)...)})
		snapshot, hash := h.CaptureSnapshot(), h.ComputeHash()
		h.applyBlock(blockInput{payouts: h.newPayouts(protocol.Withdrawal, 3, 0, 9, 8)})
		var parts [][]byte
		for part := range snapshot.CountParts() {
			parts = append(parts, snapshot.AppendPart(nil, part))
			require.Equal(t, true, len(parts[part]) <= partBytesMax)
		}
		reader := codec.NewReader(bytes.Join(parts, nil))
		require.Equal(t, hash, ReadOutbox(reader, testGenesis).ComputeHash())
		require.NoError(t, reader.Finish())
	}
}
