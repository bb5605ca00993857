package exchange

import (
	"github.com/kaldera-market/kaldera/internal/core/merkle"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// accountsRootField is the index of the accounts' root in the result of listHashFields.
const accountsRootField = 4

// AccountProver is an immutable copy of the accounts at Checkpoint, and of the other inputs of its state hash.
type AccountProver struct {
	Checkpoint protocol.Checkpoint
	Accounts   *merkle.Prover
	// Scalars precedes the accounts' root in the preimage of the state hash, and TrailingFields follow it.
	Scalars        []byte
	AccountsRoot   []byte
	TrailingFields [][]byte
	Catalog        *protocol.Catalog
}

// CaptureAccountProver copies the accounts that differ from previous, which may be nil, and shares the others.
func (s *State) CaptureAccountProver(previous *merkle.Prover) *AccountProver {
	fields := s.listHashFields()
	return &AccountProver{
		Checkpoint:     s.checkpoint,
		Accounts:       s.accounts.tree.CaptureProver(previous, s.accounts.balances.CountOwners(), s.accounts.appendLeaf),
		Catalog:        s.catalog,
		AccountsRoot:   fields[accountsRootField],
		Scalars:        fields[accountsRootField-1],
		TrailingFields: fields[accountsRootField+1:],
	}
}

// FindAccountIndex returns the index of owner's leaf in the account tree, or one beyond every tree.
func (s *State) FindAccountIndex(owner ledger.Address) int { return int(s.accounts.find(owner)) }

// computeRoot rehashes every account when hasLongLeaves changes.
func (t *accountTable) computeRoot(hasLongLeaves bool) ledger.Hash {
	if hasLongLeaves != t.hasLongLeaves {
		t.hasLongLeaves = hasLongLeaves
		for index := range t.balances.CountOwners() {
			t.tree.MarkDirty(index)
		}
	}
	return t.tree.ComputeRoot(t.balances.CountOwners(), t.appendLeaf)
}
