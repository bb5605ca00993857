package service

import (
	"context"
	"net/http"
	"net/http/httptest"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const QuerySlotCount = querySlotCount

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
	p.replica.feed.commitMutex.RLock()
	return p.replica.feed.commitMutex.RUnlock
}

// CallBeforeShardEncoding must precede every request for shards.
func (p *Producer) CallBeforeShardEncoding(hook func()) {
	p.replica.encoder.encodeShards = func(block *ledgersim.Block) (*shard.Set, error) {
		hook()
		return p.replica.signers.encodeShards(block)
	}
}

// NewFailbackCheck returns the check that Run repeats, for a test that supplies the time.
func (m *Mirror) NewFailbackCheck() func(context.Context, time.Time) {
	return (&upstreamFailback{mirror: m}).checkUpstream
}

func (m *Mirror) GetUpstreamURL() string { return m.upstream.GetActiveURL() }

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

func (p *Producer) QueryAwaitsHeads(ctx context.Context) bool {
	return p.replica.group.QueryAwaitsHeads(ctx)
}

func (p *Producer) StepAtTime(timestamp time.Time) (ledger.BlockRef, error) {
	return p.stepAtTime(uint64(timestamp.UnixMilli()))
}

// BeginHeadCheck reports whether the check of the current term has a length.
func (p *Producer) BeginHeadCheck(ctx context.Context) bool {
	leadership, err := p.replica.group.WaitForLeadership(ctx)
	return err == nil && !p.replica.beginHeadCheck(leadership).endTime.IsZero()
}

// ExtendHeadCheck keeps a check that has begun from ending on a slow machine. A check without a length still has none.
func (p *Producer) ExtendHeadCheck(duration time.Duration) {
	if check := p.replica.headCheck.Load(); check != nil {
		extended := *check
		extended.endTime = check.endTime.Add(duration)
		p.replica.headCheck.Store(&extended)
	}
}

// DecideLostHeads completes the handling of heads that arrived at objectionTime.
func (p *Producer) DecideLostHeads(heads ledgerapi.SignedHeads, objectionTime time.Time) error {
	headers, err := heads.Verify(p.replica.genesis.ChainID, p.replica.genesis.ProducerKey)
	if err == nil {
		p.replica.failUnlessLossAccepted(errLostBlocks, heads, headers[len(headers)-1], objectionTime)
	}
	return err
}

func (p *Producer) BuildChainCopyPath() string { return p.replica.buildChainCopyPath() }

// RequestChainCopy returns the status code that another replica gets for path.
func (p *Producer) RequestChainCopy(path string) int {
	response, blocks := httptest.NewRecorder(), newBlockRoutes(p.replica.feed, p.replica.encoder, p.replica.egress)
	blocks.serveChainCopy(response, httptest.NewRequest(http.MethodGet, path, nil), p.replica.group)
	return response.Code
}

func (m *Mirror) SetSignerKeys(keys ...ledger.PublicKey) { m.signerKeys.Store(&keys) }

// WithSilenceTimeout replaces the time after which a new mirror counts an upstream as silent.
func (c MirrorConfig) WithSilenceTimeout(timeout time.Duration) MirrorConfig {
	c.silenceTimeout = timeout
	return c
}
