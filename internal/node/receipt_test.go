package node

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/proof"
)

func TestGatewayRestartedSignerAndNodeFromASnapshotServeTheSameReceipt(t *testing.T) {
	network := startNetwork(t, 2)
	withdrawal := signWithdrawal(0)
	require.Value(network.ledger.Client.SubmitTransactions(t.Context(), withdrawal))
	network.withdrawalCount++
	network.produceBlocks(1)
	network.expectPaymentInNextBlock()
	network.produceCertifiedSnapshot(network.nodes...)

	restarted, empty := network.nodes[0], network.nodes[1]
	gateway := network.startGateway()
	empty.wipeData()
	empty.config.Ledger.URLs = []string{network.startLyingMirror(ledger.PublicKey{})}
	empty.start()
	network.waitForAgreement(empty)
	query := proof.NewQuery(replaytest.ChainID, &withdrawal.Transaction)
	// That mirror serves no stream from block 1, so the node cannot backfill until it has another endpoint.
	empty.waitForResponse(fmt.Sprintf("/v1/transactions/%s/receipt", query.ID), `"leaf"`)
	empty.waitForResponse(fmt.Sprintf("/v1/transactions/%s/receipt?until=payment", query.ID), api.CodeHistoryUnavailable)
	empty.config.Ledger.URLs = restarted.config.Ledger.URLs
	empty.start()
	restarted.start()
	for _, node := range []*testNode{gateway, restarted, empty} {
		var result *proof.Result
		waittest.WaitUntil(t, "the node has every part of the receipt", func() bool {
			var receipt api.Receipt
			statusCode, body := node.getResponse(fmt.Sprintf("/v1/transactions/%s/receipt?until=payment", query.ID))
			if statusCode != http.StatusOK {
				return false
			}
			require.NoError(t, json.Unmarshal(body, &receipt))
			result = require.Value(proof.NewVerifier(network.genesis).VerifyReceipt(query, &receipt))
			return result.Payment != nil && result.Outcome != nil
		})
		require.Equal(t, [2]uint64{1, 2}, [2]uint64{result.Transaction.Header.Height, result.Payment.Header.Height})
		require.Equal(t, withdrawalAmount, result.Payment.Transfer.Amount)
		require.Equal(t, &proof.Outcome{}, result.Outcome)
	}
}
