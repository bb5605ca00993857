package delivery

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// DecodeUpdateHeader returns the unverified header of update's block.
func DecodeUpdateHeader(update shard.Update) (ledger.Header, error) {
	if update.Manifest != nil {
		return ledger.DecodeHeader(update.Manifest.SignedHeader)
	}
	return ledger.DecodeHeader(update.Block)
}

func countDataBytes(update shard.Update) uint64 {
	if update.Shard != nil {
		return uint64(len(update.Shard.Data))
	}
	if update.Difference != nil {
		return uint64(update.Difference.CountBytes())
	}
	return uint64(len(update.Block))
}

// addUpdate verifies and stores update. It drops a duplicate, or data outside the stored heights, before any
// cryptography but the header's hash. It returns an error for data that the producer did not sign.
func (e *Engine) addUpdate(update shard.Update, isFromLedger bool) error {
	header, err := DecodeUpdateHeader(update)
	if err != nil || header.Height < e.store.oldestHeight || header.Height > e.store.heightMax {
		return err
	}
	hash := header.ComputeHash(e.config.ChainID)
	target := e.store.findEntry(header.Height, hash)
	if target == nil {
		if header.Height <= e.store.finalHeight || len(e.store.entries[header.Height]) == blocksPerHeightMax {
			return nil
		}
		target = &entry{Header: header, hash: hash, firstDataAtMs: e.nowMs, sentBytes: map[ledger.PublicKey]int{}}
	}
	if update.Manifest == nil {
		return e.completeEntry(target, update.Block, nil)
	}
	if update.Manifest.IsRegional {
		return e.addRegionalShard(target, update, isFromLedger)
	}
	coded, err := e.findOrAddCoding(target, update.Manifest)
	if coded == nil {
		return err
	}
	coded.isOnLedger = coded.isOnLedger || isFromLedger
	if update.Difference != nil && isFromLedger {
		return e.addDifference(coded, update.Difference)
	}
	if update.Shard == nil {
		return nil
	}
	return e.addShard(coded, update.Shard)
}

// addDifference completes a block if the store has the orphans that it replaces. Otherwise its shards do.
func (e *Engine) addDifference(to *coding, difference *shard.Difference) error {
	var bases [][]byte
	for _, ref := range difference.Bases {
		base := e.store.findEntry(ref.Height, ref.Hash)
		if base == nil || base.encoded == nil || to.entry.encoded != nil {
			return nil
		}
		bases = append(bases, base.encoded)
	}
	encoded, err := difference.RebuildBlock(to.manifest.BlockBytes, bases...)
	if err != nil {
		return err
	}
	if header, _ := ledger.DecodeHeader(encoded); header != to.entry.Header {
		return fmt.Errorf("the difference of block %d rebuilds another block", to.entry.Height)
	}
	return e.completeEntry(to.entry, encoded, nil)
}

// insertEntry stores verified unless it is stored already.
func (s *store) insertEntry(verified *entry) {
	if !slices.Contains(s.entries[verified.Height], verified) {
		s.entries[verified.Height] = append(s.entries[verified.Height], verified)
	}
}

func (e *Engine) completeEntry(target *entry, encoded []byte, manifest *shard.Manifest) error {
	if target.encoded != nil || target.Height <= e.store.finalHeight {
		return nil
	}
	verified, err := e.config.Verifier.VerifyBlock(encoded)
	if err != nil {
		return err
	}
	e.recordEpoch(&target.Header, encoded)
	target.encoded = encoded
	target.regional.releaseShards()
	if !e.store.isBacklogFull() {
		target.decoded = &Block{VerifiedBlock: verified, Manifest: manifest, FirstDataAtMs: target.firstDataAtMs, CompletedAtMs: e.nowMs}
	}
	e.store.insertEntry(target)
	e.store.addBytes(target, len(encoded))
	e.announcer.isOutdated = true
	e.extendChain()
	return nil
}

// findOrAddCoding skips verification only for a manifest that equals a verified one in every byte.
func (e *Engine) findOrAddCoding(target *entry, manifest *shard.Manifest) (*coding, error) {
	for _, known := range target.codings {
		if known.manifest.Equal(manifest) {
			return known, nil
		}
	}
	if len(target.codings) == codingsPerBlockMax {
		return nil, nil
	}
	if _, err := e.config.Verifier.VerifyManifest(manifest); err != nil {
		return nil, err
	}
	added := &coding{
		entry: target, manifest: manifest, shards: make([]*shard.Shard, manifest.ShardCount),
		ownedIndexes: manifest.ListOwnedIndexes(e.config.Keys...), sentIndexes: map[uint64]indexSet{},
	}
	target.codings = append(target.codings, added)
	e.store.insertEntry(target)
	if target.GetEpoch() >= e.epochProof.GetEpoch() {
		e.store.manifestHeight = max(e.store.manifestHeight, target.Height)
	}
	e.recordProgress(added)
	return added, nil
}

func (e *Engine) addShard(to *coding, added *shard.Shard) error {
	isOwned := slices.Contains(to.ownedIndexes, added.Index)
	if (added.Index < len(to.shards) && to.shards[added.Index] != nil) || (to.entry.encoded != nil && !isOwned) {
		return nil
	}
	if err := to.manifest.VerifyShard(added); err != nil {
		return err
	}
	e.storeShard(to, added)
	if isOwned {
		for _, recipient := range e.peers {
			recipient.isIdle = false
		}
	}
	requiredCount := to.manifest.CountRequiredShards()
	if (to.shardCount-to.progressShardCount)*progressStepCount >= requiredCount {
		e.recordProgress(to)
	}
	if to.shardCount != requiredCount || to.entry.encoded != nil {
		return nil
	}
	encoded, err := to.manifest.AssembleBlock(to.shards)
	if err != nil {
		return err
	}
	return e.completeEntry(to.entry, encoded, to.manifest)
}

func (e *Engine) storeShard(to *coding, verified *shard.Shard) {
	to.shards[verified.Index] = verified
	to.shardCount++
	e.store.addBytes(to.entry, len(verified.Data))
}
