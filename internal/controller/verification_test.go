package controller

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestEachKeyOfTheAuthorityAttestsOnceAndOnlyWithAValidSignature(t *testing.T) {
	genesis := replaytest.NewGenesis(4, 0)
	checkpoint := protocol.Checkpoint{Height: 7, StateHash: ledger.Hash{1}}
	sign := func(index int) protocol.Attestation {
		return protocol.SignCheckpoint(genesis.ChainID, checkpoint, replaytest.SigningKey(index))
	}
	forged := sign(1)
	forged.Key = replaytest.SigningKey(2).PublicKey()
	half := []protocol.Attestation{
		sign(0), sign(1), sign(1), sign(4), forged,
		protocol.SignCheckpoint(genesis.ChainID, protocol.Checkpoint{Height: 7}, replaytest.SigningKey(2)),
		protocol.SignCheckpoint("another-chain", checkpoint, replaytest.SigningKey(3)),
	}
	authority := &registry.NewGenesisSet(genesis).Authority
	for expectedCount, attestations := range map[int][]protocol.Attestation{2: half, 3: append(half, sign(2))} {
		verified, weight := verifyAttestations(genesis.ChainID, checkpoint, authority, nil, attestations)
		require.Equal(t, expectedCount, len(verified))
		require.Equal(t, uint64(expectedCount)*authority.Keys[0].Weight, weight)
	}
}
