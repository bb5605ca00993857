package ledgersim

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// DecodeSnapshotHeight returns the height of a snapshot's block. prefix must extend past that block's header.
func DecodeSnapshotHeight(prefix []byte) (uint64, error) {
	reader := codec.NewReader(prefix)
	reader.ReadUint8() // Every version starts with the block.
	reader.ReadUint()
	header, err := ledger.DecodeHeader(prefix[len(prefix)-reader.Len():])
	return header.Height, err
}
