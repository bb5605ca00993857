package ledgersim_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// newSpareFixture returns a ledger whose genesis lists the accounts 0 and 1 as priority accounts.
func newSpareFixture(t *testing.T, options ledgersim.Options) *fixture {
	genesis, keys := ledgertest.NewGenesis(4)
	genesis.Accounts[1].IsPriority = true
	return &fixture{Ledger: require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), options)), t: t, keys: keys}
}

func signFullBatch(key *ledger.PrivateKey, sequence uint64) *ledger.SignedTransaction {
	return signOperations(key, 0, sequence, newTransfers(ledger.TransfersPerBlockMax, recipient, 1))
}

func TestOnlyCustodyHasPriorityAlsoForPendingTransactions(t *testing.T) {
	f := newSpareFixture(t, ledgersim.Options{})
	first, spare := f.keys[0], f.keys[1]
	f.expectAccepted(signFullBatch(spare, 0), signFullBatch(first, 0), signFullBatch(first, 1), signFullBatch(spare, 1))
	f.expectNextBlock(signFullBatch(first, 0))
	f.SetCustody(spare.Address())
	f.expectNextBlock(signFullBatch(spare, 0))
	f.expectNextBlock(signFullBatch(spare, 1))
	f.expectNextBlock(signFullBatch(first, 1))

	f.SetRestricted(true)
	f.expectCode(ledger.SubmitLedgerFull, signFullBatch(first, 2))
	f.expectAccepted(signFullBatch(spare, 2))
}

func TestCustodyCannotExcludeTheHandoverOfASpareAccount(t *testing.T) {
	f := newSpareFixture(t, ledgersim.Options{BlockBytesMax: 2 * ledger.TransactionBytesMax, AccountsMax: 1})
	for sequence := range uint64(4000) {
		f.expectAccepted(signOperations(f.keys[0], 0, sequence, []ledger.Operation{{Data: make([]byte, 200)}}))
	}
	f.expectAccepted(signOperations(f.keys[1], 0, 0, newAuthorityChange(3, f.keys...)))
	f.ProduceBlock(0)
	require.Equal(t, 1, f.GetAccount(f.keys[1].Address()).AuthorityVersion)
	require.Equal(t, true, f.CountPending() > 0)
}

func TestHandoverDoesNotPassAnEarlierTransactionOfItsSender(t *testing.T) {
	f := newSpareFixture(t, ledgersim.Options{})
	earlier, handover := signOperations(f.keys[1], 1, 0, newData("earlier")), signOperations(f.keys[1], 0, 0, newAuthorityChange(3, f.keys...))
	f.expectAccepted(earlier, handover)
	f.expectNextBlock(earlier, handover)
}

func TestBatchWithoutPriorityPassesDepositsOnlyWhileCustodyIsInactive(t *testing.T) {
	const idleBlockCountMax = 40
	for name, isLaunched := range map[string]bool{"before a launch": false, "after the last transaction of custody": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3, ledgersim.Options{})
			successor, depositor := f.keys[1], f.keys[2]
			f.expectAccepted(signOperations(successor, 0, 0, newAuthorityChange(1, successor)))
			expectedDelay := 0
			if isLaunched {
				f.expectAccepted(signOperations(f.keys[0], 0, 0, newAuthorityChange(3, f.keys...)))
				expectedDelay = idleBlockCountMax + 1
			}
			f.ProduceBlock(0)
			batch := ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{
				Sender: successor.Address(), Sequence: 1, AuthorityVersion: 1, Anchor: f.Head(),
				Operations: newTransfers(ledger.TransfersPerBlockMax, recipient, 1),
			}, successor)
			f.expectAccepted(batch)
			var hasBatch []bool
			for sequence := range uint64(expectedDelay + 1) {
				f.expectAccepted(signOperations(depositor, 0, sequence, newTransfers(1, successor.Address(), 1)))
				f.ProduceBlock(0)
				hasBatch = append(hasBatch, !f.IsPending(batch.ComputeID()))
			}
			require.Equal(t, expectedDelay, slices.Index(hasBatch, true))
		})
	}
}

func TestImitatedBatchesTakeTheTransferSlotsOfAtMostEverySecondBlock(t *testing.T) {
	const blockCount = 6
	f := newFixture(t, 3, ledgersim.Options{})
	filler, depositor := f.keys[1], f.keys[2]
	f.expectAccepted(signOperations(filler, 0, 0, newAuthorityChange(1, filler)))
	f.ProduceBlock(0)
	for index := range uint64(blockCount) {
		f.expectAccepted(ledger.SignTransaction(ledgertest.ChainID, ledger.Transaction{
			Sender: filler.Address(), Sequence: index + 1, AuthorityVersion: 1, Anchor: f.Head(),
			Operations: newTransfers(ledger.TransfersPerBlockMax, recipient, 1),
		}, filler))
	}
	var hasDeposit []bool
	for sequence := range uint64(blockCount) {
		deposit := signOperations(depositor, 0, sequence, newTransfers(1, f.keys[0].Address(), 1))
		f.expectAccepted(deposit)
		f.ProduceBlock(0)
		hasDeposit = append(hasDeposit, !f.IsPending(deposit.ComputeID()))
	}
	require.Equal(t, []bool{false, true, false, true, false, true}, hasDeposit)
	require.Equal(t, 1+blockCount/2, f.GetAccount(filler.Address()).Sequences[0])
}
