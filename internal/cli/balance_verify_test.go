package cli_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
)

func TestVerifiedBalanceIncludesANewDepositAndNoLieOfTheNode(t *testing.T) {
	s := startTraderSession(t)
	genesis, honestURL := *s.Network.Network.Exchange, s.Nodes()[0].URL
	for _, variable := range []string{"GENESIS", "OTHER_GENESIS"} {
		t.Setenv(variable, filepath.Join(t.TempDir(), "genesis.json"))
		require.NoError(t, os.WriteFile(os.Getenv(variable), require.Value(json.Marshal(genesis)), 0o600))
		genesis.Custody.Sequence++
	}
	t.Setenv("HONEST", honestURL)
	t.Setenv("FALSE_BALANCES", startTamperingProxy(t, honestURL, tamperRoute("balances", func(b *api.Balances) { b.Balances[0].Available = "999999.000" })))
	t.Setenv("FALSE_PROOFS", startTamperingProxy(t, honestURL, tamperRoute("proof", func(p *api.BalanceProof) { p.Leaves[0][ledger.AddressSize] ^= 1 })))
	const verify, expected = "balance --verify --genesis $GENESIS ", `Proved by .*COIN +25\.000 +0\.000`

	s.requireOutput(0, "deposit 25 COIN", "")
	s.requireOutput(0, verify, expected)
	s.requireOutput(0, verify+"--json", `"available": ?"25\.000"`)
	s.requireOutput(0, "balance --node $FALSE_BALANCES", `COIN +999,?999\.000`)
	s.requireOutput(0, verify+"--node $FALSE_BALANCES", expected)
	s.requireOutput(0, verify+"--node $FALSE_PROOFS --node $HONEST", expected)
	s.requireOutput(1, verify+"--node $FALSE_PROOFS", "invalid proof")
	s.requireOutput(1, verify+"$CUSTODY", "has no account")
	s.requireOutput(1, "balance --verify --genesis $OTHER_GENESIS", "another genesis")
	s.requireOutput(1, "balance --verify", "needs --genesis")
	s.requireOutput(1, "balance --genesis $GENESIS", "need --verify")

	// By this header the producer key has retired at block 1, so the node's chain is that of a retired key.
	nextKey, block := ledger.NewPrivateKey(ledger.Seed{1}), ledger.Block{Header: ledger.Header{Height: 1, IntervalMs: 1}}
	block.HandOver(genesis.ChainID, s.Network.Network.Producer, nextKey.PublicKey())
	block.Height += ledger.FinalityDepth
	block.Sign(genesis.ChainID, nextKey)
	described := s.Network.Network.Exchange.DescribeNetwork()
	firstID := described.ComputeID()
	described.ProducerKey = nextKey.PublicKey()
	t.Setenv("FIRST_ID", firstID.String())
	t.Setenv("NEXT_ID", described.ComputeID().String())
	t.Setenv("SHOWS_HANDOVER", startTamperingProxy(t, honestURL, tamperRoute("network", func(n *api.Network) { n.SignedHead = block.EncodeHeader() })))
	saveNetwork := func(network keyfile.Network) {
		require.NoError(t, keyfile.SaveNetwork(os.Getenv("KALDERA_KEY"), genesis.ChainID, network))
	}

	// HANDOVER-1: the id of the next key excludes the retired one, although no handover is stored.
	saveNetwork(keyfile.Network{ID: described.ComputeID()})
	s.requireOutput(1, verify, "no balance is proved.*expected "+described.ComputeID().String())
	s.requireOutput(0, verify+"--network-id $FIRST_ID", expected)
	require.Equal(t, firstID, require.Value(keyfile.LoadNetworks(os.Getenv("KALDERA_KEY")))[genesis.ChainID].ID)
	s.requireOutput(1, verify+"--network-id $NEXT_ID", "no balance is proved.*expected "+described.ComputeID().String())
	s.requireOutput(1, verify+"--network-id $NEXT_ID --node $SHOWS_HANDOVER", "is retired")
	s.requireOutput(1, "balance --verify --genesis $OTHER_GENESIS", "id belongs to another genesis")

	// The command stores what its verifier has learned, which must not depend on the id.
	verifier := proof.NewVerifier(s.Network.Network.Exchange)
	_, err := require.Value(client.New(os.Getenv("SHOWS_HANDOVER"))).WithNetworkID(described.ComputeID()).GetVerifiedBalances(t.Context(), verifier, s.Network.Network.TraderKey(0).Address())
	require.ErrorContains(t, err, "is retired")
	handovers, _ := verifier.GetHandovers()
	require.Equal(t, 1, handovers.Len())

	saveNetwork(keyfile.Network{ID: firstID, HandoverProof: block.EncodeHeader()})
	s.requireOutput(1, verify, "is retired")
}
