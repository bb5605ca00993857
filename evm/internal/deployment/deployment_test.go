package deployment_test

import (
	"encoding/json"
	"testing"

	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/evm/internal/evmtest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDecodeNamesTheInvalidField(t *testing.T) {
	for expected, modify := range map[string]func(*deployment.Deployment){
		"version 3":              func(d *deployment.Deployment) { d.Version = 3 },
		"chain_number is 0":      func(d *deployment.Deployment) { d.ChainNumber = 0 },
		"blocks_per_height is 0": func(d *deployment.Deployment) { d.BlocksPerHeight = 0 },
		"interval_ms is 0":       func(d *deployment.Deployment) { d.IntervalMs = 0 },
		"start has no hash":      func(d *deployment.Deployment) { d.Start.Hash[0] = 0 },
		"coins has 1 elements":   func(d *deployment.Deployment) { d.Coins = d.Coins[:1] },
		"the same token":         func(d *deployment.Deployment) { d.Coins[1].Token = d.Coins[0].Token },
		"has scale 0":            func(d *deployment.Deployment) { d.Coins[1].Scale = 0 },
		"threshold is 0":         func(d *deployment.Deployment) { d.Authority.Threshold = 0 },
	} {
		modified := evmtest.NewLogFactory().Deployment
		require.Equal(t, modified, require.Value(deployment.Decode(require.Value(json.Marshal(modified)))))
		modify(modified)
		_, err := deployment.Decode(require.Value(json.Marshal(modified)))
		require.ErrorContains(t, err, expected)
	}
}

func TestExchangeKeepsTheDerivationOfItsGenesis(t *testing.T) {
	for rulesVersion, expected := range map[uint64]uint64{5: 1, 6: 2} {
		genesis := &protocol.Genesis{Parameters: protocol.Parameters{protocol.RulesVersion: rulesVersion}}
		deployed := evmtest.NewLogFactory().Deployment
		deployed.Version = deployment.SelectVersion(genesis)
		require.Equal(t, expected, require.Value(deployment.Decode(require.Value(json.Marshal(deployed)))).Version)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(require.Value(json.Marshal(evmtest.NewLogFactory().Deployment)))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := deployment.Decode(encoded); err == nil {
			require.Equal(t, decoded, require.Value(deployment.Decode(require.Value(json.Marshal(decoded)))))
		}
	})
}
