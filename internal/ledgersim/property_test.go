package ledgersim_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// referenceLedger validates a chain in the plainest way, with no mempool and no rollback.
type referenceLedger struct {
	accounts map[ledger.Address]*ledger.Account
	hashes   []ledger.Hash
	// signers holds every key that has signed each submitted transaction.
	signers map[ledger.Hash]map[ledger.Address]bool
}

func (r *referenceLedger) applyBlock(block *ledger.Block) error {
	hash, transferCount := block.ComputeHash(ledgertest.ChainID), 0
	for index, included := range block.Transactions {
		if err := r.applyTransaction(block.Height, &included.Transaction); err != nil {
			return fmt.Errorf("transaction %d: %w", index, err)
		}
		transferCount += included.CountTransfers()
	}
	if block.Parent != r.hashes[block.Height-1] || transferCount > ledger.TransfersPerBlockMax {
		return fmt.Errorf("parent is %s and the transfer count is %d", block.Parent, transferCount)
	}
	r.hashes = append(r.hashes, hash)
	return nil
}

func (r *referenceLedger) applyTransaction(height uint64, transaction *ledger.Transaction) error {
	sender, anchor, signer := r.accounts[transaction.Sender], transaction.Anchor, transaction.Sender
	if sender.Authority != nil {
		signer = sender.Authority.Keys[0].Key.Address()
	}
	if !sender.Exists || transaction.Sequence != sender.Sequences[transaction.Lane] ||
		transaction.AuthorityVersion != sender.AuthorityVersion ||
		!r.signers[transaction.ComputeID(ledgertest.ChainID)][signer] ||
		(transaction.ExpiryHeight != 0 && height > transaction.ExpiryHeight) ||
		(!anchor.Hash.IsZero() && (anchor.Height >= height || r.hashes[anchor.Height] != anchor.Hash)) {
		return fmt.Errorf("%+v is invalid for account %+v", transaction, sender)
	}
	sender.Sequences[transaction.Lane]++
	for _, operation := range transaction.Operations {
		if operation.Authority != nil {
			sender.Authority, sender.AuthorityVersion = operation.Authority, sender.AuthorityVersion+1
		} else if transfer := operation.Transfer; transfer != nil {
			if sender.Balances[transfer.Coin] < transfer.Amount {
				return fmt.Errorf("account %s is overdrawn", sender.Address)
			}
			sender.Balances[transfer.Coin] -= transfer.Amount
			r.accounts[transfer.To].Balances[transfer.Coin] += transfer.Amount
			r.accounts[transfer.To].Exists = true
		}
	}
	return nil
}

// drawTransaction returns a transaction that is often valid and otherwise nearly so.
func drawTransaction(f *fixture, random *rand.Rand) *ledger.SignedTransaction {
	drawKey := func() *ledger.PrivateKey { return f.keys[random.IntN(len(f.keys))] }
	signer := drawKey()
	account, lane := f.GetAccount(signer.Address()), uint8(random.IntN(2))
	transaction := ledger.Transaction{
		Sender: account.Address, Lane: lane, Sequence: account.PendingSequences[lane] + random.Uint64N(5)/4,
		AuthorityVersion: account.AuthorityVersion, Operations: newData(""),
	}
	for _, key := range f.keys {
		if account.Authority != nil && account.Authority.Keys[0].Key == key.PublicKey() {
			signer = key
		}
	}
	switch random.IntN(8) {
	case 0:
		transaction.Operations = newAuthorityChange(1, drawKey())
	case 1:
		transaction.Operations = newTransfers(1+random.IntN(ledger.TransfersPerBlockMax), drawKey().Address(), 1)
	case 2, 3, 4:
		transaction.Operations = newTransfers(1, drawKey().Address(), 1+random.Uint64N(account.Balances[ledgertest.Coin]+1))
	}
	switch random.IntN(8) {
	case 0:
		transaction.Anchor = f.Head()
	case 1:
		transaction.ExpiryHeight = f.Head().Height + random.Uint64N(3)
	case 2, 3:
		transaction.AuthorityVersion, signer = transaction.AuthorityVersion+random.Uint64N(2), drawKey()
	}
	return ledger.SignTransaction(ledgertest.ChainID, transaction, signer)
}

// randomRun is a ledger and the chain that it has produced.
type randomRun struct {
	*fixture
	chain []*ledgersim.Block
}

// restartLedger replaces the ledger by one recovered from its snapshot and the blocks after it.
func (f *randomRun) restartLedger() {
	restarted, err := ledgersim.DecodeSnapshot(f.EncodeSnapshot(), ledgertest.NewProducerKey(), ledgersim.Options{
		FindFinalHash: func(height uint64) (ledger.Hash, bool) { return f.chain[height].Hash, true },
	})
	if err != nil {
		f.t.Fatal(err)
	}
	for _, block := range f.chain[restarted.Head().Height+1:] {
		if err := restarted.ReplayBlock(block.Encoded); err != nil {
			f.t.Fatal(err)
		}
	}
	f.Ledger = restarted
}

// advanceChain applies one random block, fork, snapshot or restart.
func (f *randomRun) advanceChain(random *rand.Rand) {
	switch choice := random.IntN(12); {
	case choice < 4 && len(f.chain) > ledger.FinalityDepth:
		fork, branch := f.forkChain(1+choice/2, []ledgerapi.ForkMode{ledgerapi.ForkReorder, ledgerapi.ForkDrop}[choice%2])
		f.chain = append(f.chain[:fork.FirstHeight], branch...)
	case choice == 4:
		f.restartLedger()
	case choice == 5:
		f.EncodeSnapshot()
	default:
		f.chain = append(f.chain, f.ProduceBlock(random.Uint64N(1000)))
	}
}

func TestRandomChainsSatisfyTheReferenceLedger(t *testing.T) {
	const fundedCount = 3
	for seed := range uint64(50) {
		options := ledgersim.Options{Seed: seed}
		if isCongested := seed >= 25; isCongested {
			options.BlockBytesMax, options.MempoolBytesMax = 25_000, 50_000
		}
		random, f := rand.New(rand.NewPCG(seed, 0)), newFixture(t, fundedCount, options)
		f.keys = append(f.keys, ledgertest.NewKey(100), ledgertest.NewKey(101))
		reference := referenceLedger{
			accounts: map[ledger.Address]*ledger.Account{},
			hashes:   []ledger.Hash{f.Head().Hash},
			signers:  map[ledger.Hash]map[ledger.Address]bool{},
		}
		for _, key := range f.keys {
			reference.accounts[key.Address()] = new(f.GetAccount(key.Address()))
		}
		genesisBlock, _ := f.GetBlock(0)
		run := randomRun{f, []*ledgersim.Block{genesisBlock}}
		for range 30 {
			for range random.IntN(16) {
				signed := drawTransaction(f, random)
				id := f.Submit(signed)[0].ID
				if reference.signers[id] == nil {
					reference.signers[id] = map[ledger.Address]bool{}
				}
				reference.signers[id][signed.Signatures[0].Key.Address()] = true
			}
			run.advanceChain(random)
		}
		executedCount := 0
		for index, block := range run.chain[1:] {
			decoded := f.decodeBlock(block)
			executedCount += len(decoded.Transactions)
			if err := reference.applyBlock(decoded); err != nil || block.TimestampMs < run.chain[index].TimestampMs {
				t.Fatalf("seed %d: block %d is invalid or older than its parent: %v", seed, block.Height, err)
			}
		}
		if executedCount < 20 {
			t.Errorf("seed %d executed only %d transactions", seed, executedCount)
		}
		for address, expected := range reference.accounts {
			actual := f.GetAccount(address)
			expected.Height, expected.PendingSequences = actual.Height, actual.PendingSequences
			if difference := cmp.Diff(*expected, actual, cmp.Comparer(isSameAuthority)); difference != "" {
				t.Errorf("seed %d: account differs from the reference:\n%s", seed, difference)
			}
		}
	}
}

func isSameAuthority(a, b *ledger.Authority) bool {
	return a == b || (a != nil && b != nil && a.Equal(b))
}
