package service_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestSuccessorReceivesTheMempool(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	successor, payments := f.Servers[followers[1]], f.SignPayments(3)
	f.SubmitTransactions(f.Client, payments...)
	require.NoError(t, f.Client.SetHold(t.Context(), payments[0].Transaction.Sender, true))
	waittest.WaitUntil(t, "the suggested replica leads", func() bool {
		for range consensus.FastElectionTicks / 2 {
			f.Servers[leader].SuggestLeader(followers[1])
			f.SendTick(leader)
		}
		// A commit shows the leader its majority, and lets it hand over. It fails from then on.
		_, _ = f.Servers[leader].Step()
		return require.Value(successor.Client.GetReplicaStatus(t.Context())).IsLeader
	})
	waittest.WaitUntil(t, "the successor has the transactions", func() bool {
		return require.Value(successor.Client.GetStats(t.Context())).PendingCount == len(payments)
	})
	require.NoError(t, f.Client.SetHold(t.Context(), payments[0].Transaction.Sender, false))
	require.Equal(t, []bool{false, true}, []bool{require.Value(f.Client.GetInfo(t.Context())).IsLeader, require.Value(successor.Client.GetInfo(t.Context())).IsLeader})
	head := require.Value(f.Client.Step(t.Context()))
	for _, payment := range payments {
		f.ExpectStatus(payment, ledgerapi.StateIncluded, head.Height)
	}
}
