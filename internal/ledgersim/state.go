package ledgersim

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// amounts holds base units, indexed like the ledger's coins.
type amounts [CoinsMax]uint64

type account struct {
	sequences        [ledger.LaneCount]uint64
	authorityVersion uint64
	// authority is nil while the key that address derives from controls the account. It is immutable.
	authority *ledger.Authority
	// isListed is GenesisAccount.IsPriority.
	isListed bool
	address  ledger.Address
	balances amounts
}

// state is the accounts after one block. They are stored in order of creation, so a rollback
// removes the accounts that a block created by truncating the slice.
type state struct {
	chainID  ledger.ChainID
	coins    []ledger.Coin
	accounts []account
	indexes  map[ledger.Address]int
	// substitutes holds each owner's substitute key.
	substitutes map[ledger.Address]substitute
	// additionalKeyCount sums countAdditionalKeys over the accounts.
	additionalKeyCount int
}

func newState(chainID ledger.ChainID, coins []ledger.Coin, accountCapacity int) *state {
	return &state{
		chainID:     chainID,
		coins:       coins,
		accounts:    make([]account, 0, accountCapacity),
		indexes:     make(map[ledger.Address]int, accountCapacity),
		substitutes: map[ledger.Address]substitute{},
	}
}

// FindCoin returns the index of the coin with the given symbol, or -1.
func FindCoin(coins []ledger.Coin, symbol string) int {
	return slices.IndexFunc(coins, func(coin ledger.Coin) bool { return coin.Symbol == symbol })
}

// ensureAccount returns the index of address's account and creates it if necessary.
func (s *state) ensureAccount(address ledger.Address) int {
	index, exists := s.indexes[address]
	if !exists {
		index = len(s.accounts)
		s.indexes[address] = index
		s.accounts = append(s.accounts, account{address: address})
	}
	return index
}

// findSender returns the index of the account that sends offered. An entry that was screened before usually has it already, which saves a cache miss.
func (s *state) findSender(offered *entry) (index int, exists bool) {
	if index = offered.senderIndex; index < len(s.accounts) && s.accounts[index].address == offered.Sender {
		return index, true
	}
	index, exists = s.indexes[offered.Sender]
	return index, exists
}

// computeWeight returns the sum of an account's balances in thousandths of a coin. The ledger knows no prices, so all
// coins count alike. The cap lets the weights of a mempool's senders be added without overflow.
func (s *state) computeWeight(accountIndex int) uint64 {
	var weight uint64
	for coinIndex, coin := range s.coins {
		weight += computeCoinWeight(coin, s.accounts[accountIndex].balances[coinIndex])
	}
	return weight
}

func computeCoinWeight(coin ledger.Coin, amount uint64) uint64 {
	const weightDecimals, coinWeightMax = 3, 1 << 38
	return uint64(min(float64(amount)*math.Pow10(weightDecimals-int(coin.Decimals)), coinWeightMax))
}

// executeEntry applies a transaction whose sequence number, authority and funds have been checked.
func (s *state) executeEntry(executed *entry) {
	for _, operation := range executed.Operations {
		if transfer := operation.Transfer; transfer != nil {
			s.moveCoins(executed.senderIndex, s.ensureAccount(transfer.To), transfer)
		}
	}
	sender := &s.accounts[executed.senderIndex]
	sender.sequences[executed.Lane]++
	s.updateSubstitutes(executed)
	if executed.nextAuthority != nil {
		s.setAuthority(sender, executed.nextAuthority, executed.AuthorityVersion+1)
	}
}

// revertBlock is the inverse of executing the entries of the newest block.
func (s *state) revertBlock(record *undoRecord) {
	for _, executed := range slices.Backward(record.entries) {
		sender := &s.accounts[executed.senderIndex]
		sender.sequences[executed.Lane]--
		s.revertSubstitutes(executed)
		s.setAuthority(sender, executed.authority, executed.AuthorityVersion)
		for _, operation := range slices.Backward(executed.Operations) {
			if transfer := operation.Transfer; transfer != nil {
				s.moveCoins(s.indexes[transfer.To], executed.senderIndex, transfer)
			}
		}
	}
	for _, created := range s.accounts[record.accountCountBefore:] {
		delete(s.indexes, created.address)
	}
	s.accounts = s.accounts[:record.accountCountBefore]
}

func (s *state) moveCoins(fromIndex, toIndex int, transfer *ledger.Transfer) {
	coinIndex := FindCoin(s.coins, transfer.Coin)
	if s.accounts[fromIndex].balances[coinIndex] < transfer.Amount {
		panic("ledgersim: an admitted transfer exceeds the balance of " + s.accounts[fromIndex].address.String())
	}
	s.accounts[fromIndex].balances[coinIndex] -= transfer.Amount
	s.accounts[toIndex].balances[coinIndex] += transfer.Amount
}

// describeAccount returns the public form of an account, without regard to the mempool.
func (s *state) describeAccount(address ledger.Address, height uint64) ledger.Account {
	var stored account
	index, exists := s.indexes[address]
	if exists {
		stored = s.accounts[index]
	}
	balances := make(map[string]uint64, len(s.coins))
	for coinIndex, coin := range s.coins {
		balances[coin.Symbol] = stored.balances[coinIndex]
	}
	return ledger.Account{
		Address:          address,
		Height:           height,
		Exists:           exists,
		Balances:         balances,
		Sequences:        stored.sequences,
		PendingSequences: stored.sequences,
		AuthorityVersion: stored.authorityVersion,
		Authority:        stored.authority,
		Substitutes:      s.listSubstitutes(address, stored.authority),
	}
}

// describeAuthorityAccounts returns the accounts with an explicit authority that entries changed.
func (s *state) describeAuthorityAccounts(entries []*entry, height uint64) []ledger.Account {
	var described []ledger.Account
	isDescribed := map[int]bool{}
	addAccount := func(index int) {
		if s.accounts[index].authority != nil && !isDescribed[index] {
			isDescribed[index] = true
			described = append(described, s.describeAccount(s.accounts[index].address, height))
		}
	}
	for _, executed := range entries {
		if executed.authority != nil || executed.nextAuthority != nil {
			addAccount(executed.senderIndex)
		}
		for _, change := range executed.substituteChanges {
			for _, address := range []ledger.Address{change.previous.account, change.next.account} {
				if index, exists := s.indexes[address]; exists {
					addAccount(index)
				}
			}
		}
		if executed.transferCount == 0 {
			continue
		}
		for _, operation := range executed.Operations {
			if operation.Transfer != nil {
				addAccount(s.indexes[operation.Transfer.To])
			}
		}
	}
	return described
}
