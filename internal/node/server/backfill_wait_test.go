package server

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// statusTableLedger fails a query for an id that statusesByID lacks.
type statusTableLedger struct {
	*stubLedger
	statusesByID map[ledger.Hash]ledgerapi.TransactionStatus
}

func (l statusTableLedger) GetTransactionStatus(_ context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	status, found := l.statusesByID[id]
	if !found {
		return status, io.ErrUnexpectedEOF
	}
	return status, nil
}

func TestWaitReportsUnknownDuringABackfillOnlyIfNoMissingBlockHasTheTransaction(t *testing.T) {
	source := startTestNode(t)
	for range 10 {
		source.publishBlock()
	}
	missingID, absentID, futureID, unansweredID := ledger.Hash{1}, ledger.Hash{2}, ledger.Hash{3}, ledger.Hash{4}
	n := newTestNode(t, source.Network)
	n.options.Ledger = statusTableLedger{n.ledger, map[ledger.Hash]ledgerapi.TransactionStatus{
		missingID: {State: ledgerapi.StateFinal, Height: 1},
		absentID:  {State: ledgerapi.StateUnknown},
		futureID:  {State: ledgerapi.StateIncluded, Height: 12},
	}}
	requireUnknown := func(id ledger.Hash) {
		t.Helper()
		stage, _ := n.waitForFirstUpdate(t, id)
		require.Equal(t, api.StageUnknown, stage)
	}
	func() {
		n.backfillMutex.Lock()
		defer n.backfillMutex.Unlock()
		n.startServer()
		n.publishBlock()
		getJSON[api.Page[api.Ticker]](n, "/v1/tickers") // It waits until the history has the block.
		for _, id := range []ledger.Hash{missingID, unansweredID} {
			stage, err := n.waitForFirstUpdate(t, id)
			require.Equal(t, "", stage)
			require.Equal(t, true, hasCode(err, api.CodeHistoryUnavailable))
		}
		requireUnknown(absentID)
		requireUnknown(futureID)
	}()
	for range ledger.FinalityDepth {
		n.publishBlock() // The backfill reads only final blocks.
	}
	n.waitForCompleteHistory()
	requireUnknown(unansweredID)
}

func (n *testNode) waitForFirstUpdate(t *testing.T, id ledger.Hash) (stage api.Stage, err error) {
	w := waiter{server: n.server, waits: []transactionWait{{id: id}}, until: api.StageFinal}
	err = w.run(newClientContext(t, "client"), func(update *api.SubmissionUpdate) error {
		stage = update.Transactions[0].Stage
		return io.EOF
	})
	return stage, err
}

func startPrunedNodeWithStatuses(t *testing.T, statusesByID map[ledger.Hash]ledgerapi.TransactionStatus) *testNode {
	source := startTestNode(t)
	source.publishRandomBlocks(rand.New(rand.NewPCG(6, 0)), 50)
	n := startPrunedNode(t, source.Network, func(options *Options) { options.Ledger = statusTableLedger{source.ledger, statusesByID} })
	n.waitForCompleteHistory()
	return n
}

func TestWaitForAPrunedOutcomeIsNotUnknown(t *testing.T) {
	prunedID, absentID := ledger.Hash{1}, ledger.Hash{2}
	n := startPrunedNodeWithStatuses(t, map[ledger.Hash]ledgerapi.TransactionStatus{
		prunedID: {State: ledgerapi.StateFinal, Height: 1},
		absentID: {State: ledgerapi.StateUnknown},
	})
	_, err := n.waitForFirstUpdate(t, prunedID)
	require.ErrorContains(t, err, "has deleted its outcome")
	stage, _ := n.waitForFirstUpdate(t, absentID)
	require.Equal(t, api.StageUnknown, stage)
}

func TestWaitForAPrunedOutcomeIsNotUnknownWithoutTheLedger(t *testing.T) {
	n := startPrunedNodeWithStatuses(t, nil)
	stage, err := n.waitForFirstUpdate(t, computeID(n.Events[0].Source.Transactions[0]))
	require.Equal(t, "", stage)
	require.Equal(t, true, hasCode(err, api.CodeHistoryUnavailable))
}

// The gap that stays meanwhile is an expected failure of CORE-170.
func TestBackfillLoadsNoStateUntilItFitsInMemory(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		var hasMemory atomic.Bool
		n.server.options.checkSecondState = func() error {
			if !hasMemory.Load() {
				return errors.New("too little memory")
			}
			return nil
		}
		const missingCount = 10
		for range missingCount {
			n.ApplyBlock()
		}
		for range ledger.FinalityDepth + 1 {
			n.publishBlock()
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, true, n.server.history.CountUnsavedBlocks() >= missingCount)
		hasMemory.Store(true)
		time.Sleep(time.Minute)
		require.Equal(t, 0, n.server.history.CountUnsavedBlocks())
	})
}
