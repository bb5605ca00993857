package relay

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/ledger"
)

// This file answers the block requests of peers with protocol version 2, and encodes those of package delivery for them.

const (
	// storedBlocksMax covers the blocks since the last snapshot, so a node can restart while it is cut off.
	storedBlocksMax    = 2048
	storedBytesMax     = 16 << 20
	budgetRetryDelayMs = 50
)

type storedBlock struct {
	ledger.BlockRef
	encoded []byte
}

// blockStore holds the latest consecutive blocks of the host's chain, and always its head.
type blockStore struct {
	blocks    []storedBlock
	sizeBytes int
}

// AddBlock offers the host's new head to the peers.
func (r *Relay) AddBlock(block ledger.BlockRef, encoded []byte) {
	store := &r.store
	// A fork replaces the newest blocks, and a new chain all of them.
	for len(store.blocks) > 0 && store.getHead().Height+1 != block.Height {
		store.releaseBlock(store.getHead())
		store.blocks = store.blocks[:len(store.blocks)-1]
	}
	for len(store.blocks) == storedBlocksMax || (len(store.blocks) > 0 && store.sizeBytes+len(encoded) > storedBytesMax) {
		store.releaseBlock(&store.blocks[0])
		store.blocks = store.blocks[1:]
	}
	store.blocks = append(store.blocks, storedBlock{block, encoded})
	store.sizeBytes += len(encoded)
}

func (s *blockStore) releaseBlock(block *storedBlock) {
	s.sizeBytes -= len(block.encoded)
	block.encoded = nil
}

func (s *blockStore) getHead() *storedBlock { return &s.blocks[len(s.blocks)-1] }

// findChunk returns the answer to request, or nil if there is none yet.
func (s *blockStore) findChunk(request *blockRequest) *blockChunk {
	if len(s.blocks) == 0 || s.getHead().Height <= request.headHeight {
		return nil
	}
	block := s.findMissingBlock(request)
	if block == nil || request.offset >= len(block.encoded) {
		return nil
	}
	end := min(request.offset+chunkBytesMax, len(block.encoded))
	return &blockChunk{
		SignedHead: ledger.CutSignedHeader(s.getHead().encoded),
		BlockHash:  block.Hash, Offset: request.offset, IsLast: end == len(block.encoded), Data: block.encoded[request.offset:end],
	}
}

func (s *blockStore) findMissingBlock(request *blockRequest) *storedBlock {
	for offset := range len(request.knownHashes) + 1 {
		index := request.firstHeight + uint64(offset) - s.blocks[0].Height // A lower height wraps out of range.
		if index >= uint64(len(s.blocks)) {
			continue
		}
		if offset == len(request.knownHashes) || request.knownHashes[offset] != s.blocks[index].Hash {
			return &s.blocks[index]
		}
	}
	return nil
}

// serveBlocks answers the open requests that the store and the budget allow.
func (r *Relay) serveBlocks() {
	for _, requester := range r.peers {
		if requester.request == nil {
			continue
		}
		chunk := r.store.findChunk(requester.request)
		if chunk == nil {
			continue
		}
		isAllowed := r.chargeChunk(requester, len(chunk.Data))
		if !isAllowed {
			r.scheduleWake(r.host.GetTimeMs() + budgetRetryDelayMs)
			continue
		}
		requester.request = nil
		r.sendMessage(requester, chunk)
	}
}

// blockRequest asks for the first block from firstHeight on that is not in knownHashes, from byte offset.
// The peer answers once its head is above headHeight. A request replaces the previous one.
type blockRequest struct {
	headHeight  uint64
	firstHeight uint64
	knownHashes []ledger.Hash
	offset      int
}

// blockChunk answers a blockRequest. Every chunk but the last has chunkBytesMax bytes.
type blockChunk delivery.ChunkV2

// EncodeBlockRequest returns the payload of a Message for request.
func EncodeBlockRequest(request delivery.RequestV2) []byte {
	return (&blockRequest{headHeight: request.Height - 1, firstHeight: request.Height, offset: request.Offset}).appendTo(nil)
}

// IsBlockChunk reports whether payload is for DecodeBlockChunk, and not for Relay.HandleMessage.
func IsBlockChunk(payload []byte) bool { return len(payload) > 0 && payload[0] == kindBlockChunk }

// DecodeBlockChunk checks sizes, not signatures. The result aliases payload.
func DecodeBlockChunk(payload []byte) (chunk delivery.ChunkV2, err error) {
	reader := codec.NewReader(payload[1:])
	chunk.SignedHead = reader.ReadBytes("signed head", ledger.SignedHeaderBytesMax)
	reader.ReadFixed(chunk.BlockHash[:])
	chunk.Offset, chunk.IsLast, chunk.Data = readOffset(reader), reader.ReadBool(), reader.ReadBytes("chunk", chunkBytesMax)
	return chunk, reader.Finish()
}

func (q *blockRequest) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(append(buffer, kindBlockRequest), q.headHeight)
	buffer = codec.AppendUint(buffer, q.firstHeight)
	buffer = codec.AppendCount(buffer, len(q.knownHashes))
	for _, hash := range q.knownHashes {
		buffer = append(buffer, hash[:]...)
	}
	return codec.AppendCount(buffer, q.offset)
}

func readBlockRequest(reader *codec.Reader) *blockRequest {
	request := &blockRequest{headHeight: reader.ReadUint(), firstHeight: reader.ReadUint()}
	request.knownHashes = make([]ledger.Hash, reader.ReadCount("known hashes", ledger.FinalityDepth))
	for index := range request.knownHashes {
		reader.ReadFixed(request.knownHashes[index][:])
	}
	request.offset = readOffset(reader)
	return request
}

func readOffset(reader *codec.Reader) int {
	offset := reader.ReadUint()
	if offset > ledger.BlockBytesMax {
		reader.Failf("offset is %d, the maximum is %d", offset, ledger.BlockBytesMax)
	}
	return int(offset)
}

func (c *blockChunk) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, kindBlockChunk), c.SignedHead)
	buffer = codec.AppendCount(append(buffer, c.BlockHash[:]...), c.Offset)
	return codec.AppendBytes(codec.AppendBool(buffer, c.IsLast), c.Data)
}
