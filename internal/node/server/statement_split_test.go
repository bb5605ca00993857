package server

import (
	"bytes"
	"encoding/csv"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/api"
	nodeclient "github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/server/statement"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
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

// exportSweptStatement returns the statement of a buyer who has fillCount fills in one block, and one in the next.
func exportSweptStatement(t *testing.T, fillCount int) ([]byte, error) {
	n := startTestNode(t)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 1e9, ""))
	var asks []ledger.IncludedTransaction
	for chunk := range slices.Chunk(listOperations(fillCount+1, func(id uint64) protocol.Operation { return newOrder(id, protocol.Sell, 4_000, 1_000) }), ledger.OperationsMax) {
		asks = append(asks, n.NewOperations(seller, chunk...))
	}
	n.publishBlock(asks...)
	for _, count := range []int{fillCount, 1, 0, 0} {
		var bids []ledger.IncludedTransaction
		if n.waitForCompleteHistory(); count > 0 {
			bids = append(bids, n.NewOperations(buyer, newOrder(1, protocol.Buy, 4_000, uint64(count)*1_000)))
		}
		require.Equal(t, count, len(n.publishBlock(bids...).Trades))
	}
	n.waitForCompleteHistory()
	return require.Value(nodeclient.New(n.url)).ExportStatement(t.Context(), buyer, time.UnixMilli(0), n.options.getTime().Add(time.Hour), nil)
}

func TestStatementHasABlockThatExceedsOneResponse(t *testing.T) {
	const fillCount = statement.MovementsMax/3 + 2000
	encoded, err := exportSweptStatement(t, fillCount)
	require.NoError(t, err)
	require.Equal(t, fillCount+1, bytes.Count(encoded, []byte(",fee,")))
}

func TestExpectedFailureStatementHasABlockOfAnySize(t *testing.T) {
	_, err := exportSweptStatement(t, statement.IndivisibleMovementsMax/3+1)
	require.ExpectedFailure(t, "API-400", err != nil && strings.Contains(err.Error(), "one block time"))
}
