package delivery

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// regionalTimeoutMs is about twice the time that a full block's regional shards need on links of 1 Gbit/s. No progress
// extends it, so faulty owners cost a block at most this time and one fetch. See journal/regional-shards.md.
const regionalTimeoutMs = 60

// regionalState holds the regional shards of one block. They do not count toward the store's size, because only an
// incomplete block keeps them.
type regionalState struct {
	// codings has one element unless the node has just moved its stream to another replica.
	codings []*regionalCoding
	// streamed is the coding from the own stream, or nil. The whole block is fetched from fetchAtMs on.
	streamed  *regionalCoding
	fetchAtMs uint64
	fetch     *Fetch
}

// regionalCoding holds the verified shards of one regional manifest.
type regionalCoding struct {
	manifest *shard.Manifest
	// shards is indexed by shard index, and has shardCount elements that are not nil. It is nil once the block is complete.
	shards           []*shard.Shard
	shardCount       int
	forwardedIndexes indexSet
}

func (s *regionalState) releaseShards() {
	for _, coded := range s.codings {
		coded.shards = nil
	}
}

// addRegionalShard forwards a shard from the ledger also if the block is complete, because other owners may still need it.
func (e *Engine) addRegionalShard(target *entry, update shard.Update, isFromLedger bool) error {
	manifest, added := update.Manifest, update.Shard
	if target.Height <= e.store.finalHeight || (target.encoded != nil && !isFromLedger) {
		return nil
	}
	// The manifests of other regions would otherwise use up codingsPerBlockMax.
	ownedIndexes := manifest.ListOwnedIndexes(e.config.Keys...)
	if isFromLedger && !slices.Contains(ownedIndexes, added.Index) {
		return fmt.Errorf("regional shard of block %d has index %d, expected one of %v", target.Height, added.Index, ownedIndexes)
	}
	if len(ownedIndexes) == 0 {
		return nil
	}
	coded, err := e.findOrAddRegionalCoding(target, manifest, isFromLedger)
	if coded == nil {
		return err
	}
	isNew := added.Index >= len(coded.shards) || coded.shards[added.Index] == nil
	if coded.forwardedIndexes.has(added.Index) || (!isNew && !isFromLedger) {
		return nil
	}
	if err := manifest.VerifyShard(added); err != nil {
		return err
	}
	if isFromLedger {
		coded.forwardedIndexes.add(added.Index)
		e.forwardRegionalShard(target, update)
	}
	if !isNew || target.encoded != nil {
		return nil
	}
	coded.shards[added.Index] = added
	if coded.shardCount++; coded.shardCount != manifest.CountRequiredShards() {
		return nil
	}
	encoded, err := manifest.AssembleBlock(coded.shards)
	if err != nil {
		return err
	}
	return e.completeEntry(target, encoded, nil)
}

// findOrAddRegionalCoding keeps room for the first manifest from the ledger, whatever the peers have sent.
func (e *Engine) findOrAddRegionalCoding(target *entry, manifest *shard.Manifest, isFromLedger bool) (*regionalCoding, error) {
	state := &target.regional
	isFirstFromLedger := isFromLedger && state.streamed == nil
	index := slices.IndexFunc(state.codings, func(known *regionalCoding) bool { return known.manifest.Equal(manifest) })
	if index < 0 {
		if len(state.codings) >= codingsPerBlockMax && !isFirstFromLedger {
			return nil, nil
		}
		if _, err := e.config.Verifier.VerifyManifest(manifest); err != nil {
			return nil, err
		}
		index = len(state.codings)
		state.codings = append(state.codings, &regionalCoding{manifest: manifest, shards: make([]*shard.Shard, manifest.ShardCount)})
		e.store.insertEntry(target)
	}
	if isFirstFromLedger {
		state.streamed, state.fetchAtMs = state.codings[index], e.nowMs+regionalTimeoutMs
	}
	return state.codings[index], nil
}

// forwardRegionalShard is not paced: all copies of a node's shards together have twice the size of the compressed block.
func (e *Engine) forwardRegionalShard(block *entry, update shard.Update) {
	payload := (&shardUpdate{update}).appendTo(nil)
	for _, recipient := range e.peers {
		if e.ownsShards(recipient, update.Manifest) && recipient.status.lacksBlock(block) && block.Height <= recipient.status.heightMax {
			e.counters.ForwardedBytes += uint64(len(update.Shard.Data))
			e.sendMessage(recipient, payload)
		}
	}
}

func (e *Engine) ownsShards(owner *peer, manifest *shard.Manifest) bool {
	return slices.ContainsFunc(e.view.Sources[owner.key], func(id shard.OwnerID) bool { return slices.Contains(manifest.Owners, id) })
}

// repairRegionalBlock fetches an incomplete block whole after regionalTimeoutMs, or at once if too few owners are connected.
// A block that is large enough for other shards is completed and repaired by those.
func (e *Engine) repairRegionalBlock(block *entry) {
	state := &block.regional
	if state.streamed == nil || slices.ContainsFunc(block.codings, func(coded *coding) bool { return coded.isOnLedger }) {
		return
	}
	if state.fetch == nil {
		manifest, ownerCount := state.streamed.manifest, 1
		for _, owner := range e.peers {
			if !owner.isBanned && e.ownsShards(owner, manifest) {
				ownerCount++
			}
		}
		isSmall := manifest.BlockBytes < shard.GetBlockBytesMin(e.config.Profile) // The other shards of a large one are about to arrive.
		lacksOwners := isSmall && 2*ownerCount < len(manifest.Owners)
		if (!lacksOwners && !e.checkDeadline(state.fetchAtMs)) || !e.checkDeadline(e.repair.nextFetchAtMs) {
			return
		}
		e.counters.LedgerRequests++
		state.fetch = &Fetch{Kind: FetchShards, Request: shard.Request{Block: ledger.BlockRef{Height: block.Height, Hash: block.hash}}}
	}
	e.output.Fetches = append(e.output.Fetches, state.fetch)
}
