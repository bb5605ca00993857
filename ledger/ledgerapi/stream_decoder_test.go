package ledgerapi

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// encodeBlock returns a block with one incompressible transaction for each of seeds.
func encodeBlock(height, branch uint64, seeds ...byte) []byte {
	block := ledger.Block{Header: ledger.Header{Height: height, Branch: branch}}
	for _, seed := range seeds {
		data := make([]byte, 1<<10)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
		block.Transactions = append(block.Transactions, ledger.IncludedTransaction{Transaction: ledger.Transaction{Operations: []ledger.Operation{{Data: data}}}})
	}
	return block.Sign("stream", ledger.NewPrivateKey(ledger.Seed{1}))
}

func TestStreamDecoderRebuildsBothReplacementsFromTheirOrphans(t *testing.T) {
	orphans := [][]byte{encodeBlock(1, 0, 1, 2, 3), encodeBlock(2, 0, 4, 5)}
	var decoder StreamDecoder
	for _, orphan := range orphans {
		require.Value(decoder.DecodeBlock(CompressBlock(orphan)))
	}
	for _, replacement := range [][]byte{encodeBlock(1, 1, 3, 1), encodeBlock(2, 1, 5, 2, 4)} {
		frame := EncodeDifferenceFrame(replacement, orphans...)
		require.Equal(t, true, bytes.Equal(replacement, require.Value(decoder.DecodeBlock(frame)).Encoded))
		_, err := new(StreamDecoder).DecodeBlock(frame)
		require.ErrorContains(t, err, "not among the stream's last")
	}
	require.Equal(t, 0, len(EncodeDifferenceFrame(encodeBlock(1, 1, 6, 7, 1), orphans...).Payload))
}

func FuzzStreamDecoderBoundsADifference(f *testing.F) {
	orphan := encodeBlock(1, 0, 1, 2)
	f.Add(EncodeDifferenceFrame(encodeBlock(1, 1, 2, 1), orphan).Payload)
	f.Fuzz(func(t *testing.T, payload []byte) {
		var decoder StreamDecoder
		require.Value(decoder.DecodeUpdate(CompressBlock(orphan)))
		if update, _ := decoder.DecodeUpdate(Frame{Kind: FrameDifference, Payload: payload}); len(update.Block) > EncodedBlockBytesMax {
			t.Errorf("block has %d bytes, the maximum is %d", len(update.Block), EncodedBlockBytesMax)
		}
	})
}
