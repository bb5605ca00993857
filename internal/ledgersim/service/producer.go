package service

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var errClosed = errors.New("the ledger is closed")

// Producer is a ledger on disk and the only writer of its chain. It is safe for concurrent use.
type Producer struct {
	config    Config
	genesis   ledgerapi.Details
	faucetKey *ledger.PrivateKey
	directory *dataDirectory
	feed      *feed
	indexer   *indexer
	verifier  *verifier
	requests  *requestTracker

	candidateMemory *httpserve.Budget

	// mutex guards the fields below.
	mutex     sync.Mutex
	ledger    *ledgersim.Ledger
	snapshots snapshotWriter
	stats     statsRecorder
	// failure is set when ledger must no longer be read: it is ahead of the disk, or closed.
	failure error
}

// Close ends the requests in progress and releases the directory. Closing again does nothing.
func (p *Producer) Close() error {
	p.requests.Close()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if errors.Is(p.failure, errClosed) {
		return nil
	}
	p.failure = errClosed
	p.snapshots.waitUntilSaved()
	p.indexer.Close()
	return p.directory.Close()
}

// useLedger calls use with the mutex held.
func (p *Producer) useLedger(use func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failure != nil {
		return p.failure
	}
	return use()
}

// readLedger returns the result of calling read with the mutex held.
func readLedger[Result any](producer *Producer, read func(*ledgersim.Ledger) Result) (result Result, err error) {
	err = producer.useLedger(func() error {
		result = read(producer.ledger)
		return nil
	})
	return result, err
}

// Run produces a block every Config.BlockInterval, unless Config.IsManual is set. It returns nil
// when ctx ends, or the error of a failed write.
func (p *Producer) Run(ctx context.Context) error {
	ticker := time.NewTicker(p.config.BlockInterval)
	defer ticker.Stop()
	if p.config.IsManual {
		ticker.Stop()
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		}
		var err error
		if depth := p.config.drawForkDepth(p.feed.getTip().getHead().Height); depth > 0 {
			_, err = p.Fork(depth, p.config.ForkMode)
		} else {
			_, err = p.Step()
		}
		if err != nil {
			return err
		}
	}
}

// drawForkDepth returns the depth of the fork that follows the block at headHeight, or 0 for none.
// It depends only on the seed and the height, so a restart does not change it.
func (c *Config) drawForkDepth(headHeight uint64) int {
	random := rand.New(rand.NewPCG(c.Seed, headHeight))
	if random.Float64() >= c.ForkProbability {
		return 0
	}
	return int(min(1+random.Uint64N(ledger.FinalityDepth), headHeight))
}

// Step produces one block and returns it once it is synced and published.
func (p *Producer) Step() (head ledger.BlockRef, err error) {
	err = p.extendChain(func(timestampMs uint64) ([]*ledgersim.Block, *ledgerapi.Fork, error) {
		block := p.ledger.ProduceBlock(timestampMs)
		head = block.Ref()
		return []*ledgersim.Block{block}, nil, nil
	})
	return head, err
}

// Fork replaces the top depth blocks by a branch of depth+1, atomically on disk and for subscribers.
func (p *Producer) Fork(depth int, mode ledgerapi.ForkMode) (fork ledgerapi.Fork, err error) {
	err = p.extendChain(func(timestampMs uint64) (branch []*ledgersim.Block, _ *ledgerapi.Fork, err error) {
		if fork, branch, err = p.ledger.Fork(depth, mode, timestampMs); err != nil {
			return nil, nil, newBadRequest(err)
		}
		return branch, &fork, nil
	})
	if err == nil {
		p.config.Logger.Info("forked", "tip_height", fork.TipHeight, "depth", depth, "mode", mode,
			"dropped_count", fork.DroppedCount)
	}
	return fork, err
}

func (p *Producer) extendChain(produce func(timestampMs uint64) ([]*ledgersim.Block, *ledgerapi.Fork, error)) error {
	return p.useLedger(func() error {
		// Encoding a snapshot holds the mutex. Before a block, that postpones the block; after
		// one, it would delay the admission of the transactions that answer the block.
		p.snapshots.saveIfDue(p.ledger)
		startTime := time.Now()
		branch, fork, err := produce(uint64(startTime.UnixMilli()))
		if err != nil {
			return err
		}
		if p.failure = p.feed.commitBranch(branch, fork); p.failure != nil {
			return p.failure
		}
		p.stats.recordBranch(branch, startTime)
		p.snapshots.countBlock(branch[len(branch)-1].Encoded)
		return nil
	})
}

// SetHold starts or ends keeping address's transactions out of blocks. It survives a restart.
func (p *Producer) SetHold(address ledger.Address, isHeld bool) error {
	return p.useLedger(func() error {
		if err := p.ledger.SetHold(address, isHeld); err != nil {
			return newBadRequest(err)
		}
		p.failure = p.directory.chain.SaveHolds(p.ledger.Holds())
		return p.failure
	})
}
