package delivery

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// A node's store starts at the snapshot that the node loaded. Backfill extends it downward from the ledger, for a
// peer that has no other route. A snapshot cannot replace that: none is certified while payouts wait for the peer.

const (
	// As many blocks are fetched at once as hold backfillWindowBytes at the size of the oldest stored block.
	backfillWindowBytes = 1 << 20
	backfillFetchesMax  = 32
	// The rate is 0.5 Mbit/s after a burst of 4 MiB, which bounds the load that a faulty peer can put on the ledger.
	backfillBytesPerMs = 64
	backfillBurstMs    = (4 << 20) / backfillBytesPerMs
)

// backfillState is the state of asking for a backfill, and of performing one.
type backfillState struct {
	// requestCount selects the source that is asked at nextRequestAtMs.
	requestCount    int
	nextRequestAtMs uint64
	// source got the last request, when the own head was at headHeight.
	source     *peer
	headHeight uint64
	// fetches holds consecutive heights, in descending order from store.oldestHeight-1.
	fetches   []*backfillFetch
	retryAtMs uint64
	pacer
}

type backfillFetch struct {
	request    Fetch
	isFinished bool
	// isRepeated is set in a passthrough whose peer has had this height before.
	isRepeated bool
	// encoded is not verified yet.
	encoded []byte
}

// requestBackfill asks one of the sources whose stores start too high in each timeout. It keeps one that delivers.
func (e *Engine) requestBackfill() {
	state, firstHeight := &e.repair.backfill, e.store.finalHeight+1
	sources := e.listSources(func(source *peer) bool {
		return source.status.oldestHeight > firstHeight && source.status.hopCount == 0 && !e.isOutdated(source)
	})
	if len(sources) == 0 || len(e.report.Routes) == 0 || !e.checkDeadline(state.nextRequestAtMs) {
		return
	}
	if !slices.Contains(sources, state.source) || !e.isBackfillProgressing() {
		state.source = sources[state.requestCount%len(sources)]
		state.requestCount++
	}
	source := state.source
	state.headHeight, source.isRequested, source.requestedAtMs = e.store.headHeight, true, e.nowMs
	state.nextRequestAtMs = e.nowMs + e.view.TimeoutMs
	e.checkDeadline(state.nextRequestAtMs)
	e.sendRequest(source, &chainRequest{firstHeight: firstHeight, lastHeight: source.status.oldestHeight - 1})
}

// isBackfillProgressing counts chunks, which prove nothing, only for a limited time after the last block.
func (e *Engine) isBackfillProgressing() bool {
	state := &e.repair.backfill
	return e.store.headHeight > state.headHeight ||
		(e.isSendingChunks(state.source) && e.nowMs < e.repair.headAtMs+chunkTimeoutFactor*e.view.TimeoutMs)
}

// canBackfill reports whether the store can retain all blocks that requester lacks.
func (e *Engine) canBackfill(requester *peer) bool {
	return !e.store.hasEvicted && e.store.headHeight <= requester.status.finalHeight+e.config.Profile.CountBlocks(retentionMsMax)
}

// countBackfillBlocks returns how many blocks below the store the sources need, if the store can retain those.
func (e *Engine) countBackfillBlocks() (blockCount uint64) {
	for _, requester := range e.peers {
		firstHeight := requester.status.finalHeight + 1
		requester.needsBackfill = requester.needsBackfill && e.isSource(requester) && firstHeight < e.store.oldestHeight && e.canBackfill(requester)
		if requester.needsBackfill {
			blockCount = max(blockCount, e.store.oldestHeight-firstHeight)
		}
	}
	return blockCount
}

func (e *Engine) backfillStore() {
	state, fetchCount := &e.repair.backfill, int(min(e.countBackfillBlocks(), backfillFetchesMax))
	oldest := e.store.findChainEntry(e.store.oldestHeight)
	if fetchCount == 0 || oldest == nil {
		if len(state.fetches) > 0 { // A cancelled fetch returns no bytes, but the ledger has done its work.
			state.addBytes(backfillWindowBytes, backfillBytesPerMs, e.nowMs)
		}
		state.fetches = nil
		return
	}
	fetchCount = min(fetchCount, max(backfillWindowBytes/len(oldest.encoded), 1))
	for len(state.fetches) < fetchCount && e.checkDeadline(max(state.retryAtMs, state.computeReadyTimeMs(backfillBurstMs))) {
		block := ledger.BlockRef{Height: oldest.Height - 1 - uint64(len(state.fetches))}
		state.fetches = append(state.fetches, &backfillFetch{request: Fetch{Kind: FetchBlock, Request: shard.Request{Block: block}}})
		e.counters.LedgerRequests++
	}
	e.outputOpenFetches(state.fetches)
}

func (e *Engine) outputOpenFetches(fetches []*backfillFetch) {
	for _, fetch := range fetches {
		if !fetch.isFinished {
			e.output.Fetches = append(e.output.Fetches, &fetch.request)
		}
	}
}

// FinishBlockFetch processes the result of FetchBlock. encoded is nil if the call failed.
func (e *Engine) FinishBlockFetch(request *Fetch, encoded []byte) {
	state := &e.repair.backfill
	e.counters.FetchedBytes += uint64(len(encoded))
	if e.finishPassthroughFetch(request, encoded) {
		return
	}
	state.addBytes(uint64(len(encoded)), backfillBytesPerMs, e.nowMs)
	for _, fetch := range state.fetches {
		if &fetch.request == request {
			fetch.isFinished, fetch.encoded = true, encoded
		}
	}
	for len(state.fetches) > 0 && state.fetches[0].isFinished {
		if isStored := e.prependBlock(state.fetches[0].encoded); isStored {
			state.fetches = state.fetches[1:]
		} else {
			state.fetches, state.retryAtMs = nil, e.nowMs+e.view.TimeoutMs/fetchesPerTimeoutMax
		}
	}
}

// prependBlock stores encoded if that is the parent of the oldest stored block.
func (e *Engine) prependBlock(encoded []byte) (isStored bool) {
	verified, err := e.config.Verifier.VerifyBlock(encoded)
	expectedHash := e.store.chain[e.store.oldestHeight-1]
	if err != nil || verified.Source().ComputeHash(e.config.ChainID) != expectedHash {
		return false
	}
	parent := &entry{Header: verified.Source().Header, hash: expectedHash, encoded: encoded, sentBytes: map[ledger.PublicKey]int{}}
	e.store.insertEntry(parent)
	e.store.addBytes(parent, len(encoded))
	e.store.oldestHeight, e.store.chain[parent.Height-1] = parent.Height, parent.Parent
	e.evictFinalBlocks()
	e.announcer.isOutdated = true
	return true
}
