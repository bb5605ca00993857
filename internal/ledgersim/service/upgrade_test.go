package service_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

func requestUpgrade(t *testing.T, client *ledgerhttp.Client) (ledger.BlockRef, error) {
	return client.UpgradeHeaders(t.Context(), ledgerapi.SignUpgradeRequest(ledgertest.ChainID, ledgertest.NewProducerKey(), false))
}

// listIntervals returns the IntervalMs of each block from 1 to lastHeight.
func listIntervals(t *testing.T, client *ledgerhttp.Client, lastHeight uint64) (intervalsMs []uint64) {
	for height := uint64(1); height <= lastHeight; height++ {
		intervalsMs = append(intervalsMs, require.Value(ledger.DecodeBlock(require.Value(client.GetBlock(t.Context(), height)))).IntervalMs)
	}
	return intervalsMs
}

func TestUpgradeSurvivesRestartsAndForksAndReachesAMirror(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixtureWithVersion(t, 1, 2, service.Config{IsManual: true, BlockInterval: 250 * time.Millisecond})
	f.ProduceBlocks(2)
	f.RestartServer()
	f.ProduceBlocks(1)
	first := require.Value(requestUpgrade(t, f.Client))
	require.Equal(t, first, require.Value(requestUpgrade(t, f.Client)))
	require.Equal(t, []uint64{0, 0, 0, 250}, listIntervals(t, f.Client, first.Height))

	f.Config.BlockInterval = 500 * time.Millisecond
	f.RestartServer()
	mirror := f.StartMirror(t.TempDir(), f.URL)
	mirror.WaitForBlock(first.Height)
	fork := require.Value(f.Fork(2, ledgerapi.ForkReorder))
	mirror.WaitForBlock(fork.TipHeight)
	require.Equal(t, []uint64{0, 0, 500, 500, 500}, listIntervals(t, mirror.Client, fork.TipHeight))
}

func TestUpgradeNeedsTheProducersSignature(t *testing.T) {
	t.Parallel()
	f := servicetest.NewFixtureWithVersion(t, 1, 2, service.Config{IsManual: true})
	escalated := ledgerapi.SignUpgradeRequest(ledgertest.ChainID, ledgertest.NewProducerKey(), false)
	escalated.IsForced = true
	for _, request := range []ledgerapi.UpgradeRequest{escalated, ledgerapi.SignUpgradeRequest(ledgertest.ChainID, f.Keys[0], true)} {
		_, err := f.Client.UpgradeHeaders(t.Context(), request)
		servicetest.ExpectStatusCode(t, err, http.StatusForbidden)
	}
	require.Equal(t, []uint64{0}, listIntervals(t, f.Client, f.ProduceBlocks(1).Height))
}

func TestUpgradeThroughAFollowerSurvivesAFailover(t *testing.T) {
	t.Parallel()
	config := service.Config{IsManual: true}
	config.Membership.ElectionWaitTimeout = servicetest.HangTimeout
	single := servicetest.NewFixtureWithVersion(t, 1, 2, config)
	require.NoError(t, single.Close())
	f := &replicaFixture{single, ledgertest.NewReplicaSet(t, single.Directory, 3, config), []int{0, 1, 2}}
	f.Start(f.indexes...)
	leader, followers := f.waitForRoles()
	client := f.Servers[followers[0]].Client
	require.Value(requestUpgrade(t, client))
	f.Stop(leader)
	f.useReplica(f.WaitForLeader(followers...))
	require.Equal(t, []uint64{ledger.DefaultIntervalMs, ledger.DefaultIntervalMs}, listIntervals(t, f.Client, f.ProduceBlocks(1).Height))
}
