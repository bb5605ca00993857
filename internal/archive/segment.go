package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	segmentFormatVersion = 1
	// A segment ends with the block that reaches segmentBytesTarget, or segmentBlocksMax. That bounds the cost of reading one block.
	segmentBytesTarget = 8 << 20
	segmentBlocksMax   = 4096
	segmentBytesMax    = 2*segmentBytesTarget + ledgerapi.EncodedBlockBytesMax
)

// Segment is a run of linked blocks. Nothing in it is authenticated yet.
type Segment struct {
	series      Series
	FirstHeight uint64
	// Blocks holds the inputs of ledger.DecodeBlock, and is not empty.
	Blocks [][]byte
}

// OpenBlocks returns the series of segments of store.
func OpenBlocks(store Store) Series { return Series{Store: store, Directory: "blocks"} }

// GetLastHeight returns the height of the last block.
func (s *Segment) GetLastHeight() uint64 { return s.FirstHeight + uint64(len(s.Blocks)) - 1 }

// GetBlock returns nil if the block at height is outside s.
func (s *Segment) GetBlock(height uint64) []byte {
	if height < s.FirstHeight || height > s.GetLastHeight() {
		return nil
	}
	return s.Blocks[height-s.FirstHeight]
}

// NewFileError blames err on the file of s. It returns nil if err is nil.
func (s *Segment) NewFileError(err error) error { return s.series.NewFileError(s.FirstHeight, err) }

// VerifyBlock returns the block at height if it starts with signedHeader, which the caller trusts, and has that header's body.
func (s *Segment) VerifyBlock(height uint64, signedHeader []byte) ([]byte, error) {
	encoded := s.GetBlock(height)
	if len(signedHeader) == 0 || !bytes.Equal(ledger.TrimSignedHeader(encoded), signedHeader) {
		return nil, s.NewFileError(fmt.Errorf("its block %d is not the ledger's", height))
	}
	if _, err := ledger.DecodeBlock(encoded); err != nil {
		return nil, s.NewFileError(err)
	}
	return encoded, nil
}

// EncodeSegment returns the content of a segment's file before its compression.
func EncodeSegment(blocks [][]byte) []byte {
	encoded := codec.AppendCount([]byte{segmentFormatVersion}, len(blocks))
	for _, block := range blocks {
		encoded = codec.AppendBytes(encoded, block)
	}
	return encoded
}

// decodeSegment checks that the blocks start at firstHeight and that each is the parent of the next.
func decodeSegment(encoded []byte, chainID ledger.ChainID, firstHeight uint64) ([][]byte, error) {
	reader := codec.NewReader(encoded)
	reader.ReadVersion("segment", segmentFormatVersion)
	blocks := make([][]byte, reader.ReadCount("blocks", segmentBlocksMax))
	for index := range blocks {
		blocks[index] = reader.ReadBytes("block", ledgerapi.EncodedBlockBytesMax)
	}
	if err := reader.Finish(); err != nil {
		return nil, err
	}
	if len(blocks) == 0 {
		return nil, errors.New("the segment has no block")
	}
	var parent ledger.Hash
	for index, block := range blocks {
		header, err := ledger.DecodeHeader(block)
		switch expected := firstHeight + uint64(index); {
		case err != nil:
			return nil, err
		case header.Height != expected:
			return nil, fmt.Errorf("a block has height %d, expected %d", header.Height, expected)
		case index > 0 && header.Parent != parent:
			return nil, fmt.Errorf("block %d is not a child of the block before it on chain %q", header.Height, chainID)
		}
		parent = header.ComputeHash(chainID)
	}
	return blocks, nil
}

// LoadSegment returns the segment that starts at firstHeight, without reading the index.
func LoadSegment(ctx context.Context, store Store, chainID ledger.ChainID, firstHeight uint64) (*Segment, error) {
	segment := &Segment{series: OpenBlocks(store), FirstHeight: firstHeight}
	encoded, err := segment.series.LoadFile(ctx, firstHeight, segmentBytesMax)
	if err != nil {
		return nil, err
	}
	if segment.Blocks, err = decodeSegment(encoded, chainID, firstHeight); err != nil {
		return nil, segment.NewFileError(err)
	}
	return segment, nil
}

// FindSegment returns the segment that holds the block at height.
func FindSegment(ctx context.Context, store Store, chainID ledger.ChainID, height uint64) (*Segment, error) {
	series := OpenBlocks(store)
	entries, err := series.LoadPage(ctx, height/PageHeights)
	if err != nil {
		return nil, err
	}
	index := sort.Search(len(entries), func(index int) bool { return entries[index].LastHeight >= height })
	if index == len(entries) || entries[index].Height > height {
		return nil, NewFileError(store, series.GetPageName(height/PageHeights), fmt.Errorf("it lists no segment with block %d", height))
	}
	segment, err := LoadSegment(ctx, store, chainID, entries[index].Height)
	if err == nil && segment.GetLastHeight() != entries[index].LastHeight {
		return nil, segment.NewFileError(fmt.Errorf("it ends at block %d, but the index says %d", segment.GetLastHeight(), entries[index].LastHeight))
	}
	return segment, err
}

// FindLedgerSegment is FindSegment for a segment whose headers up to heightMax are the ledger's, because the last one is. A signature
// alone would exclude neither an orphan nor an abandoned branch. The caller verifies the bodies.
func FindLedgerSegment(
	ctx context.Context, store Store, chainID ledger.ChainID, height, heightMax uint64, getHeads func(context.Context, uint64) (ledgerapi.SignedHeads, error),
) (*Segment, error) {
	segment, err := FindSegment(ctx, store, chainID, height)
	if err != nil {
		return nil, err
	}
	lastHeight := min(heightMax, segment.GetLastHeight())
	heads, err := getHeads(ctx, lastHeight)
	if err != nil {
		return nil, err
	}
	if len(heads.Headers) == 0 {
		return nil, fmt.Errorf("the ledger returned no header of block %d", lastHeight)
	}
	_, err = segment.VerifyBlock(lastHeight, ledger.TrimSignedHeader(heads.Headers[len(heads.Headers)-1]))
	return segment, err
}

// checkParent returns an error unless s continues previous. Either may be the false one, so it names both.
func (s *Segment) checkParent(previous *Segment, chainID ledger.ChainID) error {
	parent, _ := ledger.DecodeHeader(previous.GetBlock(previous.GetLastHeight())) // decodeSegment has decoded both.
	if first, _ := ledger.DecodeHeader(s.Blocks[0]); first.Parent != parent.ComputeHash(chainID) {
		return s.NewFileError(fmt.Errorf("it does not continue file %s", s.series.GetFileName(previous.FirstHeight)))
	}
	return nil
}

// ReadBlocks calls handle, which must verify them, with the blocks from firstHeight to lastHeight. An error of handle is blamed on
// the block's file.
func ReadBlocks(ctx context.Context, store Store, chainID ledger.ChainID, firstHeight, lastHeight uint64, handle func(encoded []byte) error) error {
	var previous *Segment
	for height := firstHeight; height <= lastHeight; {
		segment, err := FindSegment(ctx, store, chainID, height)
		if err == nil && previous != nil {
			err = segment.checkParent(previous, chainID)
		}
		if previous = segment; err != nil {
			return err
		}
		for ; height <= min(lastHeight, segment.GetLastHeight()); height++ {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := handle(segment.GetBlock(height)); err != nil {
				return segment.NewFileError(err)
			}
		}
	}
	return nil
}
