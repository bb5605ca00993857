package server

import (
	"bytes"
	"encoding/csv"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	nodeclient "github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/server/statement"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestClientJoinsAStatementThatExceedsOneResponse(t *testing.T) {
	// Each fill has three rows.
	const blockCount, fillsPerBlock = 51, statement.MovementsMax / 150
	n := startTestNode(t)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 1e9, ""))
	bids := slices.Repeat([]protocol.Operation{newOrder(1, protocol.Buy, 4_000, 1_000)}, fillsPerBlock)
	n.publishBlock(n.NewOperations(seller, newOrder(1, protocol.Sell, 4_000, blockCount*fillsPerBlock*1_000)))
	for range blockCount {
		n.publishBlock(n.NewOperations(buyer, bids...))
		n.waitForCompleteHistory()
	}
	n.publishBlock()
	n.publishBlock()
	n.expectError("/v1/accounts/"+buyer.String()+"/statement", http.StatusRequestEntityTooLarge, api.CodeTooLarge, "150000 rows")

	encoded, err := require.Value(nodeclient.New(n.url)).ExportStatement(t.Context(), buyer, time.UnixMilli(0), n.options.getTime().Add(time.Hour), nil)
	require.NoError(t, err)
	rowCounts := map[string]int{}
	for _, row := range require.Value(csv.NewReader(bytes.NewReader(encoded)).ReadAll()) {
		rowCounts[row[2]]++
	}
	assetCount, fillCount := len(n.Genesis.Assets), blockCount*fillsPerBlock
	require.Equal(t, map[string]int{
		"type": 1, "opening_balance": assetCount, "allocation": 3, "deposit": 1, "buy": 2 * fillCount, "fee": fillCount, "closing_balance": assetCount,
	}, rowCounts)
}
