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

func TestEVMGenesisHasEVMKeysAndOneHashForAllDerivers(t *testing.T) {
	decodeGenesis := func(modify func(*protocol.Genesis)) (*protocol.Genesis, error) {
		return protocol.DecodeGenesis(encodeSampleGenesis(t, func(g *protocol.Genesis) {
			g.ChainID, g.Operators[0].SigningKey = evmChainID, ledger.NewEVMPublicKey(ledger.Address{5})
			modify(g)
		}))
	}
	first := require.Value(decodeGenesis(func(*protocol.Genesis) {}))
	second := require.Value(decodeGenesis(func(g *protocol.Genesis) { g.ProducerKey[1]++ }))
	require.Equal(t, first.ComputeHash(), second.ComputeHash())

	_, err := decodeGenesis(func(g *protocol.Genesis) { g.Operators[0].SigningKey = ledger.PublicKey{5} })
	require.ErrorContains(t, err, "must be a secp256k1 key")
	_, err = decodeGenesis(func(g *protocol.Genesis) { g.ChainID = "test" })
	require.ErrorContains(t, err, "must be a secp256k1 key")
	_, err = decodeGenesis(func(g *protocol.Genesis) { g.Parameters[protocol.RulesVersion] = 4 })
	require.ErrorContains(t, err, "name the seats' owners")
}
