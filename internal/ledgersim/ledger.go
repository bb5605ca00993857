package ledgersim

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// mempoolBlockCount is the mempool's default capacity in blocks.
const mempoolBlockCount = 4

// Options holds the settings that are not part of the genesis. The zero value selects the defaults.
type Options struct {
	// Seed determines how forks reorder and drop transactions.
	Seed uint64
	// Profile is that of the genesis. New sets it; a snapshot does not store it.
	Profile ledger.Profile
	// FirstKey is the producer key of the genesis. The default is the key that the Ledger is given.
	FirstKey ledger.PublicKey
	// IntervalMs is the ledger.Header.IntervalMs of new version 2 blocks. The default is that of Profile.
	IntervalMs uint64
	// BlockBytesMax is the byte capacity of a block, at most the ProducedBlockBytesMax of Profile.
	// The default is that of Profile.
	BlockBytesMax int
	// MempoolBytesMax is the capacity that ordinary accounts' pending transactions share, counted as in a block.
	// The default is four blocks, and at least 16 MiB.
	MempoolBytesMax int
	// FreeKeysMax is the number of authority keys in the state, beyond one for each account, from which each block adds few.
	FreeKeysMax int
	// AccountsMax is the result of CountAccounts from which only custody enlarges the state. The default is DefaultAccountsMax.
	AccountsMax int
	// InspectData and InspectMemo are optional. Without them, no operation is an exit.
	InspectData InspectData
	InspectMemo InspectMemo
	// FindFinalHash, if set, returns the hash of a final block that the caller has stored. The
	// Ledger then discards old blocks, so its memory does not grow with the chain.
	FindFinalHash func(height uint64) (hash ledger.Hash, found bool)
}

// undoRecord is what a rollback of one block needs.
type undoRecord struct {
	entries            []*entry
	accountCountBefore int
}

// Ledger is a chain, its accounts and its mempool. It is not safe for concurrent use.
type Ledger struct {
	options  Options
	producer *ledger.PrivateKey
	// nextProducer is set while HandOver produces its block.
	nextProducer *ledger.PrivateKey
	producerKeys *ledger.ProducerKeys
	state        *state
	// mempool must be read through getMempool.
	mempool *mempool
	// blocks ends with the head and reaches back at least to the last final block.
	blocks []*Block
	// undoRecords has one record for each block that is not final, oldest first.
	undoRecords      []*undoRecord
	holds            []ledgerapi.Hold
	reserveHolders   reserveHolders
	split            split
	branchMin, epoch uint64
	isRestricted     bool
	signerAccounts   signerAccounts
	// custody is the account that has priority, or zero. custodySendingHeight is the last block with a transaction of it, or the
	// head at which it got priority.
	custody              ledger.Address
	custodySendingHeight uint64
	// claimants share the priority of custody. listedSendingHeights holds the last block with a transaction of each listed account.
	claimants            []ledger.Address
	listedSendingHeights map[ledger.Address]uint64
	// fairShareHeight follows the last block that selected a batch without priority first, and selects none first.
	// Any sender can imitate a batch, and would otherwise take every transfer slot of every block.
	fairShareHeight uint64
	// headerVersion is that of the next block. It never decreases, so a fork that replaces the first version 2 block keeps the switch.
	headerVersion uint8
	slotRound     slotRound
	// rotationIndex is the account index at which selectInRotation continues. It only orders a selection, so it is not stored.
	rotationIndex int
	// scheduleGeneration numbers the schedules, so that the senders' cursors need no clearing.
	scheduleGeneration uint64
}

// New returns a ledger whose head is block 0 of genesis.
func New(genesis *Genesis, producer *ledger.PrivateKey, options Options) (*Ledger, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid ledger genesis: %w", err)
	}
	if producer.PublicKey() != genesis.ProducerKey {
		return nil, fmt.Errorf("producer key is %s, but the genesis names %s", producer.PublicKey(), genesis.ProducerKey)
	}
	return newAtGenesis(genesis, producer, options), nil
}

func newAtGenesis(genesis *Genesis, producer *ledger.PrivateKey, options Options) *Ledger {
	initial := genesis.buildState()
	block := genesis.signBlock(initial, producer)
	for _, listed := range genesis.Accounts {
		if listed.Authority != nil {
			block.AuthorityAccounts = append(block.AuthorityAccounts, initial.describeAccount(listed.Address, 0))
		}
	}
	options.Profile, options.FirstKey = genesis.Profile, genesis.ProducerKey
	return newLedger(initial, block, producer, options)
}

func newLedger(initial *state, final *Block, producer *ledger.PrivateKey, options Options) *Ledger {
	options.BlockBytesMax = min(cmp.Or(options.BlockBytesMax, options.Profile.BlockBytesMax()), options.Profile.ProducedBlockBytesMax())
	options.MempoolBytesMax = cmp.Or(options.MempoolBytesMax, mempoolBlockCount*max(options.BlockBytesMax, ledger.DefaultBlockBytesMax))
	options.IntervalMs = cmp.Or(options.IntervalMs, options.Profile.IntervalMs())
	options.FreeKeysMax = cmp.Or(options.FreeKeysMax, defaultFreeKeysMax)
	options.AccountsMax = cmp.Or(options.AccountsMax, DefaultAccountsMax)
	options.FirstKey = cmp.Or(options.FirstKey, producer.PublicKey())
	created := &Ledger{
		producerKeys: ledger.NewProducerKeys(options.FirstKey),
		options:      options, producer: producer, state: initial, mempool: newMempool(), blocks: []*Block{final}, headerVersion: final.Version(),
		listedSendingHeights: map[ledger.Address]uint64{},
	}
	for index := range initial.accounts {
		initial.additionalKeyCount += countAdditionalKeys(initial.accounts[index].authority)
	}
	created.SetCustody(initial.findFirstListedAddress())
	return created
}

// Head returns the newest block's height and hash.
func (l *Ledger) Head() ledger.BlockRef { return l.getHeadBlock().Ref() }

func (l *Ledger) getHeadBlock() *Block { return l.blocks[len(l.blocks)-1] }

// GetBlock returns the block at height on the current chain, unless the ledger has discarded it.
func (l *Ledger) GetBlock(height uint64) (*Block, bool) {
	if height < l.blocks[0].Height || height > l.getHeadBlock().Height {
		return nil, false
	}
	return l.blocks[height-l.blocks[0].Height], true
}

func (l *Ledger) hasBlock(ref ledger.BlockRef) bool {
	block, found := l.GetBlock(ref.Height)
	return found && block.Hash == ref.Hash
}

// GetAccount returns an account at the head. The caller must not modify its Authority.
func (l *Ledger) GetAccount(address ledger.Address) ledger.Account {
	described := l.state.describeAccount(address, l.getHeadBlock().Height)
	if described.Exists {
		for lane, sequence := range described.Sequences {
			next := slot{l.state.indexes[address], uint8(lane), sequence}
			described.PendingSequences[lane] = l.getMempool().findFreeSequence(next)
		}
	}
	return described
}

// IsPending reports whether the transaction with the given id is in the mempool.
func (l *Ledger) IsPending(id ledger.Hash) bool { return l.getMempool().byID[id] != nil }

// CountPending returns the number of transactions in the mempool.
func (l *Ledger) CountPending() int { return len(l.getMempool().byID) }

// CountPendingBytes returns the estimated memory of the transactions in the mempool.
func (l *Ledger) CountPendingBytes() int { return l.getMempool().memoryBytes }

// ListPending returns the encoded signed transactions of the mempool in arrival order. With includesRecent, those that l has put
// into blocks that are not final precede them.
func (l *Ledger) ListPending(includesRecent bool) (transactions [][]byte) {
	var entries []*entry
	if includesRecent {
		for _, record := range l.undoRecords {
			entries = append(entries, record.entries...)
		}
	}
	for _, listed := range append(entries, l.getMempool().listEntries()...) {
		if listed.encoded != nil {
			transactions = append(transactions, listed.encoded)
		}
	}
	return transactions
}

// DiscardMempool removes every pending transaction.
func (l *Ledger) DiscardMempool() { l.mempool = newMempool() }

// appendBlock makes block, whose entries have been executed, the head.
func (l *Ledger) appendBlock(block *Block, record *undoRecord) {
	block.AuthorityAccounts = l.state.describeAuthorityAccounts(record.entries, block.Height)
	for _, executed := range record.entries {
		if l.state.accounts[executed.senderIndex].isListed {
			l.listedSendingHeights[executed.Sender] = block.Height
		}
		if executed.Sender == l.custody {
			l.custodySendingHeight = block.Height
			l.reserveHolders.addKeysOf(executed.nextAuthority)
		}
	}
	l.undoRecords = keepLast(append(l.undoRecords, record), ledger.FinalityDepth)
	l.blocks = append(l.blocks, block)
	l.headerVersion = max(l.headerVersion, block.Version())
	if l.options.FindFinalHash != nil {
		l.blocks = keepLast(l.blocks, ledger.FinalityDepth+1)
	}
}

func keepLast[T any](values []T, count int) []T {
	return slices.Delete(values, 0, max(0, len(values)-count))
}
