package shard

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/maphash"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Difference describes a block by the orphans that a fork has replaced, whose transactions it mostly repeats. It has no
// signature, because the rebuilt block has one. It is immutable.
type Difference struct {
	// Bases names the orphans. Offsets refer to the concatenation of their encodings.
	Bases []ledger.BlockRef
	// instructions holds, for each part of the block, literal bytes and then the offset and the length of a copy.
	instructions []byte
}

// ComputeDifference returns the Difference of an encoded block from at most ledger.FinalityDepth encoded orphans.
func ComputeDifference(chainID ledger.ChainID, encoded []byte, orphans ...[]byte) (*Difference, error) {
	_, boundaries, err := findTransactions(encoded)
	if err != nil {
		return nil, err
	}
	// offsets holds the position in source of a transaction with each hash. A collision only makes a transaction a literal.
	difference, source, baseOffset := new(Difference), slices.Concat(orphans...), 0
	offsets, seed := make(map[uint64]int, len(orphans)*len(boundaries)), maphash.MakeSeed()
	for _, orphan := range orphans {
		header, boundaries, err := findTransactions(orphan)
		if err != nil {
			return nil, err
		}
		for index, start := range boundaries[:len(boundaries)-1] {
			offsets[maphash.Bytes(seed, orphan[start:boundaries[index+1]])] = baseOffset + start
		}
		difference.Bases = append(difference.Bases, ledger.BlockRef{Height: header.Height, Hash: header.ComputeHash(chainID)})
		baseOffset += len(orphan)
	}
	// The open part has the literal encoded[literalStart:copyStart], and then copyLength bytes from copyOffset.
	var literalStart, copyStart, copyOffset, copyLength int
	closePart := func() {
		buffer := codec.AppendBytes(difference.instructions, encoded[literalStart:copyStart])
		difference.instructions = codec.AppendCount(codec.AppendCount(buffer, copyOffset), copyLength)
		literalStart = copyStart + copyLength
	}
	for index, start := range boundaries[:len(boundaries)-1] {
		transaction := encoded[start:boundaries[index+1]]
		offset, found := offsets[maphash.Bytes(seed, transaction)]
		if !found || !bytes.HasPrefix(source[offset:], transaction) {
			continue
		}
		if start != copyStart+copyLength || offset != copyOffset+copyLength {
			closePart()
			copyStart, copyOffset, copyLength = start, offset, 0
		}
		copyLength += len(transaction)
	}
	closePart()
	copyStart, copyOffset, copyLength = len(encoded), 0, 0
	closePart()
	return difference, nil
}

// findTransactions returns the offset of each transaction in an encoded block, and then the block's size.
func findTransactions(encoded []byte) (header ledger.Header, boundaries []int, err error) {
	block, err := ledger.DecodeBlock(encoded)
	if err != nil {
		return header, nil, err
	}
	var transaction []byte
	var end int
	boundaries = make([]int, 0, len(block.Transactions)+1)
	for index := range block.Transactions {
		// Only the header, a length prefix, or the signers of the previous transaction, lie in between.
		transaction = block.Transactions[index].AppendTo(transaction[:0])
		start := end + bytes.Index(encoded[end:], transaction)
		end = start + len(transaction)
		if block.Version() != ledger.Version1 { // As a part of the previous transaction, the prefix would make that differ in each new order.
			var prefix [binary.MaxVarintLen64]byte
			start -= len(codec.AppendCount(prefix[:0], len(transaction)))
		}
		boundaries = append(boundaries, start)
	}
	return block.Header, append(boundaries, len(encoded)), nil
}

// CountBytes returns about the size of d's encoding.
func (d *Difference) CountBytes() int { return len(d.instructions) }

// RebuildBlock returns an encoded block of at most blockBytes from the encodings of Bases. The caller verifies it.
func (d *Difference) RebuildBlock(blockBytes int, bases ...[]byte) ([]byte, error) {
	source, encoded, reader := slices.Concat(bases...), make([]byte, 0, blockBytes), codec.NewReader(d.instructions)
	for reader.Len() > 0 && reader.Err() == nil {
		encoded = append(encoded, reader.ReadBytes("literal", blockBytes-len(encoded))...)
		offset := readInRange(reader, "copy offset", 0, uint64(len(source)))
		length := readInRange(reader, "copy length", 0, uint64(min(len(source)-offset, blockBytes-len(encoded))))
		if reader.Err() == nil {
			encoded = append(encoded, source[offset:offset+length]...)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("rebuild a block of %d bytes from its difference: %w", blockBytes, err)
	}
	return encoded, nil
}

// Encode returns d with the size of the block that it rebuilds, for a block without a Manifest.
func (d *Difference) Encode(blockBytes int) []byte {
	return d.appendTo(codec.AppendCount(nil, blockBytes))
}

// DecodeDifference reads the result of Encode.
func DecodeDifference(encoded []byte) (_ *Difference, blockBytes int, _ error) {
	reader := codec.NewReader(encoded)
	blockBytes = readInRange(reader, "block bytes", 1, BlockBytesMax)
	difference := readDifference(reader)
	return difference, blockBytes, reader.Finish()
}

func (d *Difference) appendTo(buffer []byte) []byte {
	buffer = codec.AppendCount(buffer, len(d.Bases))
	for _, base := range d.Bases {
		buffer = append(codec.AppendUint(buffer, base.Height), base.Hash[:]...)
	}
	return codec.AppendBytes(buffer, d.instructions)
}

func readDifference(reader *codec.Reader) *Difference {
	d := &Difference{Bases: make([]ledger.BlockRef, reader.ReadCount("bases", ledger.FinalityDepth))}
	for index := range d.Bases {
		d.Bases[index].Height = reader.ReadUint()
		reader.ReadFixed(d.Bases[index].Hash[:])
	}
	d.instructions = reader.ReadBytes("instructions", DataBytesMax)
	return d
}
