package protocol_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

var evmChainID = ledger.FormatEVMChainID(1337, ledger.Address{3})

func TestKeyProofNeedsTheKeyTypeOfItsChain(t *testing.T) {
	stored, owner := ledger.NewPrivateKey(ledger.Seed{1}), ledger.Address{4}
	for _, chainID := range []ledger.ChainID{"test", evmChainID} {
		for _, key := range []*ledger.PrivateKey{stored, ledger.NewEVMPrivateKey(stored.Seed())} {
			isExpected := key.PublicKey() == stored.DeriveSigningKey(chainID).PublicKey()
			require.Equal(t, isExpected, protocol.NewSetSigningKey(chainID, owner, key).VerifyProof(chainID, owner))
		}
	}
}

func decodeEVMGenesis(t *testing.T, modify func(*protocol.Genesis)) (*protocol.Genesis, error) {
	return protocol.DecodeGenesis(encodeSampleGenesis(t, func(g *protocol.Genesis) {
		g.ChainID, g.ProducerKey = ledger.FormatEVMChainID(1337, g.Custody.Address), ledger.PublicKey{}
		g.Operators[0].SigningKey = ledger.NewEVMPublicKey(ledger.Address{5})
		g.EVM = &ledger.EVMParameters{BlocksPerHeight: 2, Coins: []ledger.EVMCoin{
			{Symbol: "COIN", Token: ledger.Address{6}, Scale: 1e9}, {Symbol: "USD", Token: ledger.Address{7}, Scale: 1},
		}}
		modify(g)
	}))
}

func TestEVMNetworkIDCoversTheContractAndNoDeriverKey(t *testing.T) {
	genesis := require.Value(decodeEVMGenesis(t, func(*protocol.Genesis) {}))
	network := genesis.DescribeNetwork()
	require.Equal(t, network.ComputeID(), genesis.WithDeriverKey(ledger.PublicKey{1}).DescribeNetwork().ComputeID())
	require.Equal(t, network, require.Value(protocol.DecodeNetwork(network.Encode())))
	for _, modify := range []func(*protocol.Genesis){
		func(g *protocol.Genesis) { g.EVM.BlocksPerHeight++ },
		func(g *protocol.Genesis) { g.EVM.Coins[0].Token[1]++ },
		func(g *protocol.Genesis) { g.EVM.Coins[1].Scale++ },
	} {
		require.Equal(t, false, require.Value(decodeEVMGenesis(t, modify)).ComputeHash() == network.GenesisHash)
	}
}

func TestInvalidEVMGenesisIsRefused(t *testing.T) {
	for expected, modify := range map[string]func(*protocol.Genesis){
		"must be a secp256k1 key":       func(g *protocol.Genesis) { g.Operators[0].SigningKey = ledger.PublicKey{5} },
		"an Ed25519 key on any other":   func(g *protocol.Genesis) { g.ChainID, g.EVM, g.ProducerKey = "test", nil, ledger.PublicKey{1} },
		"name the seats' owners":        func(g *protocol.Genesis) { g.Parameters[protocol.RulesVersion] = 4 },
		"a setting of each node":        func(g *protocol.Genesis) { g.ProducerKey = ledger.PublicKey{1} },
		"evm must be present":           func(g *protocol.Genesis) { g.EVM = nil },
		"does not name custody.address": func(g *protocol.Genesis) { g.Custody.Address[1]++ },
		"blocks_per_height is 0":        func(g *protocol.Genesis) { g.EVM.BlocksPerHeight = 0 },
		"USD must be in evm.coins":      func(g *protocol.Genesis) { g.EVM.Coins[1].Symbol = "EUR" },
	} {
		_, err := decodeEVMGenesis(t, modify)
		require.ErrorContains(t, err, expected)
	}
}
