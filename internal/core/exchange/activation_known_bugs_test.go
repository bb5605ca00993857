package exchange_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// A client attaches conditions once a node's head has version 6, although a fork can still replace the block before that head.
func TestExpectedFailureCancelWithConditionsSurvivesAForkAtTheActivation(t *testing.T) {
	const activationHeight = 8
	genesis, owner := newFundedGenesis(1, replaytest.TraderAddress), replaytest.TraderAddress(0)
	genesis.Parameters[protocol.RulesVersion] = 5
	n := newTestNetwork(t, genesis)
	n.applyBlock(append(n.newUpgradeVotes(activationHeight), n.NewOperations(owner, newAsk(1, 5_000, unit)))...)
	for n.Height() < activationHeight {
		n.applyBlock()
	}
	require.Equal(t, protocol.ConditionsRulesVersion, n.chain.State().Signers().Parameters()[protocol.RulesVersion])
	conditions := protocol.Conditions{ExchangeID: protocol.ComputeExchangeID(genesis.Custody.Address)}
	n.Fork(2)
	block := n.applyUnchecked(n.newConditionalOperations(owner, conditions, protocol.CancelOrder{ID: 1}))
	require.ExpectedFailure(t, "LEADS-812", slices.Equal(listRejectionReasons(block), []protocol.Reason{protocol.ReasonMalformedOperation}))
}
