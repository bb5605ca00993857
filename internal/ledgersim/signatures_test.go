package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestOnlyAKeyOfAPriorityAccountBypassesTheVerificationQueue(t *testing.T) {
	genesis, keys := ledgertest.NewGenesis(2)
	current, err := ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	priority := ledgertest.SignOperations(keys[0], 0, 0, ledgertest.NewData(""))
	ordinary := ledgertest.SignOperations(keys[1], 0, 0, ledgertest.NewData(""))
	otherKey := ledger.SignTransaction(ledgertest.ChainID, priority.Transaction, keys[1])
	forged := ledgertest.SignOperations(keys[0], 0, 1, ledgertest.NewData(""))
	forged.Signatures = priority.Signatures
	var candidates []ledgersim.Candidate
	for _, signed := range []*ledger.SignedTransaction{ordinary, otherKey, priority, forged, priority} {
		candidates = append(candidates, ledgersim.DecodeCandidate(genesis.ChainID, genesis.Coins, genesis.Profile, signed.Encode()))
	}
	current.ScreenCandidates(candidates)
	ledgersim.VerifyPriorityCandidates(candidates)
	for index, expected := range []int{1, 1, 0, 1, 1} {
		if actual := candidates[index].CountUnverifiedSignatures(); actual != expected {
			t.Errorf("candidate %d has %d unverified signatures, expected %d", index, actual, expected)
		}
	}
}
