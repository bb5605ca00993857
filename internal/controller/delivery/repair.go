package delivery

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	// repairPeersMax is the number of peers among which the missing shards of a block are divided.
	repairPeersMax = 8
	// Progress is 1/progressStepCount of the required shards, so sending single shards slowly postpones no repair.
	progressStepCount = 8
	// fetchesPerTimeoutMax bounds the retries of a failing request to the ledger.
	fetchesPerTimeoutMax = 4
)

// repairState is the state of requesting what does not arrive by itself.
type repairState struct {
	// headAtMs is when the head last changed, and progressAtMs when a block that could follow it last progressed.
	headAtMs, progressAtMs uint64
	// nextFetchAtMs delays the retry of a failed fetch.
	nextFetchAtMs uint64
	// chainSource was last asked for its chain, up to chainHeight.
	chainSource *peer
	chainHeight uint64
	backfill    backfillState
}

// shardRepair is the repair state of one coding.
type shardRepair struct {
	// progressShardCount is the number of shards at progressAtMs.
	progressAtMs       uint64
	progressShardCount int
	// requestedAtMs is the time of the last round of requests to peers, and requests holds that round.
	requestedAtMs uint64
	requests      []sentRequest
	// fetch is the open request to the ledger. It has no timeout here, so a slow link is never given the same work twice.
	fetch *Fetch
	// havePeersFailed is set once a round has not completed the block.
	havePeersFailed bool
	// timedOutKeys holds the peers that have not supplied their own shards, or their part of a round, within a timeout.
	timedOutKeys []ledger.PublicKey
}

type sentRequest struct {
	to      *peer
	indexes []int
}

func (e *Engine) recordProgress(of *coding) {
	of.progressAtMs, of.progressShardCount = e.nowMs, of.shardCount
	if of.entry.encoded == nil && of.entry.Height <= e.store.headHeight+1 {
		e.repair.progressAtMs = e.nowMs
	}
}

func (e *Engine) repairBlocks() {
	needed := slices.Concat(e.store.listBetterBranches()...)
	// A node that is far behind its peers repairs all open heights at once, and so saves round trips.
	for height := e.store.headHeight + 2; height <= min(e.store.heightMax, ledger.ComputeFinalHeight(e.computeSourceHeight())); height++ {
		needed = append(needed, e.store.entries[height]...)
	}
	for index, block := range needed {
		if block.encoded != nil || slices.Index(needed, block) < index {
			continue
		}
		e.repairRegionalBlock(block)
		for _, incomplete := range block.codings {
			e.repairShards(incomplete)
			if incomplete.fetch != nil {
				e.output.Fetches = append(e.output.Fetches, incomplete.fetch)
			}
		}
	}
	e.requestChain()
	e.requestTiedBranch()
}

// repairShards requests the shards that the connected owners cannot supply and, after a timeout without
// progress, all that are missing.
func (e *Engine) repairShards(of *coding) {
	isStalled := e.checkDeadline(max(of.progressAtMs, e.repair.headAtMs) + e.view.TimeoutMs)
	unexpected, expected := e.listMissingIndexes(of)
	count := of.manifest.CountRequiredShards() - of.shardCount
	if !isStalled {
		count -= len(expected)
	}
	if count <= 0 {
		return
	}
	indexes := slices.Concat(unexpected, expected)
	if !slices.ContainsFunc(of.requests, func(request sentRequest) bool { return e.mayAsk(request.to) && of.lacksAny(request.indexes) }) {
		of.requests = nil
	}
	if len(of.requests) > 0 && isStalled && e.checkDeadline(of.requestedAtMs+e.view.TimeoutMs) {
		e.expireRequests(of)
	}
	if isStalled {
		e.recordOverdueOwners(of, expected)
		if of.awaitsOnlyTimedOutPeers() && len(slices.DeleteFunc(e.listHolders(of), of.hasTimedOut)) > 0 {
			of.requests = nil
		}
	}
	if len(of.requests) == 0 {
		peerIndexes := indexes
		if of.fetch != nil { // Shards that differ from the ledger's add to them.
			peerIndexes = indexes[len(indexes)-count:]
		}
		e.requestShards(of, peerIndexes[:count])
	}
	needsLedger := of.awaitsOnlyTimedOutPeers() || of.havePeersFailed || e.fallback.isActive
	if needsLedger && of.isOnLedger && of.fetch == nil && e.checkDeadline(e.repair.nextFetchAtMs) {
		e.counters.LedgerRequests++
		block := ledger.BlockRef{Height: of.entry.Height, Hash: of.entry.hash}
		of.fetch = &Fetch{Kind: FetchShards, Request: shard.Request{Block: block, Indexes: indexes[:count]}}
	}
}

// listMissingIndexes divides the missing shards by whether their owner is in a position to send them.
func (e *Engine) listMissingIndexes(of *coding) (unexpected, expected []int) {
	forwarders := make(map[shard.OwnerID]bool, len(e.peers))
	for _, owner := range e.peers {
		// A peer authenticates with its key in the active authority unless it has lost that key. It may not hold its operator's other keys.
		if owner.isElected && !owner.isBanned && owner.status.forwardsShards(of.entry.Height) {
			forwarders[shard.ComputeOwnerID(owner.key)] = true
		}
	}
	for index, stored := range of.shards {
		switch {
		case stored != nil:
		case forwarders[of.manifest.GetOwner(index)] || (len(e.report.Routes) == 0 && slices.Contains(of.ownedIndexes, index)):
			expected = append(expected, index)
		default:
			unexpected = append(unexpected, index)
		}
	}
	return unexpected, expected
}

func (e *Engine) expireRequests(of *coding) {
	for _, request := range of.requests {
		if of.lacksAny(request.indexes) {
			e.recordTimeout(request.to)
			if !of.hasTimedOut(request.to) {
				of.timedOutKeys = append(of.timedOutKeys, request.to.key)
			}
		}
	}
	of.requests, of.havePeersFailed = nil, true
}

// recordOverdueOwners keeps the owners of expectedIndexes from costing a second timeout as holders of the block.
func (e *Engine) recordOverdueOwners(of *coding, expectedIndexes []int) {
	if 2*len(expectedIndexes) >= len(of.shards) { // With so many overdue shards, the node's own link is the likelier cause.
		return
	}
	isOverdue := make(map[shard.OwnerID]bool, len(expectedIndexes))
	for _, index := range expectedIndexes {
		isOverdue[of.manifest.GetOwner(index)] = true
	}
	for _, owner := range e.peers {
		if slices.ContainsFunc(e.view.Sources[owner.key], func(id shard.OwnerID) bool { return isOverdue[id] }) && !of.hasTimedOut(owner) {
			of.timedOutKeys = append(of.timedOutKeys, owner.key)
		}
	}
}

// awaitsOnlyTimedOutPeers is also true without any request.
func (c *coding) awaitsOnlyTimedOutPeers() bool {
	return !slices.ContainsFunc(c.requests, func(request sentRequest) bool { return !c.hasTimedOut(request.to) })
}

func (c *coding) hasTimedOut(holder *peer) bool { return slices.Contains(c.timedOutKeys, holder.key) }

// receiveRefusal lets the ledger serve the block at once. The round ends as usual, so a refusal causes no further request to a peer.
func (e *Engine) receiveRefusal(from *peer, refusal *shardRefusal) {
	refused := e.findCoding(refusal.height, refusal.root)
	if refused != nil && slices.ContainsFunc(refused.requests, func(request sentRequest) bool { return request.to == from }) {
		refused.havePeersFailed = true
		from.failureCount++
	}
}

// listHolders returns the sources that can serve the shards of the block.
func (e *Engine) listHolders(of *coding) []*peer {
	return e.listSources(func(source *peer) bool {
		isInRange := source.status.oldestHeight <= of.entry.Height && of.entry.Height <= source.signedHeight
		return isInRange && !source.status.lacksBlock(of.entry) && !source.status.lacksShards
	})
}

// requestShards divides indexes among the sources that have the block, if there are any.
func (e *Engine) requestShards(of *coding, indexes []int) {
	holders := e.listHolders(of)
	// Among few holders, one that withholds would otherwise get a part of every round.
	if responsive := slices.DeleteFunc(slices.Clone(holders), of.hasTimedOut); len(responsive) > 0 {
		holders = responsive
	}
	holders = holders[:min(len(holders), len(indexes), repairPeersMax)]
	for rank, holder := range holders {
		assigned := indexes[rank*len(indexes)/len(holders) : (rank+1)*len(indexes)/len(holders)]
		request := &shardRequest{height: of.entry.Height, root: of.manifest.Root}
		for _, index := range assigned {
			request.indexes.add(index)
		}
		of.requests, of.requestedAtMs = append(of.requests, sentRequest{holder, assigned}), e.nowMs
		e.sendRequest(holder, request)
		e.checkDeadline(e.nowMs + e.view.TimeoutMs)
	}
}

// HandleFetchedUpdate processes a result of FetchShards. An error means that the endpoint is faulty.
func (e *Engine) HandleFetchedUpdate(update shard.Update) error {
	e.counters.FetchedBytes += countDataBytes(update)
	return e.addUpdate(update, true)
}

// FinishFetch reports that the call for request has returned. If requested shards are still missing, it returns
// true and a new request follows.
func (e *Engine) FinishFetch(request *Fetch) (hasFailed bool) {
	block := e.store.findEntry(request.Block.Height, request.Block.Hash)
	if block == nil || block.encoded != nil {
		return false
	}
	if block.regional.fetch == request {
		block.regional.fetch, hasFailed = nil, true
	}
	for _, fetched := range block.codings {
		if fetched.fetch == request {
			fetched.fetch, hasFailed = nil, fetched.lacksAny(request.Indexes)
		}
	}
	if hasFailed {
		e.repair.nextFetchAtMs = e.nowMs + e.view.TimeoutMs/fetchesPerTimeoutMax
	}
	return hasFailed
}

func (c *coding) lacksAny(indexes []int) bool {
	return slices.ContainsFunc(indexes, func(index int) bool { return c.shards[index] == nil })
}
