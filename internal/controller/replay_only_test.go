package controller_test

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestNodeOnlyAttestsUntilOtherNodesActivateRulesThatItSignsUnder(t *testing.T) {
	const activationHeight = 8
	n := newSyncingNode(t)
	n.genesis.Parameters[protocol.RulesVersion], n.genesis.Parameters[protocol.NoticeBlocks] = protocol.SignedRulesVersionMin-1, 3
	n.Controller = controller.New(controller.Config{Genesis: n.genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(0)}}, require.Value(replay.New(n.genesis)))
	n.ObserveLedgerHeight(0)
	vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: protocol.SignedRulesVersionMin, ActivationHeight: activationHeight}
	for index, operator := range n.genesis.Operators[1:] {
		n.HandlePeerConnect(getSignerKey(1 + index))
		n.mempool = append(n.mempool, n.producer.NewOperations(operator.Owner, vote),
			n.producer.NewOperations(operator.SigningKey.Address(), protocol.AnnounceSupport{RulesVersion: vote.Value}))
	}
	n.sealRefunds(1)
	// countOutputs returns the shares, the attestations and the ledger calls of one block interval.
	countOutputs := func() (shareCount, attestationCount, callCount int) {
		n.AdvanceTime(3_000 * n.Chain().Head().Height)
		output := n.TakeOutput()
		for _, message := range output.Messages {
			content := require.Value(controller.DecodeContent(message.Payload))
			shareCount, attestationCount = shareCount+len(content.Shares), attestationCount+len(content.Attestations)
		}
		return shareCount, attestationCount, len(output.AccountQueries) + len(output.Submissions) + len(output.RelayMessages)
	}
	for n.Chain().Head().Height < activationHeight {
		shareCount, attestationCount, callCount := countOutputs()
		if shareCount+callCount > 0 || (attestationCount > 0) != (n.Chain().Final().Height > 0) || !n.GetStatus().IsReplayOnly {
			t.Fatalf("found %d shares, %d attestations and %d calls at %+v", shareCount, attestationCount, callCount, n.GetStatus())
		}
		require.Equal(t, api.SettlementStalled, n.GetSettlement().State)
		require.ErrorContains(t, errors.New(n.GetSettlement().Detail), "run release 5461ec3")
		n.applyBlock()
	}
	if shareCount, _, callCount := countOutputs(); shareCount == 0 || callCount == 0 || n.GetStatus().IsReplayOnly {
		t.Errorf("found %d shares and %d calls after the activation, expected both", shareCount, callCount)
	}
}
