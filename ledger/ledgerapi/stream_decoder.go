package ledgerapi

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// decoderBlocksMax covers a fork's orphans, its replacements, and the replacements of the previous fork that followed its head.
const decoderBlocksMax = 3 * ledger.FinalityDepth

// EncodeDifferenceFrame returns a FrameDifference that rebuilds the encoded block from the encoded orphans. The frame has no payload if that
// saves less than half of the block. The frame names each orphan by its hash under the empty chain id, which every reader knows.
func EncodeDifferenceFrame(encoded []byte, orphans ...[]byte) Frame {
	difference, err := shard.ComputeDifference("", encoded, orphans...)
	if err != nil || difference.CountBytes() > min(len(encoded)/2, shard.DataBytesMax) {
		return Frame{}
	}
	return Frame{Kind: FrameDifference, Payload: difference.Encode(len(encoded))}
}

// StreamDecoder decodes the frames of one stream, in order. It keeps the last whole blocks, from which it rebuilds a
// FrameDifference, so the caller must not modify them. The zero value is ready for use.
type StreamDecoder struct{ recentBlocks [][]byte }

// DecodeUpdate is Frame.DecodeUpdate that also accepts a FrameDifference.
func (d *StreamDecoder) DecodeUpdate(frame Frame) (update shard.Update, err error) {
	if frame.Kind == FrameDifference {
		update.Block, err = d.rebuildBlock(frame.Payload)
	} else {
		update, err = frame.DecodeUpdate()
	}
	if err == nil && len(update.Block) > 0 {
		d.recentBlocks = slices.Delete(d.recentBlocks, 0, max(0, len(d.recentBlocks)+1-decoderBlocksMax))
		d.recentBlocks = append(d.recentBlocks, update.Block)
	}
	return update, err
}

// DecodeBlock is Frame.DecodeBlock that also accepts a FrameDifference.
func (d *StreamDecoder) DecodeBlock(frame Frame) (ledger.BlockUpdate, error) {
	if frame.Kind == FrameShard {
		return frame.DecodeBlock()
	}
	update, err := d.DecodeUpdate(frame)
	return ledger.BlockUpdate{HeadHeight: frame.HeadHeight, Encoded: update.Block}, err
}

func (d *StreamDecoder) rebuildBlock(payload []byte) ([]byte, error) {
	difference, blockBytes, err := shard.DecodeDifference(payload)
	if err != nil {
		return nil, fmt.Errorf("decode a difference: %w", err)
	}
	var bases [][]byte
	for _, base := range difference.Bases {
		index := slices.IndexFunc(d.recentBlocks, func(encoded []byte) bool {
			header, err := ledger.DecodeHeader(encoded)
			return err == nil && header.ComputeHash("") == base.Hash
		})
		if index < 0 {
			return nil, fmt.Errorf("a difference refers to a block at height %d that is not among the stream's last %d", base.Height, decoderBlocksMax)
		}
		bases = append(bases, d.recentBlocks[index])
	}
	return difference.RebuildBlock(blockBytes, bases...)
}
