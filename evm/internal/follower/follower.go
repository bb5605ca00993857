package follower

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/evm/internal/derive"
	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// heightsPerStepMax bounds the memory of one write while the follower catches up.
	heightsPerStepMax = 16
	// trustedDepth is the distance below the finalized block from which a header is final by its number alone. Above
	// that, parent hashes must show it, because the backends of one endpoint can be on different branches.
	trustedDepth = 256
	// cachedHeaderCount covers trustedDepth and one step.
	cachedHeaderCount = 2048

	// The follower polls soon after each announced block, because geth moves the finalized tag only then.
	pollDelayInitial = 10 * time.Millisecond
	pollDelayMax     = time.Second
	// currentTimeout outlasts a failed poll and the restart of an endpoint.
	currentTimeout = 10 * time.Second
	// recentTimeout is one height, in which a working endpoint answers several polls.
	recentTimeout = ledger.DefaultIntervalMs * time.Millisecond
	// finalityDelayMax is twice the longest delay with which any exchange was launched.
	finalityDelayMax = time.Minute
)

// DefaultBlockAgeMax outlasts one missed block of the slowest accepted chain.
const DefaultBlockAgeMax = 20 * time.Second

// ErrFinalConflict means that the endpoint's chain lacks a block that the store has shown as final. Either the endpoint
// is faulty, or an earlier one was and the store must be deleted.
var ErrFinalConflict = errors.New("the endpoint's chain conflicts with a final block of the store")

// Follower is the only writer of its store. Only CheckCurrent, CheckRecent and IsFinalityLagging are thread-safe.
type Follower struct {
	// BlockAgeMax is the age of the endpoint's latest block from which the store is not current. 0 suits a chain that produces
	// blocks on demand.
	BlockAgeMax time.Duration

	endpoint Endpoint
	store    *store.Store
	headers  lru.BasicLRU[common.Hash, *types.Header]
	// latestNumber is the highest block that the endpoint has shown, first at latestSeenTime.
	latestNumber   uint64
	latestSeenTime time.Time
	// progress is nil until the store has had all heights.
	progress atomic.Pointer[progress]
	// hasFailed is set while the last ExtendChain has returned an error.
	hasFailed atomic.Bool
}

// progress describes the last step after which the store had every height that the endpoint allowed.
type progress struct {
	stepTime, blockTime time.Time
	// finalityDelay is 0 unless finality has held back a height.
	finalityDelay time.Duration
}

// New returns the follower that extends chain from endpoint.
func New(endpoint Endpoint, chain *store.Store) *Follower {
	return &Follower{BlockAgeMax: DefaultBlockAgeMax, endpoint: endpoint, store: chain, headers: lru.NewBasicLRU[common.Hash, *types.Header](cachedHeaderCount)}
}

// Run extends the store until ctx ends. newBlock signals that the endpoint may have more. A failure only delays it.
func (f *Follower) Run(ctx context.Context, newBlock wait.Signal, logger *slog.Logger) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	for delay := time.Duration(0); ctx.Err() == nil; {
		isExtended, err := f.ExtendChain(ctx)
		if err == nil && !isExtended {
			err = f.CheckCurrent(time.Now())
		}
		if err != nil && ctx.Err() == nil {
			failureLog.Do(func() { logger.Error("deriving the next block failed", "error", err) })
		}
		if isExtended {
			continue
		}
		delay = backoff.ComputeNext(delay, pollDelayInitial, pollDelayMax)
		select {
		case <-newBlock:
			delay = 0
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
}

// CheckCurrent returns the reason for which the chain may have heights that the store lacks at the time now, or nil.
func (f *Follower) CheckCurrent(now time.Time) error {
	switch last := f.progress.Load(); {
	case last == nil || now.Sub(last.stepTime) >= currentTimeout:
		return errors.New("the deriver is catching up, or its EVM endpoint fails")
	case f.BlockAgeMax > 0 && now.Sub(last.blockTime) >= f.BlockAgeMax:
		return fmt.Errorf("the EVM endpoint's latest block is from %s: the endpoint lags, the chain has stopped, or this machine's clock is wrong", last.blockTime.UTC().Format(time.RFC3339))
	case last.finalityDelay > finalityDelayMax:
		return fmt.Errorf("the EVM endpoint's finalized block is %s older than its latest, expected at most %s", last.finalityDelay, finalityDelayMax)
	default:
		return nil
	}
}

// CheckRecent is CheckCurrent without its tolerance of a failing endpoint, for an answer that says that something is absent.
func (f *Follower) CheckRecent(now time.Time) error {
	if last := f.progress.Load(); last != nil && (f.hasFailed.Load() || now.Sub(last.stepTime) >= recentTimeout) {
		return errors.New("the deriver's last request to its EVM endpoint has failed, or has had no answer")
	}
	return f.CheckCurrent(now)
}

// IsFinalityLagging reports whether the chain has a complete height that its finality keeps out of the store.
func (f *Follower) IsFinalityLagging() bool {
	last := f.progress.Load()
	return last != nil && last.finalityDelay > 0
}

func convertTimestamp(header *types.Header) time.Time {
	return time.Unix(int64(min(header.Time, math.MaxInt64/1000)), 0)
}

// recordProgress dates latest by its first appearance if that precedes its timestamp, as on a chain that runs ahead of the clock.
func (f *Follower) recordProgress(latest *types.Header, finalityDelay time.Duration) {
	now := time.Now()
	if number := latest.Number.Uint64(); number > f.latestNumber || f.latestSeenTime.IsZero() {
		f.latestNumber, f.latestSeenTime = number, now
	}
	blockTime := convertTimestamp(latest)
	if f.latestSeenTime.Before(blockTime) {
		blockTime = f.latestSeenTime
	}
	f.progress.Store(&progress{stepTime: now, blockTime: blockTime, finalityDelay: finalityDelay})
}

// ExtendChain stores up to heightsPerStepMax blocks that the chain's finality allows, and reports whether there were any.
func (f *Follower) ExtendChain(ctx context.Context) (isExtended bool, err error) {
	defer func() { f.hasFailed.Store(err != nil) }()
	head, _ := f.store.GetHead()
	blocksPerHeight := f.store.Deployment.BlocksPerHeight
	latest, err := f.fetchHeader(ctx, rpc.LatestBlockNumber)
	if err != nil {
		return false, err
	}
	latestHeight := latest.Number.Uint64() / blocksPerHeight
	if latestHeight <= head.Height {
		f.recordProgress(latest, 0)
		return false, nil
	}
	finalized, err := f.fetchHeader(ctx, rpc.FinalizedBlockNumber)
	if err != nil {
		return false, err
	}
	finalizedNumber := finalized.Number.Uint64()
	allowedHeight, finalityDelay := min(latestHeight, finalizedNumber/blocksPerHeight+ledger.FinalityDepth), time.Duration(0)
	if allowedHeight < latestHeight {
		finalityDelay = convertTimestamp(latest).Sub(convertTimestamp(finalized))
	}
	if allowedHeight <= head.Height {
		f.recordProgress(latest, finalityDelay)
		return false, nil
	}
	targetHeight := min(allowedHeight, head.Height+heightsPerStepMax)
	// The branch reaches up to the finalized block, so that it shows that block's ancestors.
	top, lastNumber := latest, targetHeight*blocksPerHeight
	if topNumber := max(lastNumber, min(finalizedNumber, lastNumber+trustedDepth)); topNumber != latest.Number.Uint64() {
		if top, err = f.fetchHeader(ctx, rpc.BlockNumber(topNumber)); err != nil {
			return false, err
		}
	}
	finalHeight := f.store.ComputeFinalHeight(head.Height)
	branch, err := f.fetchBranch(ctx, top, finalHeight*blocksPerHeight)
	if err != nil {
		return false, err
	}
	if header, isCovered := branch[finalizedNumber]; isCovered && header.Hash() != finalized.Hash() {
		return false, fmt.Errorf("block %d does not descend from the finalized block %d", top.Number, finalizedNumber)
	}
	// A slow endpoint has another height at every step. After a longer step, the chain may be far ahead again.
	if err = f.storeBranch(ctx, branch, finalHeight, targetHeight); err == nil && allowedHeight <= head.Height+ledger.FinalityDepth {
		f.recordProgress(latest, finalityDelay)
	}
	return err == nil, err
}

// fetchBranch returns top and its ancestors from firstNumber on, by number.
func (f *Follower) fetchBranch(ctx context.Context, top *types.Header, firstNumber uint64) (branch map[uint64]*types.Header, err error) {
	f.headers.Add(top.Hash(), top)
	branch = map[uint64]*types.Header{top.Number.Uint64(): top}
	for number := top.Number.Uint64(); number > firstNumber; number-- {
		if branch[number-1], err = f.fetchParent(ctx, branch[number]); err != nil {
			return nil, err
		}
	}
	return branch, nil
}

// storeBranch stores the heights of branch up to targetHeight that the store lacks.
func (f *Follower) storeBranch(ctx context.Context, branch map[uint64]*types.Header, finalHeight, targetHeight uint64) error {
	blocksPerHeight, firstHeight := f.store.Deployment.BlocksPerHeight, finalHeight
	err := f.store.Read(func(view *store.View) {
		for firstHeight <= view.Head.Height && view.GetBlockHash(firstHeight) == ledger.Hash(branch[firstHeight*blocksPerHeight].Hash()) {
			firstHeight++
		}
	})
	if err != nil {
		return err
	}
	if firstHeight == finalHeight {
		return fmt.Errorf("%w: at height %d it has %s", ErrFinalConflict, finalHeight, branch[finalHeight*blocksPerHeight].Hash())
	}
	var inputs []derive.Input
	for height := firstHeight; height <= targetHeight; height++ {
		last := branch[height*blocksPerHeight]
		input := derive.Input{Origin: ledger.Hash(last.Hash()), TimestampMs: min(last.Time, math.MaxInt64/1000) * 1000}
		for number := (height-1)*blocksPerHeight + 1; number <= height*blocksPerHeight; number++ {
			logs, err := f.fetchLogs(ctx, branch[number])
			if err != nil {
				return err
			}
			input.Receipts = append(input.Receipts, logs...)
		}
		inputs = append(inputs, input)
	}
	return f.store.ExtendChain(firstHeight-1, inputs)
}
