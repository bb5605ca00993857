package service

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var (
	errClosed    = errors.New("the ledger is closed")
	errNotLeader = errors.New("this replica is not the leader; retry")
)

// isLeadershipError reports whether err is cured by an election or by asking another replica.
func isLeadershipError(err error) bool {
	return errors.Is(err, errNotLeader) || errors.Is(err, replication.ErrNoLeader) ||
		errors.Is(err, replication.ErrLeadershipEnded)
}

// Producer is one replica of a ledger. It is safe for concurrent use. Step, Fork, StartSplit and SetHold need
// the leader; the HTTP API of any replica forwards to it.
type Producer struct {
	config      Config
	genesis     ledgerapi.Details
	producerKey *ledger.PrivateKey
	faucetKey   *ledger.PrivateKey
	directory   *dataDirectory
	feed        *feed
	indexer     *indexer
	verifier    *verifier
	requests    *requestTracker
	peers       *replication.Peers
	group       *replication.Group
	handler     http.Handler
	closeOnce   sync.Once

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
func (p *Producer) Close() (err error) {
	p.closeOnce.Do(func() {
		err = p.group.Close()
		p.requests.Close()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.failure = errClosed
		p.snapshots.waitUntilSaved()
		p.indexer.Close()
		err = errors.Join(err, p.directory.Close())
	})
	return err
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

// useLedgerAsLeader is useLedger on the leader, whose ledger then has every committed command.
func (p *Producer) useLedgerAsLeader(use func(*replication.Leadership) error) error {
	leadership, err := p.group.WaitForLeadership(context.Background())
	if err != nil {
		return err
	}
	return p.useLedger(func() error {
		if !leadership.IsLocal || leadership.Lifetime.Err() != nil {
			return errNotLeader
		}
		return use(leadership)
	})
}

// Step produces one block and returns it once a majority has synced it and it is published.
func (p *Producer) Step() (ledger.BlockRef, error) { return p.stepAtTime(0) }

// stepAtTime is Step with a timestamp of at least timestampMsMin, so that a test can cross midnight.
func (p *Producer) stepAtTime(timestampMsMin uint64) (ledger.BlockRef, error) {
	extension, err := p.extendChain(func(timestampMs uint64) (ledgersim.Extension, error) {
		return p.ledger.ExtendChain(max(timestampMs, timestampMsMin)), nil
	})
	if err != nil {
		return ledger.BlockRef{}, err
	}
	return chainTip(extension.Branch).getHead().Ref(), nil
}

// Fork replaces the top depth blocks by a branch of depth+1, atomically on disk and for subscribers.
func (p *Producer) Fork(depth int, mode ledgerapi.ForkMode) (ledgerapi.Fork, error) {
	extension, err := p.extendChain(func(timestampMs uint64) (ledgersim.Extension, error) {
		return p.forkLedger(depth, mode, timestampMs)
	})
	if err != nil {
		return ledgerapi.Fork{}, err
	}
	return *extension.Fork, nil
}

func (p *Producer) forkLedger(depth int, mode ledgerapi.ForkMode, timestampMs uint64) (ledgersim.Extension, error) {
	fork, branch, err := p.ledger.Fork(depth, mode, timestampMs)
	if err != nil {
		return ledgersim.Extension{}, newBadRequest(err)
	}
	return ledgersim.Extension{Branch: branch, Fork: &fork}, nil
}

// StartSplit is ledgersim.Ledger.StartSplit. A restart or a new leader ends the split, and its rival loses.
func (p *Producer) StartSplit(depth int) error {
	return p.useLedgerAsLeader(func(*replication.Leadership) error {
		if err := p.ledger.StartSplit(depth); err != nil {
			return newBadRequest(err)
		}
		return nil
	})
}

func (p *Producer) extendChain(
	produce func(timestampMs uint64) (ledgersim.Extension, error),
) (extension ledgersim.Extension, err error) {
	err = p.useLedgerAsLeader(func(leadership *replication.Leadership) (err error) {
		// Encoding a snapshot holds the mutex. Before a block, that postpones the block; after
		// one, it would delay the admission of the transactions that answer the block.
		p.snapshots.saveIfDue(p.ledger)
		startTime := time.Now()
		extension, err = produce(uint64(startTime.UnixMilli()))
		if err != nil {
			return err
		}
		if err := p.commitUpdate(leadership, store.Update{Extension: extension}); err != nil {
			return err
		}
		p.stats.production.addSample(time.Since(startTime))
		return nil
	})
	if fork := extension.Fork; err == nil && fork != nil {
		p.config.Logger.Info("forked", "tip_height", fork.TipHeight, "depth", fork.Depth, "mode", fork.Mode,
			"dropped_count", fork.DroppedCount)
	}
	return extension, err
}

// SetHold starts or ends keeping address's transactions out of blocks. It survives a restart.
func (p *Producer) SetHold(address ledger.Address, isHeld bool) error {
	return p.useLedgerAsLeader(func(leadership *replication.Leadership) error {
		if err := p.ledger.SetHold(address, isHeld); err != nil {
			return newBadRequest(err)
		}
		return p.commitUpdate(leadership, store.Update{Holds: p.ledger.Holds()})
	})
}
