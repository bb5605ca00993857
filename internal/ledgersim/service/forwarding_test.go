package service_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestFollowerForwardsABurstOfQueriesOnABoundedNumberOfConnections(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	_, followers := f.waitForRoles()
	f.useReplica(followers[0])
	f.DialCount.Store(0)
	var queries sync.WaitGroup
	var successCount atomic.Int64
	for range 2 * replication.ForwardedRequestsMax {
		queries.Go(func() {
			if _, err := f.Client.GetAccount(t.Context(), servicetest.Recipient); err == nil { // A slow machine refuses some.
				successCount.Add(1)
			}
		})
	}
	queries.Wait()
	const dialCountMax = replication.ForwardedRequestsMax + 96 // Raft dials too.
	if successCount.Load() < httpapi.QuerySlotCount || f.DialCount.Load() > dialCountMax {
		t.Errorf("%d queries succeeded with %d dials, expected at least %d with at most %d",
			successCount.Load(), f.DialCount.Load(), httpapi.QuerySlotCount, dialCountMax)
	}
}

func TestEveryReplicaServesTheCommittedAccountWithoutTheMempool(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	payments := f.SignPayments(2)
	f.SubmitTransactions(f.Client, payments[0])
	head := f.ProduceBlocks(1)
	f.SubmitTransactions(f.Client, payments[1])
	for _, server := range f.Servers {
		expected := require.Value(server.Client.GetAccount(t.Context(), f.Keys[0].Address()))
		require.Equal(t, []uint64{head.Height, 1, 2}, []uint64{expected.Height, expected.Sequences[0], expected.PendingSequences[0]})
		expected.PendingSequences = expected.Sequences
		require.Equal(t, expected, require.Value(server.Client.GetCommittedAccount(t.Context(), expected.Address)))
	}
}

func TestEveryReplicaReportsTheServiceTimeOfASubmission(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	f.waitForRoles()
	for index, payment := range f.SignPayments(3) {
		var reported []time.Duration
		ctx := ledgerapi.WithServiceTimeHandler(t.Context(), func(serviceTime time.Duration) { reported = append(reported, serviceTime) })
		startTime := time.Now()
		require.Value(f.Servers[index].Client.SubmitTransactions(ctx, payment))
		if roundTrip := time.Since(startTime); len(reported) != 1 || reported[0] <= 0 || reported[0] > roundTrip {
			t.Errorf("replica %d reported %v, expected one service time within the round trip of %s", index, reported, roundTrip)
		}
	}
}
