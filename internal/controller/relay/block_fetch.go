package relay

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// downloadBytesPerMsMin extends a source's timeout while blocks are large.
	downloadBytesPerMsMin = 2 << 10
	// applyTimeoutFactor times the host's timeout is how long a fetched block may wait to be applied before
	// it counts as lost.
	applyTimeoutFactor = 8
)

// blockFetch is the state of fetching blocks from peers.
type blockFetch struct {
	download
	// deadlineMs, unless 0, is when to ask another peer for the block after deadlineHeight.
	deadlineMs     uint64
	deadlineHeight uint64
	// fetchedHeight is that of the last block in an Output, which is awaited until applyDeadlineMs.
	fetchedHeight   uint64
	applyDeadlineMs uint64
	// signedHeight is the highest head that a source has proved. While it is above the direct height, the
	// node counts as cut off from cutOffAtMs on.
	signedHeight uint64
	cutOffAtMs   uint64
}

// download is the exchange with one source.
type download struct {
	source        *peer
	isRequestOpen bool
	// branch holds the blocks of a fork until they are more than those that they replace.
	branch []*replay.VerifiedBlock
	// partial holds the chunks so far of the block with partialHash at partialHeight.
	partial       []byte
	partialHash   ledger.Hash
	partialHeight uint64
}

// IsCutOff reports whether peers have been ahead of the node's own ledger connection for a whole timeout.
// A peer that merely delivers one block first therefore gains no influence on the node's ledger calls.
func (r *Relay) IsCutOff() bool { return r.isSourceAhead() && r.host.GetTimeMs() >= r.fetch.cutOffAtMs }

func (r *Relay) isSourceAhead() bool { return r.fetch.signedHeight > r.host.GetDirectHeight() }

// AbandonSource makes the node prefer other peers to its source, which may be dropping its transactions.
func (r *Relay) AbandonSource() {
	if r.fetch.source != nil {
		r.fetch.source.failureCount++
	}
	r.fetch.download = download{}
}

func (r *Relay) updateFetch() {
	fetch, nowMs, headHeight := &r.fetch, r.host.GetTimeMs(), r.host.Chain().Head().Height
	if headHeight < fetch.fetchedHeight && nowMs < fetch.applyDeadlineMs {
		r.scheduleWake(fetch.applyDeadlineMs)
		return
	}
	// A node that only lags has its blocks already, so the direct height counts too.
	ownHeight := max(headHeight, r.host.GetDirectHeight())
	candidate := r.selectPeerAbove(ownHeight)
	switch {
	case candidate == nil:
		fetch.deadlineMs = 0
	case fetch.deadlineMs == 0 || fetch.deadlineHeight != ownHeight:
		fetch.deadlineHeight = ownHeight
		r.extendDeadline()
	case nowMs >= fetch.deadlineMs:
		r.AbandonSource()
		fetch.source = candidate
		r.requestBlock()
	}
	if fetch.source != nil && !fetch.isRequestOpen && r.isSourceAhead() {
		r.requestBlock()
	}
	if candidate != nil {
		r.scheduleWake(fetch.deadlineMs)
	}
}

// selectPeerAbove returns the peer with the fewest failures of those that claim a head above height, or nil.
func (r *Relay) selectPeerAbove(height uint64) (selected *peer) {
	for _, candidate := range r.peers {
		if candidate.claimedHeight > height && !candidate.isBanned && (selected == nil || candidate.failureCount < selected.failureCount) {
			selected = candidate
		}
	}
	return selected
}

func (r *Relay) extendDeadline() {
	r.fetch.deadlineMs = r.host.GetTimeMs() + r.host.GetTimeoutMs()
	if len(r.store.blocks) > 0 {
		expectedBytes := min(max(len(r.store.getHead().encoded), len(r.fetch.partial)), chunkBytesMax)
		r.fetch.deadlineMs += uint64(expectedBytes / downloadBytesPerMsMin)
	}
}

func (r *Relay) requestBlock() {
	fetch, chain := &r.fetch, r.host.Chain()
	request := &blockRequest{headHeight: chain.Head().Height, offset: len(fetch.partial)}
	switch {
	case len(fetch.partial) > 0:
		request.firstHeight = fetch.partialHeight
	case len(fetch.branch) > 0:
		request.firstHeight = fetch.branch[len(fetch.branch)-1].Source().Height + 1
	default:
		request.firstHeight = chain.Final().Height + 1
		for height := request.firstHeight; height <= request.headHeight; height++ {
			checkpoint, _ := chain.GetCheckpoint(height)
			request.knownHashes = append(request.knownHashes, checkpoint.BlockHash)
		}
	}
	fetch.isRequestOpen = true
	fetch.source.claimedHeight = 0
	r.extendDeadline()
	r.sendMessage(fetch.source, request)
}

func (r *Relay) receiveChunk(from *peer, chunk *blockChunk) {
	fetch := &r.fetch
	if from != fetch.source || !fetch.isRequestOpen || chunk.offset != len(fetch.partial) {
		return
	}
	fetch.isRequestOpen = false
	if chunk.offset > 0 && chunk.blockHash != fetch.partialHash {
		fetch.download = download{source: from} // A fork has replaced the block.
		return
	}
	err := r.appendChunk(chunk)
	if err != nil {
		from.isBanned = true
		r.AbandonSource()
	}
}

// appendChunk returns an error for data that no correct peer sends.
func (r *Relay) appendChunk(chunk *blockChunk) error {
	fetch, verifier := &r.fetch, r.host.Chain().Verifier()
	sourceHead, err := verifier.VerifyHeader(chunk.signedHead)
	if err != nil {
		return err
	}
	if !r.isSourceAhead() {
		fetch.cutOffAtMs = r.host.GetTimeMs() + r.host.GetTimeoutMs()
	}
	fetch.signedHeight = max(fetch.signedHeight, sourceHead.Height)
	fetch.partial = append(fetch.partial, chunk.data...)
	if !chunk.isLast {
		header, err := verifier.VerifyHeader(fetch.partial)
		fetch.partialHash = chunk.blockHash
		fetch.partialHeight = header.Height
		return err
	}
	block, err := verifier.VerifyBlock(fetch.partial)
	if err != nil {
		return err
	}
	fetch.partial = nil
	r.extendBranch(block)
	return nil
}

// extendBranch outputs the fetched blocks once they lead from the own chain to a higher head. The producer
// also signed the orphaned blocks, but those never outgrow the branch that replaced them.
func (r *Relay) extendBranch(block *replay.VerifiedBlock) {
	fetch, chain, header := &r.fetch, r.host.Chain(), &block.Source().Header
	chainID := chain.Genesis().ChainID
	applied, _ := chain.GetCheckpoint(header.Height)
	parent, _ := chain.GetCheckpoint(header.Height - 1)
	if len(fetch.branch) > 0 {
		parent.BlockHash = fetch.branch[len(fetch.branch)-1].Source().ComputeHash(chainID)
	}
	switch {
	case applied.BlockHash == header.ComputeHash(chainID):
		fetch.download = download{} // The own ledger connection was faster.
	case header.Parent != parent.BlockHash || header.Height <= chain.Final().Height:
		r.AbandonSource()
	case header.Height <= chain.Head().Height:
		fetch.branch = append(fetch.branch, block)
	default:
		r.output.Blocks = slices.Concat(r.output.Blocks, fetch.branch, []*replay.VerifiedBlock{block})
		r.counters.BlocksFetched += uint64(len(fetch.branch) + 1)
		fetch.branch = nil
		fetch.fetchedHeight = header.Height
		fetch.applyDeadlineMs = r.host.GetTimeMs() + applyTimeoutFactor*r.host.GetTimeoutMs()
	}
}
