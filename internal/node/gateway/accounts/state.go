package accounts

import (
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// blockChanges is what one block did to the accounts. It does not keep the block's payloads alive.
type blockChanges struct {
	block, parent ledger.BlockRef
	transactions  []transactionChanges
	// accountCountBefore is set when the block is applied.
	accountCountBefore int
}

type transactionChanges struct {
	sender        ledger.Address
	lane          uint8
	setsAuthority bool
	transfers     []*ledger.Transfer
}

func extractChanges(block *ledger.Block, hash ledger.Hash) *blockChanges {
	changes := &blockChanges{
		block:        ledger.BlockRef{Height: block.Height, Hash: hash},
		parent:       ledger.BlockRef{Height: block.Height - 1, Hash: block.Parent},
		transactions: make([]transactionChanges, len(block.Transactions)),
	}
	for index := range block.Transactions {
		source, extracted := &block.Transactions[index], &changes.transactions[index]
		extracted.sender, extracted.lane = source.Sender, source.Lane
		for _, operation := range source.Operations {
			extracted.setsAuthority = extracted.setsAuthority || operation.Authority != nil
			if operation.Transfer != nil {
				extracted.transfers = append(extracted.transfers, operation.Transfer)
			}
		}
	}
	return changes
}

// state is the accounts after one block.
type state struct {
	*ledgerapi.AccountTable
	indexes map[ledger.Address]int32
	// untracked absorbs the changes of accounts that an incomplete table lacks.
	untracked ledgerapi.AccountState
}

func newState(table *ledgerapi.AccountTable) *state {
	indexes := make(map[ledger.Address]int32, len(table.Accounts))
	for index := range table.Accounts {
		indexes[table.Accounts[index].Address] = int32(index)
	}
	return &state{AccountTable: table, indexes: indexes}
}

func (s *state) getAccount(address ledger.Address) *ledgerapi.AccountState {
	if index, exists := s.indexes[address]; exists {
		return &s.Accounts[index]
	}
	return &s.untracked
}

// ensureAccount creates the account of a transfer's recipient. An incomplete table cannot tell that it is new.
func (s *state) ensureAccount(address ledger.Address) {
	if _, exists := s.indexes[address]; exists {
		return
	}
	s.IsComplete = s.IsComplete && len(s.Accounts) < ledgerapi.TableAccountsMax
	if s.IsComplete {
		s.indexes[address] = int32(len(s.Accounts))
		s.Accounts = append(s.Accounts, ledgerapi.AccountState{Address: address})
	}
}

func (s *state) moveCoins(from, to ledger.Address, transfer *ledger.Transfer) {
	if coinIndex := slices.Index(s.Coins, transfer.Coin); coinIndex >= 0 {
		s.getAccount(from).Balances[coinIndex] -= transfer.Amount
		s.getAccount(to).Balances[coinIndex] += transfer.Amount
	}
}

func (s *state) applyBlock(changes *blockChanges) {
	changes.accountCountBefore = len(s.Accounts)
	for _, transaction := range changes.transactions {
		for _, transfer := range transaction.transfers {
			s.ensureAccount(transfer.To)
			s.moveCoins(transaction.sender, transfer.To, transfer)
		}
		sender := s.getAccount(transaction.sender)
		sender.Sequences[transaction.lane]++
		if transaction.setsAuthority {
			sender.AuthorityVersion++
		}
	}
	s.Block = changes.block
}

// revertBlock is the inverse of applyBlock. Unsigned arithmetic wraps, so the order of the changes is irrelevant.
func (s *state) revertBlock(changes *blockChanges) {
	for _, transaction := range changes.transactions {
		sender := s.getAccount(transaction.sender)
		sender.Sequences[transaction.lane]--
		if transaction.setsAuthority {
			sender.AuthorityVersion--
		}
		for _, transfer := range transaction.transfers {
			s.moveCoins(transfer.To, transaction.sender, transfer)
		}
	}
	for _, created := range s.Accounts[changes.accountCountBefore:] {
		delete(s.indexes, created.Address)
	}
	s.Accounts, s.Block = s.Accounts[:changes.accountCountBefore], changes.parent
}
