package pruning_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// A handover and a resume load the witness in the same way.
func TestPrunedLedgerFindsAWitnessWithoutPriority(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	witness := f.Keys[2]
	f.SubmitTransactions(f.Client, ledgertest.SignOperations(witness, 0, 0, []ledger.Operation{{Authority: ledgertest.NewAuthority(1, witness)}}))
	produceBlocks(t, f.Producer, f.Client, 3)
	f.Config.Witness = witness.Address()
	f.pruneLedger()
	_, err := f.Client.HandOverKey(t.Context(), ledgerapi.SignHandoverRequest(ledgertest.ChainID, ledgertest.NewProducerKey(), witness.PublicKey(), nil))
	require.ErrorContains(t, err, "weight 0 of custody account "+witness.Address().String())
}
