package service_test

import (
	"errors"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func TestAdmissionAndQueriesContinueDuringACommitAndHideItsBlock(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	payments := f.SignPayments(2)
	f.SubmitTransactions(f.Client, payments[0])
	var resubmissionErr, queryErr error
	var results []ledger.SubmitResult
	var account ledger.Account
	var requests sync.WaitGroup
	f.AbortBlock(func() {
		f.SubmitTransactions(f.Client, payments[1])
		f.ExpectStatus(payments[0], ledgerapi.StatePending, 0)
		require.Equal(t, 0, require.Value(f.Client.GetAccount(t.Context(), f.Keys[2].Address())).Height)
		requests.Go(func() { account, queryErr = f.Client.GetAccount(t.Context(), servicetest.Recipient) })
		requests.Go(func() { results, resubmissionErr = f.Client.SubmitTransactions(t.Context(), payments[0]) })
		waittest.WaitUntil(t, "the resubmission has met the uncommitted block", func() bool {
			return require.Value(f.Client.GetStats(t.Context())).SubmitCounts[ledger.SubmitSequenceConsumed] == 1
		})
	})
	requests.Wait()
	if resubmissionErr == nil || account.Exists {
		t.Errorf("results are %+v and the recipient is %+v (error: %v), expected no effect of the aborted block", results, account, queryErr)
	}
	f.SubmitTransactions(f.Client, payments...)
}

func TestSubmissionToAFollowerWaitsThroughAnElection(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	f.useReplica(followers[0])
	isFollowing, streamErrors := make(chan struct{}), make(chan error, 1)
	go func() {
		streamErrors <- f.Client.FollowBlocks(t.Context(), 0, func(ledger.BlockUpdate) error { close(isFollowing); return nil })
	}()
	<-isFollowing
	f.SetIsolated(leader, true)
	payment := f.SignPayments(1)[0]
	f.SubmitTransactions(f.Client, payment)
	f.WaitForLeader(followers...)
	f.ExpectStatus(payment, ledgerapi.StatePending, 0)
	require.Equal(t, true, errors.Is(<-streamErrors, ledgerhttp.ErrLeaderChanged))
}

func TestPanicDiscardsTheMempoolAndEndsTheStreams(t *testing.T) {
	for _, isInBlock := range []bool{false, true} {
		f := servicetest.NewFixture(t, 2, service.Config{})
		payment, stream := f.SignPayments(1)[0], servicetest.SubscribeToBlocks(t, f.Client, 0)
		stream.ExpectBlocks(0, 0, 0)
		f.SubmitTransactions(f.Client, payment)
		term := require.Value(f.Client.GetReplicaStatus(t.Context())).Term
		require.ErrorContains(t, f.InjectPanic(isInBlock), "injected")
		waittest.WaitUntil(t, "a new term has begun", func() bool { return require.Value(f.Client.GetReplicaStatus(t.Context())).Term > term })
		_, isOpen := <-stream.Updates
		require.Equal(t, false, isOpen)
		f.SubmitTransactions(f.Client, payment)
		f.ProduceBlocks(1)
		f.ExpectStatus(payment, ledgerapi.StateIncluded, 1)
	}
}
