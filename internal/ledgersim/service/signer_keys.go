package service

import (
	"errors"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// signerKeys finds the keys that control the priority accounts. They own the shards, and go first on the link.
// It is safe for concurrent use.
type signerKeys struct {
	replica *replica

	mutex    sync.Mutex
	headHash ledger.Hash
	current  []ledger.PublicKey
}

// listCurrent returns the keys after the head and after its parent, which own the head's shards.
func (k *signerKeys) listCurrent() []ledger.PublicKey {
	head := k.replica.feed.getTip().getHead()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.headHash != head.Hash {
		keys, err := k.loadKeys(max(head.Height, 1)-1, head.Height)
		if err != nil {
			k.replica.config.Logger.Error("cannot load the priority accounts' keys", "height", head.Height, "error", err)
			keys = k.current
		}
		k.headHash, k.current = head.Hash, keys
	}
	return k.current
}

// loadKeys returns the distinct keys after the blocks at heights, in ascending order.
func (k *signerKeys) loadKeys(heights ...uint64) (keys []ledger.PublicKey, _ error) {
	for _, address := range k.replica.genesis.PriorityAccounts {
		for _, height := range heights {
			account, err := k.replica.directory.chain.LoadAccountAt(address, height)
			if errors.Is(err, store.ErrNotFound) {
				continue // The account has no explicit authority yet.
			} else if err != nil {
				return nil, err
			}
			for _, weighted := range account.Authority.Keys {
				keys = append(keys, weighted.Key)
			}
		}
	}
	slices.SortFunc(keys, ledger.PublicKey.Compare)
	return slices.Compact(keys), nil
}

// encodeShards returns the shards of block, or nil if no key could own them.
func (k *signerKeys) encodeShards(block *ledgersim.Block) (*shard.Set, error) {
	keys, err := k.loadKeys(block.Height - 1)
	if len(keys) == 0 {
		return nil, err
	}
	owners := &ledger.Authority{Threshold: 1}
	for _, key := range keys[:min(len(keys), ledger.AuthorityKeysMax)] {
		owners.Keys = append(owners.Keys, ledger.WeightedKey{Key: key, Weight: 1})
	}
	return shard.EncodeBlock(k.replica.genesis.ChainID, k.replica.producerKey, block.Encoded, owners)
}
