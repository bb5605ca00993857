package launch

import (
	"context"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// competingLedger calls sendTransfer before each submission.
type competingLedger struct {
	ledgerapi.Client
	sendTransfer func()
}

func (l competingLedger) SubmitTransactions(ctx context.Context, transactions ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	l.sendTransfer()
	return l.Client.SubmitTransactions(ctx, transactions...)
}

func TestExpectedFailureCreateAccountsOutlastsATransferBeforeEachSubmission(t *testing.T) {
	f := newLaunchFixture(t)
	f.tokens = append(f.tokens, protocol.Allocation{Owner: ledger.Address{9}, Balances: f.tokens[0].Balances})
	genesis := require.Value(f.assemble()).Genesis
	f.options.FundingKey = replaytest.TraderKey(1)
	f.options.Ledger = competingLedger{f.Client, func() { f.submitPayment(bob, alice, f.options.FundingKey) }}
	require.ExpectedFailure(t, "OPS-260", isSequenceTaken(f.createHolderAccounts(genesis)))
}

func TestExpectedFailureExportAfterATheftRequiresTheWitnessOnEveryReplica(t *testing.T) {
	replicas := ledgertest.NewReplicaSet(t, initLedgerWithSpare(t), 3, service.Config{IsManual: true, StepGapMax: ledgertest.StepGapMax})
	replicas.Start(0, 1, 2)
	followerIndex := (replicas.WaitForLeader(0, 1, 2) + 1) % 3
	replicas.Stop(followerIndex)
	replicas.SetWitness(successorKey.Address())
	replicas.Start(followerIndex)
	leaderIndex := replicas.WaitForLeader(0, 1, 2)
	exportGenesis := (&launchFixture{Server: replicas.Servers[leaderIndex]}).resetInputs(t).launchAndRobExchange()
	_, err := exportGenesis(replicas.Servers[(followerIndex+1)%3].Client, false)
	require.ErrorContains(t, err, "--witness")
	_, err = exportGenesis(replicas.Servers[followerIndex].Client, false)
	require.ExpectedFailure(t, "ROLE-802", err == nil)
}
