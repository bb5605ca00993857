package accounts

import (
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	senderCount  = 4
	addressCount = 300
)

// fixture is a ledger with random transfers, changes of authority and forks, and a Table that follows it.
type fixture struct {
	t      *testing.T
	random *rand.Rand
	ledger *ledgersim.Ledger
	keys   []*ledger.PrivateKey
	table  Table
}

func newFixture(t *testing.T, seed uint64) *fixture {
	genesis, keys := ledgertest.NewGenesis(senderCount)
	base := require.Value(ledgersim.New(genesis, ledgertest.NewProducerKey(), ledgersim.Options{Seed: seed}))
	return &fixture{t: t, random: rand.New(rand.NewPCG(seed, 0)), ledger: base, keys: keys}
}

func (f *fixture) getAddress(index int) ledger.Address {
	if index < senderCount {
		return f.keys[index].Address()
	}
	return ledger.Address{byte(index), byte(index >> 8)}
}

func (f *fixture) produceBlock() *ledgersim.Block {
	for _, key := range f.keys {
		account, lane := f.ledger.GetAccount(key.Address()), uint8(f.random.IntN(ledger.LaneCount))
		transaction := ledger.Transaction{
			Sender: key.Address(), Lane: lane, Sequence: account.PendingSequences[lane], AuthorityVersion: account.AuthorityVersion,
			Operations: ledgertest.NewTransfers(2, f.getAddress(f.random.IntN(addressCount)), 1+f.random.Uint64N(1000)),
		}
		if f.random.IntN(5) == 0 {
			transaction.Operations = append(transaction.Operations, ledger.Operation{Authority: ledgertest.NewAuthority(1, key)})
		}
		f.ledger.SubmitTrusted(ledger.SignTransaction(ledgertest.ChainID, transaction, key))
	}
	return f.ledger.ProduceBlock(0)
}

func (f *fixture) produceFork(depth int) []*ledgersim.Block {
	_, blocks, err := f.ledger.Fork(depth, ledgerapi.ForkDrop, 0)
	require.NoError(f.t, err)
	return blocks
}

func (f *fixture) addBlocks(blocks ...*ledgersim.Block) {
	for _, block := range blocks {
		f.table.AddBlock(require.Value(ledger.DecodeBlock(block.Encoded)), block.Hash)
	}
}

func (f *fixture) expectLedgerAccounts() {
	f.t.Helper()
	for index := range addressCount {
		expected := f.ledger.GetAccount(f.getAddress(index))
		actual, isKnown := f.table.GetAccount(expected.Address)
		if !isKnown || actual.Height != expected.Height || actual.Exists != expected.Exists || actual.Sequences != expected.Sequences ||
			actual.AuthorityVersion != expected.AuthorityVersion || actual.Balances[ledgertest.Coin] != expected.Balances[ledgertest.Coin] {
			f.t.Fatalf("account is %+v with isKnown %t, expected %+v", actual, isKnown, expected)
		}
	}
}

func TestTableEqualsLedgerAcrossForks(t *testing.T) {
	f := newFixture(t, 1)
	f.table.Load(f.ledger.CopyAccountTable())
	for height := range 60 {
		if height > 2 && f.random.IntN(3) == 0 {
			f.addBlocks(f.produceFork(1 + f.random.IntN(ledger.FinalityDepth))...)
		} else {
			f.addBlocks(f.produceBlock())
		}
		f.expectLedgerAccounts()
	}
}

func TestLoadedBlockMayBeBehindOrAheadOfNode(t *testing.T) {
	f := newFixture(t, 2)
	f.addBlocks(f.produceBlock())
	behind := f.ledger.CopyAccountTable()
	for range recentBlocksMax {
		f.addBlocks(f.produceBlock())
	}
	f.table.Load(behind)
	f.expectLedgerAccounts()

	undelivered := []*ledgersim.Block{f.produceBlock(), f.produceBlock()}
	f.table.Load(f.ledger.CopyAccountTable())
	f.addBlocks(append(undelivered, f.produceBlock())...)
	f.expectLedgerAccounts()
}

func TestTableStopsAnsweringWhenBlocksDoNotConnect(t *testing.T) {
	for name, disconnect := range map[string]func(*fixture){
		"fork of the loaded block": func(f *fixture) { f.addBlocks(f.produceFork(1)...) },
		"gap": func(f *fixture) {
			f.produceBlock()
			f.addBlocks(f.produceBlock())
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 3)
			f.addBlocks(f.produceBlock(), f.produceBlock())
			f.table.Load(f.ledger.CopyAccountTable())
			f.expectLedgerAccounts()
			disconnect(f)
			_, isKnown := f.table.GetAccount(f.getAddress(0))
			require.Equal(t, false, isKnown || f.table.IsLoaded())
		})
	}
}

func TestIncompleteTableAnswersOnlyForItsAccounts(t *testing.T) {
	f := newFixture(t, 4)
	loaded := f.ledger.CopyAccountTable()
	loaded.Accounts, loaded.IsComplete = loaded.Accounts[:1], false
	f.table.Load(loaded)
	for range 10 {
		f.addBlocks(f.produceBlock())
	}
	for index := range addressCount {
		account, isKnown := f.table.GetAccount(f.getAddress(index))
		require.Equal(t, index == 0, isKnown)
		if isKnown {
			require.Equal(t, f.ledger.GetAccount(account.Address).Balances, account.Balances)
		}
	}
}

func TestFinalCountersEqualThoseOfTheFinalBlockAcrossForks(t *testing.T) {
	f := newFixture(t, 5)
	address, chain := f.getAddress(0), map[uint64]*ledger.Block{}
	f.table.Load(f.ledger.CopyAccountTable())
	for height := uint64(1); height <= 60; height++ {
		var blocks []*ledgersim.Block
		if height > 3 && f.random.IntN(3) == 0 {
			blocks = f.produceFork(1 + f.random.IntN(ledger.FinalityDepth))
		} else {
			blocks = append(blocks, f.produceBlock())
		}
		f.addBlocks(blocks...)
		for _, block := range blocks {
			chain[block.Height] = require.Value(ledger.DecodeBlock(block.Encoded))
		}
		var expectedSequence, expectedVersion uint64
		for index := range ledger.ComputeFinalHeight(height) {
			for _, included := range chain[index+1].Transactions {
				if included.Sender == address && included.Lane == 1 {
					expectedSequence = included.Sequence + 1
				}
				if included.Sender == address && included.Operations[len(included.Operations)-1].Authority != nil {
					expectedVersion = included.AuthorityVersion + 1
				}
			}
		}
		sequence, authorityVersion := f.table.GetFinalCounters(address, 1)
		require.Equal(t, []uint64{expectedSequence, expectedVersion}, []uint64{sequence, authorityVersion})
	}

	// A table above the node's head reflects a block whose transactions it does not know.
	f.produceBlock()
	f.table.Load(f.ledger.CopyAccountTable())
	sequence, authorityVersion := f.table.GetFinalCounters(address, 1)
	require.Equal(t, []uint64{0, 0}, []uint64{sequence, authorityVersion})
}
