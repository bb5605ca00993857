package proof

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestErrorNamesTheMalformedPart(t *testing.T) {
	network := newNetwork(t, 18)
	network.produceUntil(14)
	for expected, modify := range map[string]func(*testCase){
		"has 3 leaves":   func(c *testCase) { c.Proof.Leaves = c.Proof.Leaves[:3] },
		"has 2 siblings": func(c *testCase) { c.Proof.Siblings[0] = c.Proof.Siblings[0][:2] },
		"and 16 levels":  func(c *testCase) { c.Proof.Siblings = slices.Repeat(c.Proof.Siblings[:1], 16) },
		"it is altered":  func(c *testCase) { c.Proof.Siblings = slices.Repeat(c.Proof.Siblings[:1], 15) },
		"sign":           func(c *testCase) { c.Certificate.Descendants[1][100]++ },
	} {
		received := network.requestProof(getAddress(0))
		modify(&received)
		_, err := received.verifyBalances(NewVerifier(network.chain.Genesis()))
		require.ErrorContains(t, err, expected)
	}
}

func TestCheckpointLiesFromTheStartBlockToBelowItsOwnBlock(t *testing.T) {
	for height, isValid := range map[uint64]bool{0: true, 1: false} {
		network, checkpoint := newNetwork(t, 1), protocol.Checkpoint{Height: height, StateHash: ledger.Hash{1}}
		genesis, operation := network.chain.Genesis(), ledger.Operation{Data: protocol.EncodeCheckpointData(checkpoint)}
		certificate := network.certifyTransactions(network.NewTransaction(genesis.Custody.Address, operation))
		_, err := NewVerifier(genesis).VerifyCheckpoint(checkpoint, &certificate)
		require.Equal(t, isValid, err == nil)
	}
}

func TestTruncatedLeafProvesNoBalance(t *testing.T) {
	owner := getAddress(0)
	_, err := decodeBalances(&newNetwork(t, 1).chain.Genesis().Catalog, owner, [][]byte{owner[:]})
	require.ErrorContains(t, err, "decode the leaf")
}
