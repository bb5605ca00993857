package service_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestStalledSubscriberDoesNotHoldAReplicasSendWindow(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	leader, followers := f.waitForRoles()
	f.Stop(followers[0]) // The pongs of one replica suffice.
	f.useReplica(f.WaitForLeader(leader, followers[1]))
	stalled := servicetest.SubscribeToBlocks(t, f.Client, 0)
	// The blocks have 12 MB, which exceeds the initial window and the socket buffers.
	operations := slices.Repeat(ledgertest.NewData(strings.Repeat("x", ledger.DataBytesMax)), 60)
	var head ledger.BlockRef
	for sequence := range uint64(48) {
		f.SubmitTransactions(f.Client, ledgertest.SignOperations(f.Keys[1], 0, sequence, operations))
		head = f.ProduceBlocks(1)
	}
	require.Equal(t, head.Hash, followChain(servicetest.SubscribeToBlocks(t, f.Client, 0), head.Height))
	require.Equal(t, head.Hash, followChain(stalled, head.Height))
}
