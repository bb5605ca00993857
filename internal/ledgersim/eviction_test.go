package ledgersim_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSenderReplacesItsOnlyTransactionInAFullMempool(t *testing.T) {
	f := newFixture(t, 12, ledgersim.Options{MempoolBytesMax: 32 << 10})
	require.NoError(t, f.StartSplit(2))
	sender, anchor := f.keys[1], f.ExtendChain(0).CompetingBranch[0].Ref()
	f.expectAccepted(ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{Sender: sender.Address(), Anchor: anchor, Operations: newData("")}, sender))
	for _, key := range f.keys[2:] {
		f.Submit(signOperations(key, 0, 0, newFiller(4000)))
	}
	wholeBalance := newTransfers(1, recipient, ledgertest.InitialBalance)
	f.expectAccepted(signOperations(sender, 0, 0, wholeBalance))
	f.expectCode(ledger.SubmitInsufficientFunds, signOperations(sender, 0, 1, wholeBalance))
	f.ExtendChain(0)
	f.expectBalance(recipient, ledgertest.InitialBalance)
}

func TestEvictionTakesTheEndOfALaneInAnyArrivalOrder(t *testing.T) {
	for _, sequences := range [][]uint64{{2, 3, 4, 5, 6, 1, 0}, {6, 4, 2, 5, 0, 1, 3}} {
		f := newFixture(t, 30, ledgersim.Options{MempoolBytesMax: 32 << 10})
		newest := f.keys[29]
		for _, sequence := range sequences {
			f.expectAccepted(signOperations(newest, 0, sequence, newFiller(1000)))
		}
		for index := 1; f.CountPending() == len(sequences)+index-1; index++ {
			f.expectAccepted(signOperations(f.keys[index], 0, 0, newFiller(1000)))
		}
		f.ProduceBlock(0)
		require.Equal(t, 6, f.GetAccount(newest.Address()).Sequences[0])
	}
}
