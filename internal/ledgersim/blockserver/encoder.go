package blockserver

import (
	"log/slog"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const (
	// recentEncodingCount covers both branches of a split, and the block that is being committed.
	recentEncodingCount = 2 * (ledger.FinalityDepth + 2)
	// oldEncodingCount lets the signers that catch up together share the work. An entry takes at most four
	// times the size of its block.
	oldEncodingCount = 24
	// compressionBytesMin is the size below which a block fits a few packets anyway.
	compressionBytesMin = 4 << 10
)

// Encodings holds the wire forms of one block. The first caller that needs one computes it.
type Encodings struct {
	getCompressed func() ledgerapi.Frame
	// GetShards returns nil if the block travels whole.
	GetShards func() *shard.Set
	// getRegionalShards returns nil if whole copies reach the signers of the region about as soon.
	getRegionalShards func() *shard.Set
	// difference is the result of forkStream.computeDifference in the first stream that needed it.
	differenceOnce sync.Once
	difference     []byte
	// wholeDifferences maps the hashes of the orphans that a stream has carried whole to a func() ledgerapi.Frame.
	wholeDifferences sync.Map
}

// Encoder caches Encodings. Old blocks have their own cache, so that downloads of them
// cannot evict a current block. It is safe for concurrent use.
type Encoder struct {
	EncodeShards func(*ledgersim.Block) (*shard.Set, error)
	// EncodeRegionalShards is set before the first stream, or stays nil on a server without the producer key.
	EncodeRegionalShards func(block *ledgersim.Block, payload []byte, owners []ledger.PublicKey) (*shard.Set, error)
	region               regionalStreams
	getProfile           func() ledger.Profile
	timings              *feed.Timings
	logger               *slog.Logger
	recent, old          *lru.Cache[ledger.Hash, *Encodings]
}

// NewEncoder returns an Encoder with empty caches.
func NewEncoder(
	encodeShards func(*ledgersim.Block) (*shard.Set, error), getProfile func() ledger.Profile, timings *feed.Timings, logger *slog.Logger,
) *Encoder {
	encoder := &Encoder{EncodeShards: encodeShards, getProfile: getProfile, timings: timings, logger: logger}
	encoder.recent, _ = lru.New[ledger.Hash, *Encodings](recentEncodingCount) // It fails only for a size below 1.
	encoder.old, _ = lru.New[ledger.Hash, *Encodings](oldEncodingCount)
	return encoder
}

// PrepareBlock computes the shards of a block that is being committed, so that they can leave with the commit.
func (e *Encoder) PrepareBlock(block *ledgersim.Block) {
	e.PrepareRegionalShards(block)
	e.GetEncodings(block, false).GetShards()
}

// PrepareRegionalShards is the part of PrepareBlock that needs no stored parent.
func (e *Encoder) PrepareRegionalShards(block *ledgersim.Block) {
	e.GetEncodings(block, false).getRegionalShards()
}

// GetEncodings returns the cached wire forms of block. isOld selects the cache of final blocks.
func (e *Encoder) GetEncodings(block *ledgersim.Block, isOld bool) *Encodings {
	cache := e.recent
	if isOld {
		cache = e.old
	}
	created := &Encodings{
		getCompressed: sync.OnceValue(func() ledgerapi.Frame { return ledgerapi.CompressBlock(block.Encoded) }),
		GetShards: sync.OnceValue(func() *shard.Set {
			if len(block.Encoded) < shard.GetBlockBytesMin(e.getProfile()) {
				return nil
			}
			set, err := e.EncodeShards(block)
			if err != nil {
				e.logger.Warn("sending a block whole, because its shards are unavailable", "height", block.Height, "error", err)
				return nil
			}
			if !isOld {
				e.timings.RecordStage(block.Hash, ledgerapi.StageShardsEncoded)
			}
			return set
		}),
	}
	created.getRegionalShards = sync.OnceValue(func() *shard.Set { return e.encodeRegionalShards(block, created) })
	if cached, found, _ := cache.PeekOrAdd(block.Hash, created); found {
		return cached
	}
	return created
}
