package delivery

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	// MessageBytesMax bounds the payload of a Message: a shard with its manifest and proof.
	MessageBytesMax = shard.DataBytesMax + 4<<10

	chunkBytesMax = 128 << 10
	// statusHeightsMax is the greatest distance from a node's final height to the last height that it accepts.
	statusHeightsMax = ledger.FinalityDepth + openHeightsMax
)

// The first byte of a payload.
const (
	kindStatus byte = iota + 1
	kindShardUpdate
	kindShardRequest
	kindChainRequest
	kindBlockChunk
	kindShardRefusal
)

// HasBlockData reports whether the payload of a Message carries a part of a block.
func HasBlockData(payload []byte) bool {
	return payload[0] == kindShardUpdate || payload[0] == kindBlockChunk
}

// HasRegionalShard reports whether the payload of a Message carries a regional shard.
func HasRegionalShard(payload []byte) bool {
	return len(payload) > 1 && payload[0] == kindShardUpdate && shard.IsRegionalUpdate(payload[1:])
}

type message interface {
	appendTo(buffer []byte) []byte
}

// status says which blocks a node has and accepts. Only signedHead is verifiable. A peer that falsifies the
// rest gains no more than by withholding.
type status struct {
	// signedHead is the start of the node's head block. It is empty until the node has received a block.
	signedHead []byte
	// The node has its chain from oldestHeight on, and accepts data above finalHeight up to heightMax.
	oldestHeight, finalHeight, heightMax uint64
	// completeHashes names the blocks above finalHeight that the node has, on any branch.
	completeHashes []ledger.Hash
	// hopCount is the number of peers between the node and the ledger.
	hopCount uint8
	// generation changes when the node discards its shards, so that they are sent again.
	generation uint8
	// lacksShards is set if the node's ledger endpoint sends large blocks whole.
	lacksShards bool
}

func (s *status) lacksBlock(block *entry) bool {
	return block.Height > s.finalHeight && !slices.Contains(s.completeHashes, block.hash)
}

func (s *status) forwardsShards(height uint64) bool {
	return s.hopCount == 0 && !s.lacksShards && s.finalHeight < height && height <= s.heightMax
}

// shardUpdate is a manifest, with or without a shard.
type shardUpdate struct{ shard.Update }

// shardRequest asks for shards of the manifest with root.
type shardRequest struct {
	height  uint64
	root    ledger.Hash
	indexes indexSet
}

// shardRefusal returns the rest of a request that the node cannot serve, so that the peer need not wait for a timeout.
type shardRefusal shardRequest

// chainRequest asks for those blocks of the receiver's chain, in a range of heights, that the sender's status lacks.
type chainRequest struct{ firstHeight, lastHeight uint64 }

// blockChunk is a part of a block that has no shards. Every chunk but the last has chunkBytesMax bytes.
type blockChunk struct {
	offset uint64
	isLast bool
	data   []byte
}

// indexSet is a bitmap of shard indexes.
type indexSet [shard.CountMax / 8]byte

func (s *indexSet) add(index int)      { s[index/8] |= 1 << (index % 8) }
func (s *indexSet) remove(index int)   { s[index/8] &^= 1 << (index % 8) }
func (s *indexSet) has(index int) bool { return s[index/8]&(1<<(index%8)) != 0 }

// decodeMessage checks sizes, not signatures. The result aliases payload.
func decodeMessage(payload []byte) (decoded message, err error) {
	reader := codec.NewReader(payload)
	switch kind := reader.ReadUint8(); kind {
	case kindStatus:
		decoded = readStatus(reader)
	case kindShardUpdate:
		update, err := shard.DecodeUpdate(payload[1:])
		if err == nil && update.Manifest == nil {
			err = errors.New("decode delivery message: a shard update has no manifest")
		}
		return &shardUpdate{update}, err
	case kindShardRequest:
		decoded = readShardRequest(reader)
	case kindShardRefusal:
		decoded = (*shardRefusal)(readShardRequest(reader))
	case kindChainRequest:
		decoded = &chainRequest{firstHeight: reader.ReadUint(), lastHeight: reader.ReadUint()}
	case kindBlockChunk:
		decoded = readBlockChunk(reader)
	default:
		reader.Failf("kind %d is unknown", kind)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode delivery message: %w", err)
	}
	return decoded, nil
}

func (s *status) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, kindStatus), s.signedHead)
	for _, height := range []uint64{s.oldestHeight, s.finalHeight, s.heightMax} {
		buffer = codec.AppendUint(buffer, height)
	}
	buffer = codec.AppendCount(codec.AppendBool(append(buffer, s.hopCount, s.generation), s.lacksShards), len(s.completeHashes))
	for _, hash := range s.completeHashes {
		buffer = append(buffer, hash[:]...)
	}
	return buffer
}

func readStatus(reader *codec.Reader) *status {
	s := &status{
		signedHead:   reader.ReadBytes("signed head", ledger.SignedHeaderBytesMax),
		oldestHeight: reader.ReadUint(), finalHeight: reader.ReadUint(), heightMax: reader.ReadUint(),
		hopCount: reader.ReadUint8(), generation: reader.ReadUint8(), lacksShards: reader.ReadBool(),
	}
	if s.finalHeight > math.MaxInt64 || s.heightMax-s.finalHeight > statusHeightsMax {
		reader.Failf("status accepts heights above %d up to %d, expected at most %d heights below 2^63", s.finalHeight, s.heightMax, statusHeightsMax)
	}
	s.completeHashes = make([]ledger.Hash, reader.ReadCount("complete hashes", statusHeightsMax*blocksPerHeightMax))
	for index := range s.completeHashes {
		reader.ReadFixed(s.completeHashes[index][:])
	}
	return s
}

func (u *shardUpdate) appendTo(buffer []byte) []byte {
	return u.AppendTo(append(buffer, kindShardUpdate))
}

func (r *shardRequest) appendTo(buffer []byte) []byte {
	return r.appendFields(append(buffer, kindShardRequest))
}

func (r *shardRefusal) appendTo(buffer []byte) []byte {
	return (*shardRequest)(r).appendFields(append(buffer, kindShardRefusal))
}

func (r *shardRequest) appendFields(buffer []byte) []byte {
	return slices.Concat(codec.AppendUint(buffer, r.height), r.root[:], r.indexes[:])
}

func readShardRequest(reader *codec.Reader) *shardRequest {
	request := &shardRequest{height: reader.ReadUint()}
	reader.ReadFixed(request.root[:])
	reader.ReadFixed(request.indexes[:])
	return request
}

func (r *chainRequest) appendTo(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(append(buffer, kindChainRequest), r.firstHeight), r.lastHeight)
}

func (c *blockChunk) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(codec.AppendBool(codec.AppendUint(append(buffer, kindBlockChunk), c.offset), c.isLast), c.data)
}

func readBlockChunk(reader *codec.Reader) *blockChunk {
	chunk := &blockChunk{offset: reader.ReadUint(), isLast: reader.ReadBool(), data: reader.ReadBytes("chunk", chunkBytesMax)}
	if !chunk.isLast && len(chunk.data) != chunkBytesMax {
		reader.Failf("a chunk before the last has %d bytes, expected %d", len(chunk.data), chunkBytesMax)
	}
	return chunk
}
