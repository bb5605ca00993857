package delivery

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	// chainRequestBlocksMax bounds the blocks above the head that one request names.
	chainRequestBlocksMax = 64
	// partialBlocksMax bounds the peers whose incomplete, and so unverified, blocks are kept.
	partialBlocksMax = 3
	// chunkTimeoutFactor is the number of timeouts that may pass between two chunks.
	chunkTimeoutFactor = 8
)

// download is the state of receiving a peer's chain. Each peer has its own, so none can corrupt another's.
type download struct {
	// requestedAtMs is the time of the last chainRequest, if isRequested.
	isRequested   bool
	requestedAtMs uint64
	// partial holds the chunks so far of a block that has no shards. The last one arrived at chunkAtMs.
	partial   []byte
	chunkAtMs uint64
}

// requestChain asks a source with a higher head for the blocks after the own chain. It waits for a timeout
// without progress, unless the own stream is known to have stalled and the previous request is answered.
func (e *Engine) requestChain() {
	state, headHeight := &e.repair, e.store.headHeight
	if headHeight == e.store.heightMax || e.computeSourceHeight() <= headHeight {
		return
	}
	// Chunks prove nothing, so they never prevent a request to another source. They only slow the rate of those, and
	// only if the node asked their sender for the block that it is waiting for.
	timeoutMs := e.view.TimeoutMs
	for _, source := range e.peers {
		if e.isSendingChunks(source) && (source == state.chainSource || source.requestedAtMs >= state.headAtMs) {
			timeoutMs *= 2
		}
	}
	isAnswered := headHeight >= state.chainHeight
	hasTimedOut := e.checkDeadline(state.progressAtMs + timeoutMs)
	if !hasTimedOut && (!isAnswered || len(e.report.Routes) == 0) {
		return
	}
	if !isAnswered {
		e.recordTimeout(state.chainSource)
		state.chainHeight = 0
	}
	sources := e.listSources(func(source *peer) bool {
		return source.signedHeight > headHeight && source.status.oldestHeight <= headHeight+1 && !e.isSendingChunks(source)
	})
	if len(sources) == 0 || !isAnswered {
		e.requestBackfill()
	}
	// A source that has failed gains nothing by announcing each block first.
	if len(sources) == 0 || (!hasTimedOut && state.chainSource != nil && sources[0].failureCount > state.chainSource.failureCount) {
		return
	}
	source := sources[0]
	source.download = download{isRequested: true, requestedAtMs: e.nowMs}
	state.chainSource, state.chainHeight = source, min(source.signedHeight, headHeight+chainRequestBlocksMax)
	state.progressAtMs = e.nowMs
	e.checkDeadline(e.nowMs + timeoutMs)
	e.sendRequest(source, &chainRequest{firstHeight: e.store.finalHeight + 1, lastHeight: state.chainHeight})
}

// isSendingChunks allows for a source that shares its link among all its peers.
func (e *Engine) isSendingChunks(source *peer) bool {
	return len(source.partial) > 0 && e.nowMs < source.chunkAtMs+chunkTimeoutFactor*e.view.TimeoutMs
}

// receiveChunk returns an error for data that no correct peer sends.
func (e *Engine) receiveChunk(from *peer, chunk *blockChunk) error {
	if chunk.offset == 0 {
		from.partial = nil
	}
	if !from.isRequested || !e.isSource(from) || chunk.offset != uint64(len(from.partial)) {
		return nil
	}
	if sizeBytes := len(from.partial) + len(chunk.data); sizeBytes > shard.BlockBytesMax {
		return fmt.Errorf("block has at least %d bytes, the maximum is %d", sizeBytes, shard.BlockBytesMax)
	}
	encoded := append(from.partial, chunk.data...) //nolint:gocritic // from.partial is replaced below.
	if chunk.isLast {
		from.partial = nil
		return e.addPeerUpdate(from, shard.Update{Block: encoded})
	}
	from.partial, from.chunkAtMs = encoded, e.nowMs
	e.evictPartialBlocks()
	return nil
}

// evictPartialBlocks drops the partial blocks that are complete by now and, above the bound, the oldest download.
func (e *Engine) evictPartialBlocks() {
	var oldest *peer
	count := 0
	for _, source := range e.peers {
		if len(source.partial) == 0 {
			continue
		}
		header, _ := DecodeUpdateHeader(shard.Update{Block: source.partial}) // A malformed header has height 0.
		stored := e.store.findEntry(header.Height, header.ComputeHash(e.config.ChainID))
		if header.Height <= e.store.finalHeight || header.Height > e.store.heightMax || (stored != nil && stored.encoded != nil) {
			source.partial = nil
			continue
		}
		count++
		if oldest == nil || source.requestedAtMs < oldest.requestedAtMs {
			oldest = source
		}
	}
	if count > partialBlocksMax {
		oldest.download = download{}
	}
}
