package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSettlementNamesTheLocationsWhoseLossStopsPayouts(t *testing.T) {
	// The threshold is 8 of 10.
	n := newWarmNetwork(t, 10)
	declareLocations := func(locations ...protocol.Location) []api.Concentration {
		for index, location := range locations {
			n.nodes[index].config.Location = location
		}
		n.restartNodes(n.nodes[:len(locations)]...)
		n.produceBlocks(int(n.Exchange.Parameters[protocol.HeartbeatIntervalBlocks]) + 2)
		return n.nodes[9].GetSettlement().Concentrations
	}
	west, east := protocol.Location{Region: "west", Provider: "acme"}, protocol.Location{Region: "east", Provider: "acme"}
	require.Equal(t, []api.Concentration{{Kind: "provider", Name: "acme", BasisPoints: 5_000}, {Kind: "region", Name: "west", BasisPoints: 3_000}},
		declareLocations(west, west, west, east, east))
	require.Equal(t, nil, declareLocations(protocol.Location{}, protocol.Location{Region: "west"}, protocol.Location{Region: "west"}))

	n.stopNodes(n.nodes[1:3]...)
	n.sealWithdrawals(1)
	n.requirePayouts(1)
}
