package delivery

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	// Data is accepted for as many heights above the head as hold openBytesTarget in blocks of the head's size.
	// A node that catches up receives that many in each round trip.
	openBytesTarget = 16 << 20
	openHeightsMin  = 4
	openHeightsMax  = 16
	// blocksPerHeightMax and codingsPerBlockMax exceed what a correct producer signs.
	blocksPerHeightMax = 8
	codingsPerBlockMax = 3
	// While the consumer has this many blocks or bytes to take, no further height is opened.
	readyBlocksMax = 256
	readyBytesMax  = 32 << 20
	// Final blocks are retained for peers. The duration covers the blocks since the last snapshot, so that a node
	// can restart while it has no ledger connection.
	retentionMsMax   = 2048 * ledger.DefaultIntervalMs
	retainedBytesMax = 96 << 20
)

// Block is a verified block and how it arrived.
type Block struct {
	*replay.VerifiedBlock
	// Manifest is set if the block has just been assembled from shards.
	Manifest *shard.Manifest
	// FirstDataAtMs and CompletedAtMs are when its first and its last required part arrived.
	FirstDataAtMs, CompletedAtMs uint64
}

// entry is what a node has of one block whose header the producer signed.
type entry struct {
	ledger.Header
	hash ledger.Hash
	// encoded is nil until the block is complete. decoded, unless nil, saves TakeBlock from decoding it again.
	encoded []byte
	decoded *Block
	// codings has one element unless the ledger's replicas compress differently.
	codings       []*coding
	regional      regionalState
	firstDataAtMs uint64
	sizeBytes     int
	// sentBytes bounds what each peer can download of this block, across requests and connections.
	sentBytes map[ledger.PublicKey]int
	// nextTieRequestAtMs paces requestTiedBranch while this block is the head.
	nextTieRequestAtMs uint64
}

// coding holds the verified shards of one manifest.
type coding struct {
	entry    *entry
	manifest *shard.Manifest
	// shards is indexed by shard index. shardCount elements are not nil.
	shards       []*shard.Shard
	shardCount   int
	ownedIndexes []int
	// isOnLedger is set once the own ledger endpoint has sent manifest, so that it can serve the shards.
	isOnLedger bool
	// hasOtherCompressor is set once the shards could not be recomputed from the complete block.
	hasOtherCompressor bool
	// sentIndexes holds the shards that were sent on each connection, by its connectionID.
	sentIndexes map[uint64]indexSet
	shardRepair
}

// store holds the recent blocks of all branches, and selects the chain among them.
type store struct {
	// entries holds the heights from oldestHeight to heightMax.
	entries                 map[uint64][]*entry
	oldestHeight, heightMax uint64
	sizeBytes               int
	// chain holds the hashes of the selected chain from oldestHeight-1 to headHeight.
	chain                   map[uint64]ledger.Hash
	finalHeight, headHeight uint64
	manifestHeight          uint64
	// takenHeight is the last block of the chain that the consumer has taken.
	takenHeight uint64
	// hasEvicted is set once the store has reached a retention bound.
	hasEvicted bool
}

func newStore(final ledger.BlockRef) store {
	return store{
		entries: map[uint64][]*entry{}, oldestHeight: final.Height + 1, heightMax: final.Height + openHeightsMin,
		chain: map[uint64]ledger.Hash{final.Height: final.Hash}, finalHeight: final.Height, headHeight: final.Height, takenHeight: final.Height,
	}
}

func (s *store) findEntry(height uint64, hash ledger.Hash) *entry {
	for _, candidate := range s.entries[height] {
		if candidate.hash == hash {
			return candidate
		}
	}
	return nil
}

func (s *store) findChainEntry(height uint64) *entry { return s.findEntry(height, s.chain[height]) }

func (s *store) addBytes(to *entry, sizeBytes int) {
	to.sizeBytes += sizeBytes
	s.sizeBytes += sizeBytes
}

// supersedes orders heads by epoch, then by height, and then by the lower branch number.
func (b *entry) supersedes(head *entry) bool {
	return cmp.Or(cmp.Compare(b.GetEpoch(), head.GetEpoch()), cmp.Compare(b.Height, head.Height), cmp.Compare(head.Branch, b.Branch)) > 0
}

// listBetterBranches returns the shortest known branches that would replace or extend the head once they are
// complete. Each starts at a child of the chain that is not final.
func (s *store) listBetterBranches() (branches [][]*entry) {
	head := s.findChainEntry(s.headHeight)
	for _, last := range slices.Concat(s.entries[s.headHeight+1], s.entries[s.headHeight]) {
		if head != nil && !last.supersedes(head) {
			continue
		}
		var branch []*entry
		for first := last; first != nil && first.Height > s.finalHeight; first = s.findEntry(first.Height-1, first.Parent) {
			branch = slices.Insert(branch, 0, first)
			if first.Parent == s.chain[first.Height-1] {
				branches = append(branches, branch)
				break
			}
		}
	}
	return branches
}

func isBranchComplete(branch []*entry) bool {
	return !slices.ContainsFunc(branch, func(member *entry) bool { return member.encoded == nil })
}

// extendChain adopts complete branches until none is better than the chain.
func (e *Engine) extendChain() {
	for {
		branches := e.store.listBetterBranches()
		index := slices.IndexFunc(branches, isBranchComplete)
		if index < 0 {
			break
		}
		for _, adopted := range branches[index] {
			e.store.setHead(adopted)
		}
		e.repair.progressAtMs, e.repair.headAtMs = e.nowMs, e.nowMs
	}
	e.evictFinalBlocks()
	e.evictPartialBlocks()
	e.openHeights()
}

func (s *store) setHead(head *entry) {
	s.takenHeight = min(s.takenHeight, head.Height-1)
	s.chain[head.Height], s.headHeight = head.hash, head.Height
	s.finalHeight = max(s.finalHeight, ledger.ComputeFinalHeight(head.Height))
	for _, orphan := range s.entries[s.finalHeight] {
		if orphan.hash != s.chain[s.finalHeight] {
			orphan.decoded = nil
		}
	}
}

func (e *Engine) evictFinalBlocks() {
	s, retainedBlocksMax := &e.store, e.config.Profile.CountBlocks(retentionMsMax)
	for s.oldestHeight <= min(s.finalHeight, s.takenHeight) && (s.sizeBytes > retainedBytesMax || s.headHeight-s.oldestHeight >= retainedBlocksMax) {
		for _, evicted := range s.entries[s.oldestHeight] {
			s.sizeBytes -= evicted.sizeBytes
		}
		delete(s.entries, s.oldestHeight)
		delete(s.chain, s.oldestHeight-1)
		s.oldestHeight++
		s.hasEvicted = true
	}
}

func (s *store) isBacklogFull() bool {
	sizeBytes := 0
	for height := s.takenHeight + 1; height <= min(s.headHeight, s.takenHeight+readyBlocksMax); height++ {
		if ready := s.findChainEntry(height); ready.decoded != nil {
			sizeBytes += ready.decoded.EstimateBytes()
		} else {
			sizeBytes += len(ready.encoded)
		}
	}
	return s.headHeight-s.takenHeight >= readyBlocksMax || sizeBytes >= readyBytesMax
}

func (e *Engine) openHeights() {
	s, openCount := &e.store, openHeightsMin
	if head := s.findChainEntry(s.headHeight); head != nil {
		openCount = min(max(openBytesTarget/len(head.encoded), openHeightsMin), openHeightsMax)
	}
	if heightMax := s.headHeight + uint64(openCount); s.heightMax < heightMax && !s.isBacklogFull() {
		s.heightMax = heightMax
		e.announcer.isOutdated = true
		if e.stream.isBlocked { // The stream may have ended meanwhile, so its timeout starts now.
			e.stream.isBlocked, e.stream.progressAtMs = false, e.nowMs
		}
	}
}

// TakeBlock returns the next block to apply, or nil. Its parent is View.Final or a block that was returned earlier.
func (e *Engine) TakeBlock() *Block {
	if e.CountReadyBlocks() == 0 {
		return nil
	}
	e.store.takenHeight++
	taken := e.store.findChainEntry(e.store.takenHeight)
	next := taken.decoded
	taken.decoded = nil
	if next == nil { // The block has passed verification before.
		verified, _ := e.config.Verifier.VerifyBlock(taken.encoded)
		next = &Block{VerifiedBlock: verified}
	}
	e.openHeights()
	return next
}

// Heights says how far delivery has come.
type Heights struct {
	// Received is the head of the chain of complete blocks. A new stream starts after Final.
	Received, Final uint64
	// Accepted is the greatest height that HandleStreamUpdate accepts.
	Accepted uint64
	// Stream is the greatest height of which the own stream has delivered a verified part.
	Stream uint64
	// Epoch is the newest that the producer is known to have signed. When it rises, the heights below can fall.
	Epoch uint64
	// Endpoint is the greatest height that a ledger endpoint has shown in Epoch.
	Endpoint uint64
	// Signed is the greatest height of the own chain, an endpoint, a source or the proof of Epoch.
	Signed uint64
}

// GetHeights returns the current heights.
func (e *Engine) GetHeights() Heights {
	return Heights{
		Received: e.store.headHeight, Final: e.store.finalHeight, Accepted: e.store.heightMax,
		Stream: e.stream.height, Epoch: e.epochProof.GetEpoch(), Endpoint: e.endpointHeight,
		Signed: max(e.store.headHeight, e.stream.height, e.endpointHeight, e.epochProof.Height, e.computeSourceHeight()),
	}
}

// CountReadyBlocks returns the number of blocks that TakeBlock can return now.
func (e *Engine) CountReadyBlocks() int { return int(e.store.headHeight - e.store.takenHeight) }
