package launch

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLaunchHasFullCoverUnlessItDeclines(t *testing.T) {
	type choices = map[protocol.Parameter]uint64
	for _, test := range []struct {
		parameters          choices
		expectedBasisPoints uint64
	}{
		{nil, 10_000},
		{choices{protocol.SignersMin: 25}, 10_000},
		{choices{protocol.SignersMin: 4}, 0},
		{choices{protocol.CustodyCap: 5}, 0},
		{choices{protocol.CustodyCapBasisPoints: 0}, 0},
		{choices{protocol.SignersMin: 4, protocol.CustodyCapBasisPoints: 30_000}, 30_000},
	} {
		options := Options{Parameters: test.parameters}
		genesis := &protocol.Genesis{Catalog: protocol.NewDefaultCatalog()}
		genesis.Parameters = options.newParameters(genesis.Profile())
		require.NoError(t, options.applyChoices(genesis))
		require.Equal(t, test.expectedBasisPoints, genesis.Parameters[protocol.CustodyCapBasisPoints])
	}
}

func TestSummaryStatesTheForfeitAndTheCap(t *testing.T) {
	fixture := newLaunchFixture(t)
	fixture.options.IsDryRun, fixture.options.Parameters[protocol.CustodyCapBasisPoints] = true, 20_000
	summary := require.Value(fixture.assemble())
	bond, genesis := summary.Genesis.Operators[0].Bond, summary.Genesis
	require.Equal(t, genesis.FormatAmount(genesis.BondAsset, 2*bond), summary.ForfeitMin)
	require.Equal(t, genesis.FormatAmount(genesis.BondAsset, 4*bond), summary.CustodyCap)
}
