package service_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestPageOfLongMemosEndsEarlyAndOmitsNothing(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	operations := ledgertest.NewTransfers(100, servicetest.Recipient, 1)
	operations[0].Transfer.Memo = strings.Repeat("\x01", 2048) // All operations share this transfer.
	f.SubmitTransactions(f.Client, ledgertest.SignOperations(f.Keys[0], 0, 0, operations))
	f.ProduceBlocks(1)
	remainingCount := len(operations)
	for cursor, hasMore := "", true; hasMore; hasMore = cursor != "" {
		page := require.Value(f.Client.ListTransfers(t.Context(), servicetest.Recipient, cursor, ledgerapi.PageLengthMax))
		if pageBytes := len(require.Value(json.Marshal(page))); pageBytes > 600_000 {
			t.Errorf("the page has %d bytes, expected at most 600,000", pageBytes)
		}
		for _, transfer := range page.Transfers {
			remainingCount--
			require.Equal(t, remainingCount, transfer.OperationIndex)
		}
		cursor = page.NextCursor
	}
	require.Equal(t, 0, remainingCount)
}
