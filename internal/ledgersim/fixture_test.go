package ledgersim_test

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/ledger"
)

var (
	newData        = ledgertest.NewData
	newTransfers   = ledgertest.NewTransfers
	signOperations = ledgertest.SignOperations
	recipient      = ledger.Address{0xAA}
)

// fixture is a ledger whose account 0 has priority.
type fixture struct {
	*ledgersim.Ledger
	t    testing.TB
	keys []*ledger.PrivateKey
}

func newFixture(t testing.TB, accountCount int, options ledgersim.Options) *fixture {
	t.Helper()
	genesis, keys := ledgertest.NewGenesis(accountCount)
	created, err := ledgersim.New(genesis, ledgertest.NewProducerKey(), options)
	if err != nil {
		t.Fatal(err)
	}
	return &fixture{Ledger: created, t: t, keys: keys}
}

func (f *fixture) expectCode(expected ledger.SubmitCode, transactions ...*ledger.SignedTransaction) {
	f.t.Helper()
	for index, result := range f.Submit(transactions...) {
		if result.Code != expected {
			f.t.Fatalf("transaction %d has code %s (%s), expected %s", index, result.Code, result.Message, expected)
		}
	}
}

func (f *fixture) expectAccepted(transactions ...*ledger.SignedTransaction) {
	f.t.Helper()
	f.expectCode(ledger.SubmitAccepted, transactions...)
}

// expectNextBlock produces a block and checks that it holds exactly the expected transactions, in order.
func (f *fixture) expectNextBlock(expected ...*ledger.SignedTransaction) *ledger.Block {
	f.t.Helper()
	return f.expectContents(f.ProduceBlock(0), expected...)
}

func (f *fixture) expectContents(block *ledgersim.Block, expected ...*ledger.SignedTransaction) *ledger.Block {
	f.t.Helper()
	decoded := f.decodeBlock(block)
	indexes := findIndexes(decoded, expected)
	if len(indexes) != len(expected) || !slices.IsSorted(indexes) || slices.Contains(indexes, -1) {
		f.t.Fatalf("block %d holds transactions %v, expected all %d in order", block.Height, indexes, len(expected))
	}
	return decoded
}

func (f *fixture) decodeBlock(block *ledgersim.Block) *ledger.Block {
	f.t.Helper()
	decoded, err := ledger.DecodeBlock(block.Encoded)
	if err != nil {
		f.t.Fatal(err)
	}
	return decoded
}

// findIndexes returns the index in known of each transaction of block, or -1.
func findIndexes(block *ledger.Block, known []*ledger.SignedTransaction) []int {
	positions := map[ledger.Hash]int{}
	for index, signed := range known {
		positions[signed.ComputeID()] = index + 1
	}
	var indexes []int
	for _, included := range block.Transactions {
		indexes = append(indexes, positions[included.ComputeID(ledgertest.ChainID)]-1)
	}
	return indexes
}

func (f *fixture) expectBalance(address ledger.Address, expected uint64) {
	f.t.Helper()
	if actual := f.GetAccount(address).Balances[ledgertest.Coin]; actual != expected {
		f.t.Fatalf("balance of %s is %d, expected %d", address, actual, expected)
	}
}

// signAsAccountZero signs a transaction of the priority account.
func (f *fixture) signAsAccountZero(
	transaction ledger.Transaction, signers ...*ledger.PrivateKey,
) *ledger.SignedTransaction {
	transaction.Sender = f.keys[0].Address()
	if transaction.Operations == nil {
		transaction.Operations = newTransfers(1, recipient, 1)
	}
	return ledger.SignTransaction(ledgertest.ChainID, transaction, signers...)
}

func newAuthorityChange(threshold uint64, keys ...*ledger.PrivateKey) []ledger.Operation {
	return []ledger.Operation{{Authority: ledgertest.NewAuthority(threshold, keys...)}}
}
