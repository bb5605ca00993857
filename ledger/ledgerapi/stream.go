package ledgerapi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	// KeepaliveInterval is the longest time that a healthy block stream is silent.
	KeepaliveInterval = time.Second
	// EncodedBlockBytesMax caps an encoded block: its body, header and signature.
	EncodedBlockBytesMax = shard.BlockBytesMax
	// FramesContentType marks a response of GET /v1/blocks/{height} that consists of frames.
	FramesContentType = "application/vnd.kaldera.frames"
	// LeaderChangedTrailer is the HTTP trailer of a block stream that ended because the replica's leader changed.
	LeaderChangedTrailer = "Kaldera-Leader-Changed"
	// LeaderChangedParameter in the query makes such a stream also end with a keepalive, because proxies remove trailers.
	LeaderChangedParameter = "leader_changed"
	// LeaderChangedHeight is the head height of that keepalive.
	LeaderChangedHeight = 1<<64 - 1
	// DifferencesParameter in the query of a stream of FormatShards allows updates with a shard.Difference.
	DifferencesParameter = "differences"
	// WholeDifferencesParameter in the query of a stream with a format allows FrameDifference.
	WholeDifferencesParameter = "whole_differences"
	// RegionalShardsParameter in the query of a signer's stream of FormatShards allows updates with a regional shard.Manifest.
	RegionalShardsParameter = "regional_shards"

	frameHeaderBytes = 1 + 8 + 4
)

// The values of the query parameter "format" of the block routes. Without it, a client receives only FrameBlock.
const (
	// FormatCompressed also allows FrameCompressedBlock.
	FormatCompressed = "compressed"
	// FormatShards also allows FrameShard.
	FormatShards = "shards"
)

// FrameKind says what the payload of a Frame is. A client receives only the kinds that it has asked for.
type FrameKind uint8

// The kinds of a Frame.
const (
	// FrameBlock has an encoded block, or no payload in a keepalive.
	FrameBlock FrameKind = iota + 1
	// FrameCompressedBlock has an encoded block compressed with Zstandard.
	FrameCompressedBlock
	// FrameShard has an encoded shard.Update.
	FrameShard
	// FrameDifference has a fork's replacement as its difference from orphans that the stream has carried whole. See StreamDecoder.
	FrameDifference
)

// Frame is the unit of a block stream.
type Frame struct {
	Kind FrameKind
	// HeadHeight is the height of the ledger's head when the frame was sent.
	HeadHeight uint64
	Payload    []byte
}

// CompressBlock returns the smaller of the two frames that can carry an encoded block.
func CompressBlock(encoded []byte) Frame {
	if compressed := compression.Compress(encoded); len(compressed) < len(encoded) {
		return Frame{Kind: FrameCompressedBlock, Payload: compressed}
	}
	return Frame{Kind: FrameBlock, Payload: encoded}
}

// Encode writes the kind (1 byte), the head height (8 bytes), the payload's length (4 bytes), both big-endian,
// and the payload.
func (f Frame) Encode(output io.Writer) error {
	header := binary.BigEndian.AppendUint64([]byte{byte(f.Kind)}, f.HeadHeight)
	if _, err := output.Write(binary.BigEndian.AppendUint32(header, uint32(len(f.Payload)))); err != nil {
		return err
	}
	_, err := output.Write(f.Payload)
	return err
}

// DecodeFrame reads the result of Frame.Encode. It returns io.EOF only if input ends before a frame.
func DecodeFrame(input io.Reader) (Frame, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return Frame{}, err
	}
	kind, size := FrameKind(header[0]), binary.BigEndian.Uint32(header[9:])
	switch {
	case kind < FrameBlock || kind > FrameDifference:
		return Frame{}, fmt.Errorf("frame kind %d is not supported, expected %d to %d", kind, FrameBlock, FrameDifference)
	case size > shard.UpdateBytesMax:
		return Frame{}, fmt.Errorf("frame has %d bytes, the maximum is %d", size, shard.UpdateBytesMax)
	}
	frame := Frame{Kind: kind, HeadHeight: binary.BigEndian.Uint64(header[1:]), Payload: make([]byte, size)}
	_, err := io.ReadFull(input, frame.Payload)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return frame, err
}

// DecodeUpdate returns the block or the shard that f carries. A keepalive yields an empty Block.
func (f Frame) DecodeUpdate() (update shard.Update, err error) {
	switch f.Kind {
	case FrameShard:
		return shard.DecodeUpdate(f.Payload)
	case FrameDifference:
		err = errors.New("frame has a difference, which only a StreamDecoder accepts")
	case FrameCompressedBlock:
		update.Block, err = compression.Decompress(f.Payload, EncodedBlockBytesMax)
	default:
		update.Block = f.Payload
	}
	return update, err
}

// WriteFrame writes update as a Frame of kind FrameBlock.
func WriteFrame(output io.Writer, update ledger.BlockUpdate) error {
	return Frame{Kind: FrameBlock, HeadHeight: update.HeadHeight, Payload: update.Encoded}.Encode(output)
}

// DecodeBlock is DecodeUpdate for a client that has asked for no shards.
func (f Frame) DecodeBlock() (ledger.BlockUpdate, error) {
	if f.Kind == FrameShard {
		return ledger.BlockUpdate{}, errors.New("frame has a shard, expected a whole block")
	}
	update, err := f.DecodeUpdate()
	return ledger.BlockUpdate{HeadHeight: f.HeadHeight, Encoded: update.Block}, err
}
