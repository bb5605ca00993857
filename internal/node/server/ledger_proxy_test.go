package server

import (
	"context"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const leaderHeight = 1000

// followerLedger answers GetAccount at leaderHeight, and GetCommittedAccount at committedHeight or with committedErr.
type followerLedger struct {
	Ledger
	committedHeight uint64
	committedErr    error
}

func (followerLedger) GetAccount(context.Context, ledger.Address) (ledger.Account, error) {
	return ledger.Account{Height: leaderHeight}, nil
}

func (l followerLedger) GetCommittedAccount(context.Context, ledger.Address) (ledger.Account, error) {
	return ledger.Account{Height: l.committedHeight}, l.committedErr
}

func TestWalletReadWithoutTheTableAsksTheLeaderOnlyIfTheReplicaCannotAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		follower       followerLedger
		isFresh        bool
		expectedHeight uint64
	}{
		"current replica": {followerLedger{committedHeight: 500}, false, 500},
		"fresh read":      {followerLedger{committedHeight: 500}, true, leaderHeight},
		"lagging replica": {followerLedger{}, false, leaderHeight},
		"earlier release": {followerLedger{committedErr: ledger.ErrNotFound}, false, leaderHeight},
	} {
		t.Run(name, func(t *testing.T) {
			n := startTestNode(t, func(options *Options) {
				test.follower.Ledger = options.Ledger
				options.Ledger = test.follower
			})
			n.publishBlock()
			if test.expectedHeight != leaderHeight {
				for range concurrentSignerProxyCallsMax { // As if polls waited for the leader.
					require.Equal(t, true, n.server.ledgerProxy.slots.acquireWorker(t.Context(), "other"))
				}
			}
			require.Equal(t, test.expectedHeight, getJSON[api.LedgerAccount](n, "/v1/ledger/accounts/%s?fresh=%t", buyer, test.isFresh).Height)
		})
	}
}

func TestPollsOfAnotherNodesPendingTransactionAskTheLedgerOnceForEachBlock(t *testing.T) {
	n, id := startTestNode(t), ledger.Hash{1}
	n.ledger.statuses.Store(id, ledgerapi.TransactionStatus{State: ledgerapi.StatePending})
	for blockIndex := range uint64(2) {
		n.publishBlock()
		for range 3 {
			require.Equal(t, api.TransactionPending, getJSON[api.TransactionLookup](n, "/v1/transactions/%s", id).Status)
			require.Equal(t, api.TransactionPending, getJSON[api.LedgerTransaction](n, "/v1/ledger/transactions/%s", id).Status)
		}
		require.Equal(t, blockIndex+1, n.server.ledgerProxy.callCount.Load())
	}
	n.ledger.statuses.Delete(id)
	n.server.HandleLedgerConnect()
	require.Equal(t, api.TransactionUnknown, getJSON[api.LedgerTransaction](n, "/v1/ledger/transactions/%s", id).Status)
}
