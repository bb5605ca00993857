package delivery

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// This file downloads whole blocks from peers with protocol version 2, which send no status. A node asks one of them
// at a time, once no other route has supplied a block for an interval. Package relay has the message formats.

const (
	// idleTimeoutsV2 is the number of timeouts without a block before the first request.
	idleTimeoutsV2 = 5
	// A source is replaced after answerTimeoutsV2 without a chunk, which exceeds an interval. It is also replaced after
	// turnTimeoutsV2, so that a slow one cannot keep the node behind.
	answerTimeoutsV2 = 6
	turnTimeoutsV2   = 64
)

// RequestV2 asks the peer To for its block at Height from byte Offset, as soon as it has one. It replaces the previous request.
type RequestV2 struct {
	To     ledger.PublicKey
	Height uint64
	Offset int
}

// ChunkV2 answers a RequestV2.
type ChunkV2 struct {
	// SignedHead is the start of the sender's head block, which proves the ledger's height.
	SignedHead []byte
	BlockHash  ledger.Hash
	Offset     int
	IsLast     bool
	Data       []byte
}

// downloadV2 is the exchange with one source.
type downloadV2 struct {
	source                 *peer
	turnEndMs, answerEndMs uint64
	isRequestOpen          bool
	// replacedHeight, unless 0, is the height to request in place of the head's child, after a fork.
	replacedHeight uint64
	// partial holds the chunks so far of the block with partialHash at height.
	partial     []byte
	partialHash ledger.Hash
	height      uint64
}

// SetConnectedV2 replaces SetConnected when a connection with protocol version 2 has opened.
func (e *Engine) SetConnectedV2(key ledger.PublicKey) {
	e.SetConnected(key, true)
	e.peersByKey[key].isVersion2 = true
}

func (e *Engine) requestBlockV2() {
	state := &e.repair.downloadV2
	isUsable := func(candidate *peer) bool {
		return candidate.isVersion2 && !candidate.isBanned && e.isElected(candidate)
	}
	if !slices.ContainsFunc(e.peers, isUsable) {
		return
	}
	isRoute := func(candidate *peer) bool { return isUsable(candidate) && candidate.signedHeight > e.stream.height }
	isNeeded := slices.ContainsFunc(e.peers, isRoute) || e.checkDeadline(e.repair.headAtMs+idleTimeoutsV2*e.view.TimeoutMs)
	hasExpired := state.source == nil || !isUsable(state.source) || e.checkDeadline(min(state.turnEndMs, state.answerEndMs))
	if (hasExpired || !isNeeded) && state.isRequestOpen {
		e.output.RequestsV2 = append(e.output.RequestsV2, RequestV2{To: state.source.key, Height: math.MaxInt64})
		*state = downloadV2{source: state.source}
	}
	if !isNeeded || state.isRequestOpen || e.store.headHeight == e.store.heightMax {
		return
	}
	if hasExpired {
		nextIndex := slices.Index(e.peers, state.source) + 1
		candidates := slices.Concat(e.peers[nextIndex:], e.peers)
		*state = downloadV2{source: candidates[slices.IndexFunc(candidates, isUsable)], turnEndMs: e.nowMs + turnTimeoutsV2*e.view.TimeoutMs}
	}
	if len(state.partial) == 0 {
		state.height = e.store.headHeight + 1
		if state.replacedHeight > e.store.finalHeight {
			state.height = state.replacedHeight
		}
	}
	state.isRequestOpen, state.answerEndMs = true, e.nowMs+answerTimeoutsV2*e.view.TimeoutMs
	e.checkDeadline(min(state.turnEndMs, state.answerEndMs))
	e.counters.PeerRequests++
	e.output.RequestsV2 = append(e.output.RequestsV2, RequestV2{state.source.key, state.height, len(state.partial)})
}

// HandleChunkV2 processes a peer's answer to a RequestV2.
func (e *Engine) HandleChunkV2(from ledger.PublicKey, chunk ChunkV2) {
	state := &e.repair.downloadV2
	e.counters.PeerBytes += uint64(len(chunk.Data))
	if !state.isRequestOpen || state.source.key != from || chunk.Offset != len(state.partial) {
		return
	}
	state.isRequestOpen = false
	if err := e.receiveChunkV2(chunk); err != nil {
		e.banPeer(state.source)
	}
}

func (e *Engine) receiveChunkV2(chunk ChunkV2) error {
	state := &e.repair.downloadV2
	// The status makes the source a route for ledger calls. It has no heights, so the source gets no other request.
	if err := e.receiveStatus(state.source, &status{signedHead: chunk.SignedHead, oldestHeight: math.MaxUint64}); err != nil {
		return err
	}
	encoded := append(state.partial, chunk.Data...) //nolint:gocritic // state.partial is replaced below.
	state.partial = nil
	if (chunk.Offset > 0 && chunk.BlockHash != state.partialHash) || len(encoded) > shard.BlockBytesMax {
		return nil // A fork has replaced the block, or the source wastes its turn.
	}
	if !chunk.IsLast {
		state.partial, state.partialHash = encoded, chunk.BlockHash
		return nil
	}
	err := e.addUpdate(shard.Update{Block: encoded}, false)
	// A block that the chain has not adopted follows a fork, so its parent is next.
	if state.replacedHeight = 0; e.store.chain[state.height] != chunk.BlockHash {
		if state.replacedHeight = state.height - 1; state.replacedHeight <= e.store.finalHeight {
			state.turnEndMs = 0
		}
	}
	return err
}
