package ledgerapi

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// KeepaliveInterval is the longest time that a healthy block stream is silent.
	KeepaliveInterval = time.Second
	// EncodedBlockBytesMax caps an encoded block: its body, header and signature.
	EncodedBlockBytesMax = ledger.BlockBytesMax + 256

	frameFormatVersion = 1
	frameHeaderBytes   = 1 + 8 + 4
)

// WriteFrame writes one frame of a block stream: a version byte, the head height (8 bytes), the
// block's length (4 bytes), both big-endian, and the block. A frame with no block is a keepalive.
func WriteFrame(output io.Writer, update ledger.BlockUpdate) error {
	header := binary.BigEndian.AppendUint64([]byte{frameFormatVersion}, update.HeadHeight)
	if _, err := output.Write(binary.BigEndian.AppendUint32(header, uint32(len(update.Encoded)))); err != nil {
		return err
	}
	_, err := output.Write(update.Encoded)
	return err
}

// ReadFrame reads the result of WriteFrame.
func ReadFrame(input io.Reader) (ledger.BlockUpdate, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(input, header[:]); err != nil {
		return ledger.BlockUpdate{}, err
	}
	if header[0] != frameFormatVersion {
		return ledger.BlockUpdate{}, fmt.Errorf("frame format version %d is not supported, expected %d",
			header[0], frameFormatVersion)
	}
	size := binary.BigEndian.Uint32(header[9:])
	if size > EncodedBlockBytesMax {
		return ledger.BlockUpdate{}, fmt.Errorf("frame has %d bytes, the maximum is %d", size, EncodedBlockBytesMax)
	}
	update := ledger.BlockUpdate{HeadHeight: binary.BigEndian.Uint64(header[1:]), Encoded: make([]byte, size)}
	_, err := io.ReadFull(input, update.Encoded)
	return update, err
}
