package service

import (
	"context"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// AbortBlock builds a block, calls duringCommit in place of its commit, and discards it as a lost leadership would.
func (p *Producer) AbortBlock(duringCommit func()) {
	buildBlock := func(current *ledgersim.Ledger) (store.Update, error) {
		return store.Update{Extension: current.ExtendChain(0)}, nil
	}
	failCommit := func(store.Update) error {
		duringCommit()
		return replication.ErrLeadershipEnded
	}
	_ = p.replica.state.proposeUpdate(buildBlock, failCommit, func(error) error { return p.replica.recoverLedger() })
}

// PauseStorage delays the write of the next committed block until resume is called, as a slow disk would.
func (p *Producer) PauseStorage() (resume func()) {
	p.replica.feed.CommitMutex.RLock()
	return p.replica.feed.CommitMutex.RUnlock
}

// CallBeforeShardEncoding must precede every request for shards.
func (p *Producer) CallBeforeShardEncoding(hook func()) {
	p.replica.encoder.EncodeShards = func(block *ledgersim.Block) (*shard.Set, error) {
		hook()
		return p.replica.signers.encodeShards(block)
	}
}

// InjectPanic panics with the ledger's mutex held: after it has executed a block, or otherwise as an admission would.
func (p *Producer) InjectPanic(isInBlock bool) error {
	if !isInBlock {
		return p.replica.state.useLedger(func() error { panic("injected") })
	}
	return p.proposeUpdate(func(current *ledgersim.Ledger) (store.Update, error) {
		current.ExtendChain(0)
		panic("injected")
	})
}

func (p *Producer) BuildChainCopyPath() string { return p.replica.buildChainCopyPath() }

// RequestChainCopy returns the status code that another replica gets for path.
func (p *Producer) RequestChainCopy(path string) int {
	response, blocks := httptest.NewRecorder(), blockserver.NewRoutes(p.replica.feed, p.replica.encoder, p.replica.egress)
	p.replica.serveChainCopy(response, httptest.NewRequest(http.MethodGet, path, nil), blocks.Downloads[egress.ClassListed])
	return response.Code
}

func (p *Producer) LearnSignersTime(ctx context.Context) bool { return p.replica.learnSignersTime(ctx) }

func (p *Producer) ComputeBlockTime() time.Time { return p.replica.computeBlockTime() }

func (p *Producer) SuggestLeader(index int) { p.replica.group.SuggestLeaders([]int{index}) }

// GetLedger returns the ledger in memory, which each replay from the snapshot replaces.
func (p *Producer) GetLedger() (current *ledgersim.Ledger) {
	_ = p.replica.state.useLedger(func() error { current = p.replica.state.ledger; return nil }) // A failure returns nil.
	return current
}

func (c *Config) SetSuccessionDelay(delayMs uint64) { c.successionDelayMs = delayMs }
