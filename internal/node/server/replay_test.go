package server

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/history/historytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

// stallingLedger counts the running replays. While isStalled is set, the next one gets no block.
type stallingLedger struct {
	Ledger
	isStalled, hasOverlap atomic.Bool
	replayCount           atomic.Int32
}

func (l *stallingLedger) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	isStalled := l.isStalled.Swap(false)
	if l.replayCount.Add(1) > 1 {
		l.hasOverlap.Store(true)
	}
	defer l.replayCount.Add(-1)
	if isStalled {
		<-ctx.Done()
		return ctx.Err()
	}
	return l.Ledger.FollowBlocks(ctx, fromHeight, handle)
}

func (l *stallingLedger) wrapLedger(options *Options) { l.Ledger, options.Ledger = options.Ledger, l }

func (l *stallingLedger) waitForStall(t *testing.T) {
	waittest.WaitUntil(t, "a replay is stalled", func() bool { return !l.isStalled.Load() && l.replayCount.Load() == 1 })
}

func (n *testNode) requireStreamRestore() {
	var lastHeight uint64
	n.server.replayRecords(0, 10, func(records *history.Records) { lastHeight = records.Block.Height })
	require.Equal(n.t, 10, lastHeight)
}

func TestStreamRestoreWaitsForNoOtherReplay(t *testing.T) {
	t.Parallel() // It waits for a timer of the server, and asserts no duration.
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	var isVerifying atomic.Bool
	n := startPrunedNode(t, source.Network, func(options *Options) { options.IsVerifyingSnapshot = isVerifying.Load })
	n.waitForCompleteHistory()
	// Like a backfill on a full disk, this replay ignores its context.
	require.NoError(t, n.server.replaySlot.RunReplay(t.Context(), func(context.Context) error {
		n.requireStreamRestore()
		return nil
	}))
	isVerifying.Store(true)
	n.requireStreamRestore()
}

func TestStreamRestoreHoldsNoThirdCopyOfTheState(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		for range ledger.FinalityDepth {
			n.publishSigned()
		}
		started, results := make(chan struct{}), make(chan error, 1)
		var hasEnded atomic.Bool
		go func() {
			results <- n.server.RunVerification(t.Context(), func(ctx context.Context) error {
				close(started)
				<-ctx.Done()
				time.Sleep(2 * replayEndTimeout) // It is loading a large state.
				hasEnded.Store(true)
				return ctx.Err()
			})
		}()
		<-started
		hasReplayedAlone := false
		n.server.replayRecords(0, 1, func(*history.Records) { hasReplayedAlone = hasEnded.Load() })
		require.Equal(t, true, hasReplayedAlone)
		require.ErrorContains(t, <-results, "precedence")
	})
}

func TestStreamRestorePreemptsABackfillWhichThenStartsAgain(t *testing.T) {
	n, stalling := newTestNode(t, historytest.NewNetwork(t)), new(stallingLedger)
	for range 20 {
		n.ApplyBlock()
	}
	stalling.wrapLedger(&n.options)
	stalling.isStalled.Store(true)
	n.startServer()
	n.publishBlock()
	n.publishBlock()
	stalling.waitForStall(t)
	n.requireStreamRestore()
	n.waitForCompleteHistory()
}

func TestStreamRestoreAboveItsBlockLimitPreemptsNoReplay(t *testing.T) {
	const restoredBlocksMax = restoredMsMax / ledger.DefaultIntervalMs
	for blockCount, expectsPreemption := range map[uint64]bool{restoredBlocksMax: true, restoredBlocksMax + 1: false} {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			lastHeight := n.Genesis.Start.Height + blockCount
			require.NoError(t, n.server.replaySlot.RunReplay(t.Context(), func(ctx context.Context) error {
				n.server.replayRecords(lastHeight-1, lastHeight, func(*history.Records) {})
				require.Equal(t, expectsPreemption, ctx.Err() != nil)
				return nil
			}))
		})
	}
}

func TestStatementReplayYieldsToAVerification(t *testing.T) {
	source, stalling := startTestNode(t), new(stallingLedger)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	var isVerifying atomic.Bool
	n := startPrunedNode(t, source.Network, func(options *Options) {
		withShortWaitTimeout(options)
		stalling.wrapLedger(options)
		options.IsVerifyingSnapshot = isVerifying.Load
	})
	n.waitForCompleteHistory()
	path := "/v1/accounts/" + buyer.String() + "/statement"
	waitForResponse := func(statusCode int, text string) (response testResponse) {
		waittest.WaitUntil(t, http.StatusText(statusCode), func() bool {
			response = n.sendRequest(http.MethodGet, path, "")
			return response.statusCode == statusCode && strings.Contains(string(response.body), text)
		})
		return response
	}
	stalling.isStalled.Store(true)
	waitForResponse(http.StatusAccepted, "")
	stalling.waitForStall(t)
	isVerifying.Store(true)
	n.expectRefusal(waitForResponse(http.StatusServiceUnavailable, "precedence"), http.StatusServiceUnavailable, api.CodeHistoryUnavailable, "precedence")
	isVerifying.Store(false)
	require.Equal(t, string(source.sendRequest(http.MethodGet, path, "").body), string(waitForResponse(http.StatusOK, "").body))
}

func TestStatementReplayYieldsToABackfill(t *testing.T) {
	source, stalling := startTestNode(t), new(stallingLedger)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	n := startPrunedNode(t, source.Network, func(options *Options) {
		withShortWaitTimeout(options)
		stalling.wrapLedger(options)
	})
	n.waitForCompleteHistory()
	requestStatement := func() int {
		return n.sendRequest(http.MethodGet, "/v1/accounts/"+buyer.String()+"/statement", "").statusCode
	}
	stalling.isStalled.Store(true)
	waittest.WaitUntil(t, "the replay starts", func() bool { return requestStatement() == http.StatusAccepted })
	stalling.waitForStall(t)
	var hasBackfilled atomic.Bool
	go func() {
		hasBackfilled.Store(n.server.replaySlot.RunReplay(t.Context(), func(context.Context) error { return nil }) == nil)
	}()
	// The requests keep the stalled replay from its replayPollTimeout.
	waittest.WaitUntil(t, "the statement follows the backfill", func() bool { return requestStatement() == http.StatusOK && hasBackfilled.Load() })
	require.Equal(t, false, stalling.hasOverlap.Load())
}

func TestStreamRestoreOutlastsALedgerOutageAlsoIfPeersSupplyTheBlocks(t *testing.T) {
	for _, isRelayed := range []bool{false, true} {
		runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
			for range ledger.FinalityDepth {
				n.publishSigned()
			}
			stalling := new(stallingLedger)
			stalling.wrapLedger(&n.server.options)
			stalling.isStalled.Store(true)
			n.status.Store(&NodeStatus{State: api.StateLive, IsLedgerUnreachable: true, IsRelayed: isRelayed})
			defer time.AfterFunc(10*restoreTimeout, func() { n.status.Store(&NodeStatus{State: api.StateLive}) }).Stop()
			var lastHeight uint64
			n.server.replayRecords(0, 1, func(records *history.Records) { lastHeight = records.Block.Height })
			require.Equal(t, 1, lastHeight)
		})
	}
}
