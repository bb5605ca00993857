package ledgersim_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func TestBlockKeepsArrivalOrderAcrossLanesAndAccounts(t *testing.T) {
	f := newFixture(t, 3, ledgersim.Options{})
	var transactions []*ledger.SignedTransaction
	for sequence := range uint64(300) {
		transactions = append(transactions,
			signOperations(f.keys[2], 1, 2*sequence, newData("cancel")),
			signOperations(f.keys[2], 0, sequence, newTransfers(1, recipient, 1)),
			signOperations(f.keys[1], 1, sequence, newData("order")),
			signOperations(f.keys[2], 1, 2*sequence+1, newData("withdraw")))
	}
	f.expectAccepted(transactions...)
	if actual := f.GetAccount(f.keys[2].Address()).PendingSequences; actual != [ledger.LaneCount]uint64{300, 600} {
		t.Errorf("pending sequences are %v, expected 300 and 600", actual)
	}
	f.expectNextBlock(transactions...)
}

func TestFutureSequencesExecuteOnceTheGapIsFilled(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	var transactions []*ledger.SignedTransaction
	for sequence := range uint64(400) {
		transactions = append(transactions, signOperations(f.keys[0], 0, sequence, newData("")))
	}
	for _, signed := range slices.Backward(transactions[1:]) {
		f.expectAccepted(signed)
	}
	f.expectNextBlock()
	f.expectAccepted(transactions[0])
	f.expectNextBlock(transactions...)
}

func TestTransactionWhoseTransfersDoNotFitDelaysOnlyItsLane(t *testing.T) {
	f := newFixture(t, 4, ledgersim.Options{})
	first := signOperations(f.keys[1], 0, 0, newTransfers(1, recipient, 1))
	full := signOperations(f.keys[2], 0, 0, newTransfers(ledger.TransfersPerBlockMax, recipient, 1))
	deposit := signOperations(f.keys[3], 0, 0, newTransfers(1, recipient, 1))
	sameLane := signOperations(f.keys[2], 0, 1, newData("order"))
	otherLane := signOperations(f.keys[2], 1, 0, newData("cancel"))
	f.expectAccepted(first, full, deposit, sameLane, otherLane)
	f.expectNextBlock(first, deposit, otherLane)
	f.expectNextBlock(full, sameLane)
}

func TestPriorityAccountGoesFirst(t *testing.T) {
	f := newFixture(t, 2, ledgersim.Options{})
	deposit := signOperations(f.keys[1], 0, 0, newTransfers(1, recipient, 1))
	firstBatch := signOperations(f.keys[0], 0, 0, newTransfers(300, recipient, 1))
	secondBatch := signOperations(f.keys[0], 0, 1, newTransfers(500, recipient, 1))
	f.expectAccepted(deposit, firstBatch, secondBatch)
	f.expectNextBlock(firstBatch, deposit)
	laterDeposit := signOperations(f.keys[1], 0, 1, newTransfers(1, recipient, 1))
	f.expectAccepted(laterDeposit)
	f.expectNextBlock(secondBatch)
	f.expectNextBlock(laterDeposit)
}

func TestTransferToOneselfKeepsTheBalance(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	transfer := signOperations(f.keys[0], 0, 0, newTransfers(2, f.keys[0].Address(), 9))
	f.expectAccepted(transfer)
	f.expectNextBlock(transfer)
	f.expectBalance(f.keys[0].Address(), ledgertest.InitialBalance)
}

func TestEqualBalancesShareThreeQuartersOfScarceBytesEqually(t *testing.T) {
	const blockBytesMax = 64 << 10
	f := newFixture(t, 5, ledgersim.Options{BlockBytesMax: blockBytesMax})
	for _, spammer := range f.keys[1:4] {
		for sequence := range uint64(100) {
			f.expectAccepted(signOperations(spammer, 0, sequence, newData(strings.Repeat("x", 1000))))
		}
	}
	f.expectAccepted(signOperations(f.keys[4], 2, 0, newData("heartbeat")))
	block := f.ProduceBlock(0)
	if size := len(block.Encoded); size > blockBytesMax || size < blockBytesMax*9/10 {
		t.Errorf("block has %d bytes, expected nearly %d", size, blockBytesMax)
	}
	for index, countMin := range []uint64{0, 30, 15, 15, 1} {
		if sequences := f.GetAccount(f.keys[index].Address()).Sequences; sequences[0]+sequences[2] < countMin {
			t.Errorf("account %d executed %v transactions by lane, expected at least %d", index, sequences, countMin)
		}
	}
}

func TestTinyOperationsCountAs48Bytes(t *testing.T) {
	f := newFixture(t, 2, ledgersim.Options{BlockBytesMax: 48 * 2000})
	operations := make([]ledger.Operation, 1000)
	first, second := signOperations(f.keys[1], 0, 0, operations), signOperations(f.keys[1], 0, 1, operations)
	f.expectAccepted(first, second)
	f.expectNextBlock(first)
	f.expectNextBlock(second)
}

func TestTransactionLargerThanFairShareDoesNotStarve(t *testing.T) {
	f := newFixture(t, 40, ledgersim.Options{BlockBytesMax: 40 << 10})
	large := signOperations(f.keys[1], 0, 0, newData(strings.Repeat("x", 4000)))
	f.expectAccepted(large)
	for _, key := range f.keys[2:] {
		for sequence := range uint64(8) {
			f.expectAccepted(signOperations(key, 0, sequence, newData(strings.Repeat("x", 250))))
		}
	}
	f.ProduceBlock(0)
	if f.IsPending(large.ComputeID()) || f.CountPending() == 0 {
		t.Error("expected a congested block that includes the oldest transaction")
	}
}

func TestHeldAccountIsAdmittedButNotIncluded(t *testing.T) {
	f := newFixture(t, 2, ledgersim.Options{})
	address := f.keys[0].Address()
	batch := signOperations(f.keys[0], 0, 0, newTransfers(1, recipient, 1))
	deposit := signOperations(f.keys[1], 0, 0, newTransfers(1, address, 1))
	if f.SetHold(recipient, true) == nil || f.SetHold(address, true) != nil {
		t.Fatal("expected SetHold to accept exactly the existing account")
	}
	f.expectAccepted(batch, deposit)
	f.expectNextBlock(deposit)
	f.expectNextBlock()
	if err := f.SetHold(address, false); err != nil {
		t.Fatal(err)
	}
	f.expectNextBlock(batch)
	if expected := []ledgerapi.Hold{{Address: address, FirstHeight: 1, LastHeight: 2}}; !slices.Equal(f.Holds(), expected) {
		t.Errorf("holds are %v, expected %v", f.Holds(), expected)
	}
}

func TestLedgerWithoutAPriorityAccountIncludesAFullBatchOnceItIsTheEarliest(t *testing.T) {
	genesis, keys := ledgertest.NewGenesis(2)
	genesis.Accounts[0].IsPriority = false
	f := &fixture{Ledger: require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{})), t: t}
	transactions := []*ledger.SignedTransaction{
		signOperations(keys[0], 0, 0, newTransfers(1, recipient, 1)),
		signOperations(keys[1], 0, 0, newTransfers(ledger.TransfersPerBlockMax, recipient, 1)),
		signOperations(keys[0], 0, 1, newTransfers(1, recipient, 1)),
	}
	f.expectAccepted(transactions[:2]...)
	f.expectNextBlock(transactions[0])
	f.expectAccepted(transactions[2])
	f.expectNextBlock(transactions[1])
	f.expectNextBlock(transactions[2])
}
