package launch

import (
	"context"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// contendedLedger calls beforeSubmission before each submission.
type contendedLedger struct {
	ledgerapi.Client
	beforeSubmission func()
}

func (l contendedLedger) SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	l.beforeSubmission()
	return l.Client.SubmitTransactions(ctx, transactions...)
}

func TestExpectedFailureCreateAccountsOutlastsATransferBeforeEverySubmission(t *testing.T) {
	f := newLaunchFixture(t)
	f.tokens[0].Owner = carol
	genesis := require.Value(f.assemble()).Genesis
	f.options.FundingKey = replaytest.TraderKey(1)
	f.options.Ledger = contendedLedger{f.Client, func() { f.submitPayment(bob, alice, f.options.FundingKey) }}
	require.ExpectedFailure(t, "OPS-260", isSequenceTaken(f.createHolderAccounts(genesis)))
}
