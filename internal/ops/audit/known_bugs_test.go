package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestExpectedFailureAuditKnowsThatCustodyHasLostItsPriority(t *testing.T) {
	network := startTestNetwork(t, false)
	former, successor := network.genesis.Custody.Address, ledger.Address{2}
	run := &networkAudit{
		Network: Network{Genesis: network.genesis}, ledger: network.server.Client,
		details: ledgerapi.Details{PriorityAccounts: []ledger.Address{former, successor}, Custody: successor},
	}
	require.NoError(t, run.fetchConditions(t.Context()))
	require.ExpectedFailure(t, "LEDGER-303", !run.Conditions.LacksCustodyPriority)
}
