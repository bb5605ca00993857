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
)

// ErrFinalConflict means that the endpoint's chain lacks a block that the store has shown as final. Either the endpoint
// is faulty, or an earlier one was and the store must be deleted.
var ErrFinalConflict = errors.New("the endpoint's chain conflicts with a final block of the store")

// Follower is the only writer of its store. Only IsCurrent is thread-safe.
type Follower struct {
	endpoint Endpoint
	store    *store.Store
	headers  lru.BasicLRU[common.Hash, *types.Header]
	// currentTime is that of the last step which found no further block, or nil.
	currentTime atomic.Pointer[time.Time]
}

// New returns the follower that extends chain from endpoint.
func New(endpoint Endpoint, chain *store.Store) *Follower {
	return &Follower{endpoint: endpoint, store: chain, headers: lru.NewBasicLRU[common.Hash, *types.Header](cachedHeaderCount)}
}

// Run extends the store until ctx ends. newBlock signals that the endpoint may have more. A failure only delays it.
func (f *Follower) Run(ctx context.Context, newBlock wait.Signal, logger *slog.Logger) {
	failureLog := rate.Sometimes{Interval: time.Minute}
	for delay := time.Duration(0); ctx.Err() == nil; {
		isExtended, err := f.ExtendChain(ctx)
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

// IsCurrent reports whether the store has had all of the endpoint's heights shortly before now.
func (f *Follower) IsCurrent(now time.Time) bool {
	currentTime := f.currentTime.Load()
	return currentTime != nil && now.Sub(*currentTime) < currentTimeout
}

// ExtendChain stores up to heightsPerStepMax blocks that the chain's finality allows, and reports whether there were any.
func (f *Follower) ExtendChain(ctx context.Context) (isExtended bool, err error) {
	defer func() {
		if !isExtended && err == nil {
			f.currentTime.Store(new(time.Now()))
		}
	}()
	head, _ := f.store.GetHead()
	blocksPerHeight := f.store.Deployment.BlocksPerHeight
	latest, err := f.fetchHeader(ctx, rpc.LatestBlockNumber)
	if err != nil || latest.Number.Uint64()/blocksPerHeight <= head.Height {
		return false, err
	}
	finalized, err := f.fetchHeader(ctx, rpc.FinalizedBlockNumber)
	if err != nil {
		return false, err
	}
	finalizedNumber := finalized.Number.Uint64()
	targetHeight := min(latest.Number.Uint64()/blocksPerHeight, finalizedNumber/blocksPerHeight+ledger.FinalityDepth, head.Height+heightsPerStepMax)
	if targetHeight <= head.Height {
		return false, nil
	}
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
	err = f.storeBranch(ctx, branch, finalHeight, targetHeight)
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
