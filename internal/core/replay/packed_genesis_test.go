package replay_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestPackedGenesisStartsTheSameChain(t *testing.T) {
	for _, traderCount := range []int{0, 300} {
		genesis := replaytest.NewGenesis(3, traderCount)
		packed := *genesis
		packed.PackAllocations()
		require.Equal(t, 0, len(packed.Allocations))
		require.Equal(t, genesis.ComputeSupplies(), packed.ComputeSupplies())
		require.Equal(t, genesis.ComputeRecordCountMax(protocol.AccountsMax), packed.ComputeRecordCountMax(protocol.AccountsMax))
		require.Equal(t, require.Value(replay.New(genesis)).Head(), require.Value(replay.New(&packed)).Head())
	}
}
