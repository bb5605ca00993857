package relay

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	storedBlocksMax    = 256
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
		store.removeBlock(len(store.blocks) - 1)
	}
	for len(store.blocks) == storedBlocksMax || (len(store.blocks) > 0 && store.sizeBytes+len(encoded) > storedBytesMax) {
		store.removeBlock(0)
	}
	store.blocks = append(store.blocks, storedBlock{block, encoded})
	store.sizeBytes += len(encoded)
}

func (s *blockStore) removeBlock(index int) {
	s.sizeBytes -= len(s.blocks[index].encoded)
	s.blocks = slices.Delete(s.blocks, index, index+1)
}

func (s *blockStore) getHead() *storedBlock { return &s.blocks[len(s.blocks)-1] }

// findChunk returns the answer to request, or nil if there is none yet.
func (s *blockStore) findChunk(request *blockRequest) *blockChunk {
	if len(s.blocks) == 0 || s.getHead().Height <= request.headHeight {
		return nil
	}
	index := slices.IndexFunc(s.blocks, func(block storedBlock) bool { return request.isMissing(block.BlockRef) })
	if index < 0 || request.offset >= len(s.blocks[index].encoded) {
		return nil
	}
	block, head := s.blocks[index], s.getHead().encoded
	end := min(request.offset+chunkBytesMax, len(block.encoded))
	return &blockChunk{
		signedHead: head[:min(len(head), signedHeaderBytesMax)],
		blockHash:  block.Hash, offset: request.offset, isLast: end == len(block.encoded), data: block.encoded[request.offset:end],
	}
}

func (q *blockRequest) isMissing(block ledger.BlockRef) bool {
	index := block.Height - q.firstHeight // A lower height wraps out of range.
	knownCount := uint64(len(q.knownHashes))
	return index == knownCount || (index < knownCount && q.knownHashes[index] != block.Hash)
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
		isAllowed := r.chargeBudget(requester, messageCostBytes+len(chunk.data))
		if !isAllowed {
			r.scheduleWake(r.host.GetTimeMs() + budgetRetryDelayMs)
			continue
		}
		requester.request = nil
		r.sendMessage(requester, chunk)
	}
}
