package ledgersim_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func (f *fixture) forkChain(depth int, mode ledgerapi.ForkMode) (ledgerapi.Fork, []*ledgersim.Block) {
	f.t.Helper()
	fork, branch, err := f.Fork(depth, mode, 0)
	if err != nil {
		f.t.Fatal(err)
	}
	return fork, branch
}

// produceTraffic fills the next block with a transfer and then a data operation, in another lane, of each account.
func (f *fixture) produceTraffic(sequence uint64) (transactions []*ledger.SignedTransaction) {
	for _, key := range f.keys {
		transactions = append(transactions,
			signOperations(key, 1, sequence, newTransfers(1, recipient, 1)), signOperations(key, 0, sequence, newData("")))
	}
	f.expectAccepted(transactions...)
	f.expectNextBlock(transactions...)
	return transactions
}

func TestForkReordersAccountsButNotTheirTransactions(t *testing.T) {
	f := newFixture(t, 20, ledgersim.Options{})
	orphans := [][]*ledger.SignedTransaction{f.produceTraffic(0), f.produceTraffic(1)}
	pending := signOperations(f.keys[1], 0, 2, newData(""))
	f.expectAccepted(pending)
	fork, branch := f.forkChain(2, ledgerapi.ForkReorder)
	if expected := (ledgerapi.Fork{
		FirstHeight: 1, TipHeight: 3, Depth: 2, Mode: ledgerapi.ForkReorder, OrphanedCount: 80,
	}); fork != expected {
		t.Errorf("fork is %+v, expected %+v", fork, expected)
	}
	for offset, transactions := range orphans {
		indexes := findIndexes(f.decodeBlock(branch[offset]), transactions)
		if len(indexes) != len(transactions) || slices.IsSorted(indexes) {
			t.Fatalf("replacement block holds transactions %v, expected all in another order", indexes)
		}
		for pair := range slices.Chunk(indexes, 2) {
			if pair[0]%2 != 0 || pair[1] != pair[0]+1 {
				t.Errorf("transactions %v are not one account's in their original order", pair)
			}
		}
	}
	f.expectContents(branch[2], pending)
	f.expectBalance(recipient, 40)
}

func TestForkReplacesNoBlockOfAnEarlierEpoch(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	f.ProduceBlock(0)
	kept := f.ProduceBlock(0)
	f.SetEpoch(1)
	for depth := 1; depth <= ledger.FinalityDepth; depth++ {
		if _, _, err := f.Fork(depth, ledgerapi.ForkReorder, 0); err == nil || f.CanFork(depth) {
			t.Fatalf("a fork of depth %d may replace block %d of epoch 0", depth, kept.Height)
		}
		f.ProduceBlock(0)
	}
	if _, branch := f.forkChain(ledger.FinalityDepth, ledgerapi.ForkReorder); branch[0].Parent != kept.Hash {
		t.Errorf("the fork does not continue block %d", kept.Height)
	}
}

func TestForkIsDeterminedBySeed(t *testing.T) {
	computeHead := func(seed uint64) ledger.BlockRef {
		f := newFixture(t, 10, ledgersim.Options{Seed: seed})
		f.produceTraffic(0)
		f.forkChain(1, ledgerapi.ForkDrop)
		return f.Head()
	}
	if first := computeHead(1); first != computeHead(1) || first == computeHead(2) {
		t.Error("expected the same head for the same seed only")
	}
}

func TestDroppedTransactionsExecuteOnceAfterResubmission(t *testing.T) {
	f := newFixture(t, 20, ledgersim.Options{})
	transactions := slices.Concat(f.produceTraffic(0), f.produceTraffic(1))
	fork, _ := f.forkChain(2, ledgerapi.ForkDrop)
	acceptedCount := 0
	for _, result := range f.Submit(transactions...) {
		if result.Code == ledger.SubmitAccepted {
			acceptedCount++
		}
	}
	if fork.DroppedCount == 0 || acceptedCount != fork.DroppedCount {
		t.Errorf("the fork dropped %d transactions, and %d were accepted again", fork.DroppedCount, acceptedCount)
	}
	f.ProduceBlock(0)
	f.expectBalance(recipient, 40)
}

func TestForkPurgesDeadAnchorsAndKeepsLiveOnes(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	var batches []*ledger.SignedTransaction
	for sequence := range uint64(3) {
		f.ProduceBlock(0)
		batches = append(batches, f.signAsAccountZero(ledger.Transaction{Sequence: sequence, Anchor: f.Head()}, f.keys[0]))
		f.expectAccepted(batches[sequence])
	}
	_, branch := f.forkChain(2, ledgerapi.ForkReorder)
	f.expectContents(branch[0], batches[0])
	f.expectContents(branch[1])
	f.expectContents(branch[2])
	f.expectCode(ledger.SubmitUnknownAnchor, batches[1:]...)
	f.expectBalance(recipient, 1)
}

func TestForkNeverReplacesFinalBlock(t *testing.T) {
	f := newFixture(t, 1, ledgersim.Options{})
	for _, depth := range []int{1, 2, 3, 3, 0, -1} {
		if _, _, err := f.Fork(depth, ledgerapi.ForkReorder, 0); err == nil {
			t.Fatalf("a fork of depth %d succeeded at height %d", depth, f.Head().Height)
		}
		f.ProduceBlock(0)
	}
	if _, _, err := f.Fork(1, "shuffle", 0); err == nil {
		t.Error("an unknown fork mode was accepted")
	}
}

func TestDropModeTreatsAPriorityTransactionLikeAnyOther(t *testing.T) {
	keys := newFixture(t, 8, ledgersim.Options{}).keys
	var transactions []*ledger.SignedTransaction
	for _, key := range keys {
		transactions = append(transactions, signOperations(key, 0, 0, newData("")))
	}
	droppedCount := 0
	for seed := range uint64(200) {
		f := newFixture(t, len(keys), ledgersim.Options{Seed: seed})
		f.SubmitTrusted(transactions...)
		f.expectNextBlock(transactions...)
		f.forkChain(1, ledgerapi.ForkDrop)
		if f.GetAccount(keys[0].Address()).Sequences[0] == 0 {
			droppedCount++
		}
	}
	if droppedCount < 35 || droppedCount > 65 {
		t.Errorf("%d of 200 forks dropped the priority transaction, expected about 50", droppedCount)
	}
}
