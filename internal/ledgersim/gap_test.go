package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestBlocksWithoutAPredecessorCountFromItsLoss(t *testing.T) {
	f := newFixture(t, 2, ledgersim.Options{})
	sender := f.keys[1]
	const expiryHeight = 2 * ledger.GapBlocksMax
	require.NoError(t, f.SetHold(sender.Address(), true))
	expiring := ledger.Transaction{Sender: sender.Address(), ExpiryHeight: expiryHeight, Operations: newData("")}
	f.expectAccepted(ledger.SignTransaction(ledgertest.ChainID, expiring, sender), signOperations(sender, 0, 1, newData("")))
	for range expiryHeight + ledger.GapBlocksMax - 2 {
		f.expectNextBlock()
	}
	require.Equal(t, 1, f.CountPending())
	f.expectNextBlock()
	f.expectNextBlock()
	require.Equal(t, 0, f.CountPending())
}
