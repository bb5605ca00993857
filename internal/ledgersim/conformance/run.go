package conformance

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// Subject is a new ledger under test, which produces blocks only on request.
type Subject struct {
	Client       ledger.Client
	ProduceBlock func() error
	// Fork replaces the top depth blocks by depth+1 others.
	Fork func(depth int) error
}

// Run tests each requirement on its own Subject. start creates one with the accounts of genesis and
// ledgertest.NewProducerKey.
func Run(t *testing.T, start func(t *testing.T, genesis *ledgersim.Genesis) Subject) {
	for _, requirement := range requirements {
		t.Run(requirement.statement, func(t *testing.T) {
			t.Parallel()
			genesis, keys := ledgertest.NewGenesis(5)
			f := &fixture{t: t, custody: keys[0].Address(), trader: keys[1], heavy: keys[2], light: [2]*ledger.PrivateKey(keys[3:])}
			f.authority = ledgertest.NewAuthority(3, keys[2:]...)
			heavyIndex, _ := f.authority.FindKey(f.heavy.PublicKey())
			f.authority.Keys[heavyIndex].Weight = 2
			genesis.Accounts[0].Authority = f.authority
			f.Subject = start(t, genesis)
			requirement.check(f)
		})
	}
}

// recipient has no account in the genesis.
var recipient = ledger.Address{0xAA}

// fixture is a Subject whose custody account has priority and a threshold of 3, with one key of weight 2
// and two of weight 1.
type fixture struct {
	Subject
	t         *testing.T
	custody   ledger.Address
	authority *ledger.Authority
	trader    *ledger.PrivateKey
	heavy     *ledger.PrivateKey
	light     [2]*ledger.PrivateKey
}

// signBatch signs a transaction of custody. By default it pays recipient 1 base unit, with a threshold of keys.
func (f *fixture) signBatch(transaction ledger.Transaction, signers ...*ledger.PrivateKey) *ledger.SignedTransaction {
	transaction.Sender = f.custody
	if transaction.Operations == nil {
		transaction.Operations = ledgertest.NewTransfers(1, recipient, 1)
	}
	if signers == nil {
		signers = []*ledger.PrivateKey{f.heavy, f.light[0]}
	}
	return ledger.SignTransaction(ledgertest.ChainID, transaction, signers...)
}

func (f *fixture) submitTransactions(transactions ...*ledger.SignedTransaction) []ledger.SubmitResult {
	return require.Value(f.Client.SubmitTransactions(f.t.Context(), transactions...))
}

func (f *fixture) expectCode(expected ledger.SubmitCode, transactions ...*ledger.SignedTransaction) {
	f.t.Helper()
	results := f.submitTransactions(transactions...)
	require.Equal(f.t, len(transactions), len(results))
	for index, result := range results {
		require.Equal(f.t, ledger.SubmitResult{ID: transactions[index].ComputeID(), Code: expected, Message: result.Message}, result)
	}
}

func (f *fixture) getInfo() ledger.Info { return require.Value(f.Client.GetInfo(f.t.Context())) }

func (f *fixture) getAccount(address ledger.Address) ledger.Account {
	return require.Value(f.Client.GetAccount(f.t.Context(), address))
}

func (f *fixture) getBlock(height uint64) []byte {
	return require.Value(f.Client.GetBlock(f.t.Context(), height))
}

func (f *fixture) expectPaid(expected uint64) {
	f.t.Helper()
	require.Equal(f.t, expected, f.getAccount(recipient).Balances[ledgertest.Coin])
}

// expectNextBlock produces a block and requires it to hold exactly the expected transactions, in order.
func (f *fixture) expectNextBlock(expected ...*ledger.SignedTransaction) *ledger.Block {
	f.t.Helper()
	require.NoError(f.t, f.ProduceBlock())
	block := require.Value(ledger.DecodeBlock(f.getBlock(f.getInfo().Head.Height)))
	require.Equal(f.t, len(expected), len(block.Transactions))
	for index, included := range block.Transactions {
		require.Equal(f.t, expected[index].ComputeID(), included.ComputeID(ledgertest.ChainID))
	}
	return block
}

// NewHTTPSubject returns the Subject of a served simulator, whose admin API is at admin.
func NewHTTPSubject(t *testing.T, client ledger.Client, admin *ledgerhttp.Client) Subject {
	return Subject{
		Client: client,
		ProduceBlock: func() error {
			_, err := admin.Step(t.Context())
			return err
		},
		Fork: func(depth int) error {
			_, err := admin.Fork(t.Context(), depth, ledgerapi.ForkReorder)
			return err
		},
	}
}
