package accounts

import (
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// downloadMsMax is the time whose blocks are kept, because they may pass while the ledger's table is being downloaded.
const downloadMsMax = 36 * ledger.SecondMs

// Table is the ledger's accounts. It is safe for concurrent use, and its zero value needs a Load.
type Table struct {
	// Profile must be set before the first block.
	Profile ledger.Profile

	mutex sync.RWMutex
	// recent ends with the node's head, and each block is the parent of the next.
	recent []*blockChanges
	// state is nil, or at the node's head, or at a block above it.
	state *state
	// loadedHeight is the height at which state was loaded. Its blocks up to there cannot be reverted, because
	// they do not say which accounts they created.
	loadedHeight uint64
}

// IsLoaded reports whether the table answers. A gap in the blocks, or a fork of the loaded block, ends that.
func (t *Table) IsLoaded() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.state != nil
}

// IsTruncated reports whether the table is loaded but lacks some accounts.
func (t *Table) IsTruncated() bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.state != nil && !t.state.IsComplete
}

// Load takes ownership of loaded, and advances it to the node's head if it is on the node's chain.
func (t *Table) Load(loaded *ledgerapi.AccountTable) {
	indexed := newState(loaded)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.state, t.loadedHeight = indexed, loaded.Block.Height
	t.advanceState()
}

// AddBlock makes block, whose hash is hash, the head. Forks, gaps and repeats are all allowed.
func (t *Table) AddBlock(block *ledger.Block, hash ledger.Hash) {
	changes := extractChanges(block, hash)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	keptCount := 1 + slices.IndexFunc(t.recent, func(kept *blockChanges) bool { return kept.block == changes.parent })
	for _, replaced := range slices.Backward(t.recent[keptCount:]) {
		if t.state != nil && t.state.Block == replaced.block && replaced.block.Height > t.loadedHeight {
			t.state.revertBlock(replaced)
		}
	}
	t.recent = slices.Concat(t.recent[max(0, keptCount-int(t.Profile.CountBlocks(downloadMsMax))+1):keptCount], []*blockChanges{changes})
	if t.state != nil {
		t.advanceState()
	}
}

// advanceState applies the blocks that follow state, and discards a state from which they do not lead to the head.
func (t *Table) advanceState() {
	var head ledger.BlockRef
	for _, changes := range t.recent {
		if changes.parent == t.state.Block {
			t.state.applyBlock(changes)
		}
		head = changes.block
	}
	if len(t.recent) > 0 && t.state.Block.Height <= head.Height && t.state.Block != head {
		t.state = nil
	}
}

// GetAccount returns an account without its Authority, and with PendingSequences equal to Sequences. isKnown is
// false if only the ledger can answer.
func (t *Table) GetAccount(address ledger.Address) (account ledger.Account, isKnown bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.state == nil {
		return ledger.Account{}, false
	}
	var stored ledgerapi.AccountState
	index, exists := t.state.indexes[address]
	if exists {
		stored = t.state.Accounts[index]
	}
	account = ledger.Account{
		Address: address, Height: t.state.Block.Height, BlockHash: t.state.Block.Hash,
		Exists: exists, Balances: make(map[string]uint64, len(t.state.Coins)),
		Sequences: stored.Sequences, PendingSequences: stored.Sequences, AuthorityVersion: stored.AuthorityVersion,
	}
	for coinIndex, symbol := range t.state.Coins {
		account.Balances[symbol] = stored.Balances[coinIndex]
	}
	return account, exists || t.state.IsComplete
}

// GetSequence is GetAccount for the next sequence number of one lane.
func (t *Table) GetSequence(address ledger.Address, lane uint8) (sequence uint64, isKnown bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.state == nil {
		return 0, false
	}
	index, exists := t.state.indexes[address]
	if !exists {
		return 0, t.state.IsComplete
	}
	return t.state.Accounts[index].Sequences[lane], true
}

// GetAuthorityVersion is GetAccount for the authority version, which is 0 if the table lacks the account.
func (t *Table) GetAuthorityVersion(address ledger.Address) uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.state == nil {
		return 0
	}
	if index, exists := t.state.indexes[address]; exists {
		return t.state.Accounts[index].AuthorityVersion
	}
	return 0
}

// GetFinalCounters returns the next sequence number of a lane, and the account's authority version, after the last final
// block. Both are 0 if the table lacks the account or a block that is not final.
func (t *Table) GetFinalCounters(address ledger.Address, lane uint8) (sequence, authorityVersion uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.state == nil || len(t.recent) < ledger.FinalityDepth || t.recent[len(t.recent)-1].block != t.state.Block {
		return 0, 0
	}
	index, exists := t.state.indexes[address]
	if !exists {
		return 0, 0
	}
	sequence, authorityVersion = t.state.Accounts[index].Sequences[lane], t.state.Accounts[index].AuthorityVersion
	for _, changes := range t.recent[len(t.recent)-ledger.FinalityDepth:] {
		for _, transaction := range changes.transactions {
			if transaction.lane == lane && transaction.sender == address {
				sequence--
			}
			if transaction.setsAuthority && transaction.sender == address {
				authorityVersion--
			}
		}
	}
	return sequence, authorityVersion
}
