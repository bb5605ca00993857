package transport

import (
	"context"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// expiredLedger has an index that starts at block 9, and that covers the sequence numbers from 5 on.
type expiredLedger struct{ Ledger }

func (expiredLedger) GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	status := ledgerapi.TransactionStatus{ID: id, State: ledgerapi.StateUnknown}
	if used, found := ledgerapi.FindSequence(ctx); !found || used.Sequence < 5 {
		status.SearchedFrom = 9
	}
	return status, nil
}

func TestConsumedSequenceIsARefusalOnlyIfTheIndexCoversIt(t *testing.T) {
	direct := NewDirect(expiredLedger{}, ledger.Info{})
	direct.chain.causes[ledger.Hash{}] = new(refusalCause)
	checkSequence := func(sequence uint64) (api.Stage, error) {
		answer := api.TransactionProgress{Refusal: &api.Refusal{Code: ledger.SubmitSequenceConsumed}}
		err := direct.checkRefusal(t.Context(), &directWait{signed: &ledger.SignedTransaction{Transaction: ledger.Transaction{Sequence: sequence}}}, &answer)
		return answer.Stage, err
	}
	require.Equal(t, api.StageRefused, require.Value(checkSequence(5)))
	_, err := checkSequence(4)
	require.ErrorContains(t, err, "the ledger's index has expired")
}
