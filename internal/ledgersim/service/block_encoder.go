package service

import (
	"log/slog"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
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

// blockEncodings holds the wire forms of one block. The first caller that needs one computes it.
type blockEncodings struct {
	getCompressed func() ledgerapi.Frame
	// getShards returns nil if the block travels whole.
	getShards func() *shard.Set
	// difference is the result of forkStream.computeDifference in the first stream that needed it.
	differenceOnce sync.Once
	difference     []byte
}

// blockEncoder caches blockEncodings. Old blocks have their own cache, so that downloads of them
// cannot evict a current block. It is safe for concurrent use.
type blockEncoder struct {
	encodeShards func(*ledgersim.Block) (*shard.Set, error)
	timings      *blockTimings
	logger       *slog.Logger
	recent, old  *lru.Cache[ledger.Hash, *blockEncodings]
}

func newBlockEncoder(encodeShards func(*ledgersim.Block) (*shard.Set, error), timings *blockTimings, logger *slog.Logger) *blockEncoder {
	encoder := &blockEncoder{encodeShards: encodeShards, timings: timings, logger: logger}
	encoder.recent, _ = lru.New[ledger.Hash, *blockEncodings](recentEncodingCount) // It fails only for a size below 1.
	encoder.old, _ = lru.New[ledger.Hash, *blockEncodings](oldEncodingCount)
	return encoder
}

func (e *blockEncoder) getEncodings(block *ledgersim.Block, isOld bool) *blockEncodings {
	cache := e.recent
	if isOld {
		cache = e.old
	}
	created := &blockEncodings{
		getCompressed: sync.OnceValue(func() ledgerapi.Frame { return ledgerapi.CompressBlock(block.Encoded) }),
		getShards: sync.OnceValue(func() *shard.Set {
			if len(block.Encoded) < shard.BlockBytesMin {
				return nil
			}
			set, err := e.encodeShards(block)
			if err != nil {
				e.logger.Warn("sending a block whole, because its shards are unavailable", "height", block.Height, "error", err)
				return nil
			}
			if !isOld {
				e.timings.recordStage(block.Hash, ledgerapi.StageShardsEncoded)
			}
			return set
		}),
	}
	if cached, found, _ := cache.PeekOrAdd(block.Hash, created); found {
		return cached
	}
	return created
}
