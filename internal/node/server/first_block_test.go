package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLineBeforeTheFirstOutcomesNamesNoBlockThatItHasNotRead(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		signed := signSellerOperation(0, protocol.NoOp{})
		block := n.ApplyBlock(ledger.IncludedTransaction{Transaction: signed.Transaction})
		response := n.startSubmission(api.StageIncluded, signed)
		require.Equal(t, block.Height-1, response.expectUpdate(ledgerRoundTrip, api.StageMempool).Height)
		n.server.PublishBlock(block)
		require.Equal(t, block.Height, response.expectUpdate(0, api.StageIncluded).Height)
	})
}
