package delivery

import (
	"maps"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// A passthrough replaces a backfill if the store cannot retain the blocks that an elected peer lacks, or the backfill has
// used up its burst. The node fetches them from the ledger in a window that follows the peer's status, and
// drops each one once it is sent.

const (
	// passthroughBytesPerMs exceeds the rate of full blocks, so that a peer catches up. It applies to the first copy of
	// each height for each peer; further copies have the rate of a backfill.
	passthroughBytesPerMs = 2_000
	passthroughBurstMs    = 2_000
	// passthroughLeaseTimeouts is for how many timeouts one request starts fetches.
	passthroughLeaseTimeouts = 2
)

// passthroughLimits is what the passthroughs of all peers share.
type passthroughLimits struct {
	pacer
	// fetchedHeights holds the greatest height that was fetched for each elected key.
	fetchedHeights map[ledger.PublicKey]uint64
	nextPeerIndex  int
}

// passthrough is the state of one peer's window.
type passthrough struct {
	leaseEndMs uint64
	// firstHeight is that of the last request, and nextHeight that of the next fetch.
	firstHeight, nextHeight uint64
	// fetches is in ascending order of height. sentBytes of the first one have been sent.
	fetches   []*backfillFetch
	sentBytes int
	// block is the verified result of the first fetch, or nil.
	block *entry
	// extraFetchCount is the size of the window, less one.
	extraFetchCount int
}

func (e *Engine) renewPassthrough(requester *peer, request *chainRequest) {
	state := &requester.passthrough
	if !requester.needsBackfill {
		*state = passthrough{}
		return
	}
	if request.firstHeight <= state.firstHeight && len(state.fetches) == 0 {
		state.nextHeight = 0 // The peer has not advanced, so a block was lost or was an orphan.
	}
	state.firstHeight, state.leaseEndMs = request.firstHeight, e.nowMs+passthroughLeaseTimeouts*e.view.TimeoutMs
}

// fetchPassthroughBlocks fills the peers' windows in round-robin order.
func (e *Engine) fetchPassthroughBlocks() {
	limits, fetchCount := &e.passthrough, 0
	for _, requester := range e.peers {
		fetchCount += len(requester.passthrough.fetches)
	}
	for skippedCount := 0; skippedCount < len(e.peers) && fetchCount < backfillFetchesMax; limits.nextPeerIndex++ {
		skippedCount++
		if e.startPassthroughFetch(e.peers[limits.nextPeerIndex%len(e.peers)]) {
			skippedCount, fetchCount = 0, fetchCount+1
		}
	}
	for _, requester := range e.peers {
		e.outputOpenFetches(requester.passthrough.fetches)
	}
}

func (e *Engine) startPassthroughFetch(requester *peer) (isStarted bool) {
	state, limits := &requester.passthrough, &e.passthrough
	isBackfillFaster := e.canBackfill(requester) && e.repair.backfill.computeReadyTimeMs(backfillBurstMs) <= e.nowMs
	if e.nowMs >= state.leaseEndMs || !requester.isElected || isBackfillFaster || len(state.fetches) > state.extraFetchCount {
		return false
	}
	height := max(state.nextHeight, requester.status.finalHeight+1)
	fetch := &backfillFetch{
		request:    Fetch{Kind: FetchBlock, Request: shard.Request{Block: ledger.BlockRef{Height: height}}},
		isRepeated: height <= limits.fetchedHeights[requester.key],
	}
	readyTimeMs := limits.computeReadyTimeMs(passthroughBurstMs)
	if fetch.isRepeated {
		readyTimeMs = e.repair.backfill.computeReadyTimeMs(backfillBurstMs)
	}
	if height > min(requester.status.heightMax, e.store.oldestHeight-1) || !e.checkDeadline(readyTimeMs) {
		return false
	}
	maps.DeleteFunc(limits.fetchedHeights, func(key ledger.PublicKey, _ uint64) bool { return e.view.Sources[key] == nil })
	limits.fetchedHeights[requester.key] = max(height, limits.fetchedHeights[requester.key])
	state.fetches, state.nextHeight = append(state.fetches, fetch), height+1
	e.chargePassthrough(fetch, messageBytesMin)
	e.counters.LedgerRequests++
	return true
}

func (e *Engine) chargePassthrough(fetch *backfillFetch, sizeBytes int) {
	if fetch.isRepeated {
		e.repair.backfill.addBytes(uint64(sizeBytes), backfillBytesPerMs, e.nowMs)
	} else {
		e.passthrough.addBytes(uint64(sizeBytes), passthroughBytesPerMs, e.nowMs)
	}
}

// finishPassthroughFetch reports whether request belongs to a passthrough.
func (e *Engine) finishPassthroughFetch(request *Fetch, encoded []byte) bool {
	for _, requester := range e.peers {
		for _, fetch := range requester.passthrough.fetches {
			if &fetch.request == request {
				fetch.isFinished, fetch.encoded, requester.isIdle = true, encoded, false
				e.chargePassthrough(fetch, len(encoded))
				return true
			}
		}
	}
	return false
}

// servePassthrough sends the next chunk of the window. It verifies each block, because the peer bans the sender of a false one.
func (e *Engine) servePassthrough(to *peer) (isSent bool) {
	state := &to.passthrough
	for state.block == nil {
		if len(state.fetches) == 0 || !state.fetches[0].isFinished {
			return false
		}
		encoded := state.fetches[0].encoded
		verified, err := e.config.Verifier.VerifyBlock(encoded)
		if err != nil {
			*state = passthrough{} // The peer's next request starts again.
			return false
		}
		header := verified.Source().Header
		state.block = &entry{Header: header, hash: header.ComputeHash(e.config.ChainID), encoded: encoded, sentBytes: map[ledger.PublicKey]int{}}
		state.extraFetchCount = backfillWindowBytes / len(encoded)
		if !to.status.lacksBlock(state.block) {
			state.dropBlock()
		}
	}
	block, start := state.block, state.sentBytes
	state.sentBytes = min(start+chunkBytesMax, len(block.encoded))
	chunk := &blockChunk{offset: uint64(start), isLast: state.sentBytes == len(block.encoded), data: block.encoded[start:state.sentBytes]}
	e.counters.ServedBytes += uint64(len(chunk.data))
	e.sendData(to, block, len(block.encoded), chunk)
	if chunk.isLast {
		state.dropBlock()
	}
	return true
}

func (p *passthrough) dropBlock() {
	p.fetches[0] = nil
	p.fetches, p.block, p.sentBytes = p.fetches[1:], nil, 0
}
