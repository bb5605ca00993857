package launch

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestGenesisTakesTheProfileOfItsLedgerAndFitsNoOther(t *testing.T) {
	t.Parallel()
	f := newProfileFixture(t, ledger.ProfileFast)
	f.options.Profile = new(ledger.ProfileStandard)
	_, err := f.assemble()
	require.ErrorContains(t, err, "the ledger has profile fast, not standard")

	f.options.Profile, f.options.Parameters[protocol.SilenceBlocks] = nil, 60
	_, err = f.assemble()
	require.ErrorContains(t, err, "silence_blocks is 60, expected 120")

	delete(f.options.Parameters, protocol.SilenceBlocks)
	genesis := require.Value(f.assemble()).Genesis
	require.Equal(t, 250, genesis.BlockIntervalMs)
	require.Equal(t, 7*ledger.DayMs/250, genesis.Parameters[protocol.UnbondingBlocks])
	require.Equal(t, 250, require.Value(ledger.DecodeHeader(require.Value(f.Client.GetInfo(t.Context())).SignedHead)).IntervalMs)

	genesis.BlockIntervalMs = 0
	_, err = Verify(t.Context(), f.Client, genesis, f.options.Entries)
	require.ErrorContains(t, err, `the profile (block_interval_ms) is "standard" in the genesis and "fast" on the ledger`)
}
