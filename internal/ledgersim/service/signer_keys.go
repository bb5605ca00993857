package service

import (
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// signerKeys finds the keys that control custody. They own the shards, and go first on the link.
// It is safe for concurrent use.
type signerKeys struct {
	replica *replica

	mutex    sync.Mutex
	headHash ledger.Hash
	current  signerSet
}

// signerSet holds accounts with an authority, and their seats' distinct keys and substitutes in ascending order. It is immutable.
type signerSet struct {
	accounts []ledger.Account
	keys     []ledger.PublicKey
}

// listCurrent returns the keys after the head and after its parent, which own the head's shards.
func (k *signerKeys) listCurrent() []ledger.PublicKey { return k.getCurrent().keys }

// getCurrent returns the signers after the head's parent, and then those after the head.
func (k *signerKeys) getCurrent() signerSet {
	head := k.replica.feed.GetTip().GetHead()
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.headHash != head.Hash {
		loaded, err := k.loadSigners(max(head.Height, 1)-1, head.Height)
		if err != nil {
			k.replica.config.Logger.Error("cannot load custody's keys", "height", head.Height, "error", err)
			loaded = k.current
		}
		k.headHash, k.current = head.Hash, loaded
	}
	return k.current
}

// loadSigners returns custody's signers after the blocks at heights.
func (k *signerKeys) loadSigners(heights ...uint64) (loaded signerSet, _ error) {
	for _, height := range heights {
		custody, err := k.replica.loadCustodyAt(height)
		if err != nil {
			return signerSet{}, err
		}
		if custody != nil {
			loaded.accounts = append(loaded.accounts, *custody)
			loaded.keys = append(loaded.keys, custody.ListKeys()...)
		}
	}
	slices.SortFunc(loaded.keys, ledger.PublicKey.Compare)
	loaded.keys = slices.Compact(loaded.keys)
	return loaded, nil
}

// encodeShards returns the shards of block, or nil if no key could own them.
func (k *signerKeys) encodeShards(block *ledgersim.Block) (*shard.Set, error) {
	custody, err := k.replica.loadCustodyAt(block.Height - 1)
	if custody == nil {
		return nil, err
	}
	owners := &ledger.Authority{Threshold: 1}
	for _, seat := range custody.Authority.Keys { // A substitute must not change the owners.
		owners.Keys = append(owners.Keys, ledger.WeightedKey{Key: seat.Key, Weight: 1})
	}
	key := k.findProducerKey(block)
	if key == nil {
		return nil, nil // A block of a retired key travels whole.
	}
	return shard.EncodeBlock(k.replica.genesis.ChainID, key, block.Encoded, owners)
}

// encodeRegionalShards returns nil if the key that signed block is retired.
func (k *signerKeys) encodeRegionalShards(block *ledgersim.Block, payload []byte, owners []ledger.PublicKey) (*shard.Set, error) {
	key := k.findProducerKey(block)
	if key == nil {
		return nil, nil
	}
	return shard.EncodeRegionalBlock(k.replica.genesis.ChainID, key, block.Encoded, payload, owners)
}

func (k *signerKeys) findProducerKey(block *ledgersim.Block) *ledger.PrivateKey {
	return k.replica.keys.findKey(block.Handovers.GetKey(k.replica.genesis.ProducerKey))
}
