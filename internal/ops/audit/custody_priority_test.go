package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestWitnessAtTheHeadDoesNotImplyPriorityInEarlierBlocks(t *testing.T) {
	ledgerGenesis, _ := ledgertest.NewGenesis(1)
	server := ledgertest.Start(t, ledgerGenesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()})
	listed, witness := ledger.Address{1}, ledger.Address{2}
	for custody, expected := range map[ledger.Address]bool{listed: false, witness: true} {
		run := &networkAudit{
			Network: Network{Genesis: &protocol.Genesis{Custody: protocol.Custody{Address: custody}}},
			ledger:  server.Client, details: ledgerapi.Details{PriorityAccounts: []ledger.Address{listed}, Custody: witness},
		}
		require.NoError(t, run.fetchConditions(t.Context()))
		require.Equal(t, expected, run.Conditions.LacksCustodyPriority)
	}
}

func TestSuccessorLacksPriorityWhileItsPredecessorHoldsTheRole(t *testing.T) {
	network := startTestNetwork(t, false)
	predecessor, successor := network.genesis.Custody.Address, ledger.Address{2}
	for holder, expected := range map[ledger.Address]bool{predecessor: true, successor: false} {
		run := &networkAudit{
			Network: Network{Genesis: &protocol.Genesis{Custody: protocol.Custody{Address: successor}, Start: ledger.BlockRef{Height: 1}}},
			ledger:  network.server.Client, details: ledgerapi.Details{PriorityAccounts: []ledger.Address{predecessor, successor}, Custody: holder},
		}
		require.NoError(t, run.fetchConditions(t.Context()))
		require.Equal(t, expected, run.Conditions.LacksCustodyPriority)
	}
}
