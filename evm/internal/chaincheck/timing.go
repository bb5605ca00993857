package chaincheck

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// Periods such as the bonds' lock count heights of heightTime, so a chain's heights must last about as long.
	heightTime    = ledger.DefaultIntervalMs * time.Millisecond
	heightTimeMin = heightTime * 2 / 3
	heightTimeMax = heightTime * 2
	// A new exchange needs heights of launchTimeMin, so that no period ends early by more than the measurement's error. The suggested
	// height has a margin for a second measurement.
	launchTimeMin    = heightTime * 98 / 100
	suggestedTimeMin = heightTime * 99 / 100
	// finalityDelayMax bounds the age of the newest derived block, which delays every order and payment.
	finalityDelayMax = 30 * time.Second
	// finalityHeightsMax keeps a transaction's inclusion within the ledger.GapBlocksMax blocks for which a relay holds it, and
	// within a heartbeat's expiry. Both count from the derived head.
	finalityHeightsMax = ledger.GapBlocksMax - 1
	// Timestamps have whole seconds, so a mean needs many blocks.
	measuredBlocksMin = 8
	measuredBlocksMax = 1000
)

// Timing describes the recent blocks of a chain.
type Timing struct {
	BlockTime, FinalityDelay time.Duration
	// FinalityBlocks is the distance from the finalized block to the latest.
	FinalityBlocks uint64
}

// MeasureTiming returns an error if the chain finalizes too slowly for an exchange.
func MeasureTiming(ctx context.Context, endpoint *ethclient.Client) (timing Timing, err error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	finalized, err := fetchHeader(ctx, endpoint, rpc.FinalizedBlockNumber)
	if err != nil {
		return timing, err
	}
	latest, err := fetchHeader(ctx, endpoint, rpc.LatestBlockNumber)
	if err != nil {
		return timing, err
	}
	blockCount := min(finalized.Number.Int64()-1, measuredBlocksMax) // The timestamp of block 0 is arbitrary.
	if blockCount < measuredBlocksMin {
		return timing, fmt.Errorf("the finalized block is %d and the latest %d; the block time needs more than %d finalized blocks", finalized.Number, latest.Number, measuredBlocksMin)
	}
	first, err := fetchHeader(ctx, endpoint, rpc.BlockNumber(finalized.Number.Int64()-blockCount))
	if err != nil {
		return timing, err
	}
	timing.BlockTime = max(time.Millisecond, (time.Duration(finalized.Time-first.Time) * time.Second / time.Duration(blockCount)).Round(time.Millisecond))
	timing.FinalityBlocks = max(latest.Number.Uint64(), finalized.Number.Uint64()) - finalized.Number.Uint64()
	if timing.FinalityDelay = time.Duration(latest.Time-finalized.Time) * time.Second; timing.FinalityDelay > finalityDelayMax {
		return timing, fmt.Errorf("the finalized block is %s older than the latest, expected at most %s: every order would wait that long", timing.FinalityDelay, finalityDelayMax)
	}
	return timing, nil
}

// SelectBlocksPerHeight returns the fewest blocks that last as long as a height.
func (t Timing) SelectBlocksPerHeight() uint64 {
	return uint64(min((suggestedTimeMin+t.BlockTime-1)/t.BlockTime, ledger.EVMBlocksPerHeightMax))
}

// CheckBlocksPerHeight returns an error unless blockCount blocks last about as long as the exchange's periods assume.
func (t Timing) CheckBlocksPerHeight(blockCount uint64) error {
	if actual := time.Duration(blockCount) * t.BlockTime; actual < heightTimeMin || actual > heightTimeMax {
		return fmt.Errorf("with blocks_per_height %d and a block every %s, a height lasts %s, expected %s to %s", blockCount, t.BlockTime, actual, heightTimeMin, heightTimeMax)
	}
	return nil
}

// CheckPeriods returns an error if heights of blockCount blocks would end the periods of a new exchange early. The owner of a local
// chain selects its pace, as on a devnet.
func (t Timing) CheckPeriods(chainNumber, blockCount uint64) error {
	if actual := time.Duration(blockCount) * t.BlockTime; actual < launchTimeMin && !slices.Contains(localChainNumbers, chainNumber) {
		return fmt.Errorf("with blocks_per_height %d and a block every %s, a height lasts %s, expected at least %s: the bonds' lock and every other period would end early",
			blockCount, t.BlockTime, actual, launchTimeMin)
	}
	return nil
}

// CheckFinality returns an error unless the signers of a new exchange can be healthy. A node reports its final height, so the
// heights of the finality delay beyond ledger.FinalityDepth count as its lag. One more height allows for a late heartbeat.
func (t Timing) CheckFinality(blocksPerHeight, lagBlocksMax uint64) error {
	heightsMax := min(lagBlocksMax+ledger.FinalityDepth-1, finalityHeightsMax)
	if t.FinalityBlocks > heightsMax*blocksPerHeight {
		return fmt.Errorf("the finalized block is %d blocks below the latest, expected at most %d with blocks_per_height %d and lag_blocks_max %d: every signer would count as lagging",
			t.FinalityBlocks, heightsMax*blocksPerHeight, blocksPerHeight, lagBlocksMax)
	}
	return nil
}
