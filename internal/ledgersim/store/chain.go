package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// The key prefixes of a Chain. Blocks sort first, so the key range of a flush starts at its own
// blocks and a compaction leaves the older ones alone.
const (
	prefixBlock byte = iota + 1
	prefixHeader
	prefixFork
	prefixAccount
	prefixAuthority
	prefixHolds
	prefixSnapshot
	prefixPosition
	// prefixImport holds the height of the head while Import adds blocks above it.
	prefixImport
)

// Chain stores blocks, forks, holds, one snapshot, and the history of the accounts with an explicit
// authority. It is safe for concurrent use with one writer.
type Chain struct {
	database *pebble.DB
	// heightFile is nil in a read-only Chain.
	heightFile *heightFile
	pruning    atomic.Pointer[pruning]
	// pruningMutex serializes the changes of pruning. It lets Prune run beside the writer.
	pruningMutex sync.Mutex
	// updateMutex is held during SaveUpdate. It guards savedAuthorities, which is nil except during deleteUnusedAuthorities.
	updateMutex      sync.Mutex
	savedAuthorities map[ledger.Hash]bool
}

// OpenChain opens or creates the chain in directory. A write that a crash interrupted is absent as a whole.
// A read that finds corrupt data calls onCorruption and fails. If onCorruption is nil, it ends the process.
func OpenChain(fileSystem vfs.FS, directory string, onCorruption func(error)) (*Chain, error) {
	if err := verifyChainManifest(fileSystem, directory); err != nil {
		return nil, err
	}
	database, err := openDatabase(fileSystem, directory, onCorruption)
	if err != nil {
		return nil, err
	}
	chain := &Chain{database: database}
	pruned, err := loadPruning(database)
	if err := errors.Join(err, chain.discardImport(), chain.migrateSnapshot()); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	if chain.heightFile, err = openHeightFile(fileSystem, directory); err == nil {
		err = chain.recordHead()
	}
	if err != nil {
		return nil, errors.Join(err, chain.Close())
	}
	chain.pruning.Store(pruned)
	return chain, nil
}

// OpenReadOnlyChain opens an existing chain without a compaction, so corrupt data fails only the reads that need it.
func OpenReadOnlyChain(fileSystem vfs.FS, directory string) (*Chain, error) {
	if err := cmp.Or(verifyManifestMarker(fileSystem, directory), verifyChainManifest(fileSystem, directory)); err != nil {
		return nil, err
	}
	database, err := openReadOnlyDatabase(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	pruned, err := loadPruning(database)
	if IsCorruption(err) { // A pruned block then counts as damaged.
		pruned, err = new(pruning), nil
	}
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	chain := &Chain{database: database}
	chain.pruning.Store(pruned)
	return chain, nil
}

func verifyChainManifest(fileSystem vfs.FS, directory string) error {
	if verifyManifest(fileSystem, directory) != nil {
		if err := verifyPartialManifest(fileSystem, directory); err != nil {
			return fmt.Errorf("the manifest of %s is invalid: %w", directory, err)
		}
	}
	return nil
}

// Flush moves every record from the log into tables. Pebble reports a damaged table, but takes a damaged end of its log for an interrupted write.
func (c *Chain) Flush() error { return c.database.Flush() }

// Close releases the database.
func (c *Chain) Close() error { return errors.Join(c.heightFile.Close(), c.database.Close()) }

// Update is one atomic change of a Chain. Every part is optional. The branch must end above the stored head,
// so that it overwrites every block that it replaces. The competing branch is not stored.
type Update struct {
	ledgersim.Extension
	Holds    []ledgerapi.Hold
	Position Position
	// Members, unless nil, is the membership of the replicas, which is stored as JSON.
	Members any
}

// SaveUpdate stores update in one synced write.
func (c *Chain) SaveUpdate(update Update) error {
	c.updateMutex.Lock()
	defer c.updateMutex.Unlock()
	batch := c.database.NewIndexedBatch()
	defer batch.Close()
	var err error
	for _, block := range update.Branch {
		err = errors.Join(err, putBlock(batch, block), c.putAccounts(batch, block))
	}
	if update.Fork != nil {
		err = errors.Join(err, putJSON(batch, buildKey(prefixFork, nil, update.Fork.TipHeight), update.Fork))
	}
	if len(update.Holds) > 0 {
		err = errors.Join(err, putJSON(batch, []byte{prefixHolds}, update.Holds))
	}
	if update.Members != nil {
		err = errors.Join(err, putJSON(batch, []byte{prefixMembers}, update.Members))
	}
	if update.Position.Index > 0 {
		err = errors.Join(err, putJSON(batch, []byte{prefixPosition}, update.Position))
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err == nil && len(update.Branch) > 0 {
		err = c.heightFile.raiseHeight(update.Branch[len(update.Branch)-1].Height)
	}
	if err != nil {
		return fmt.Errorf("save the chain: %w", err)
	}
	return nil
}

func putBlock(batch *pebble.Batch, block *ledgersim.Block) error {
	return errors.Join(
		batch.Set(buildKey(prefixBlock, nil, block.Height), block.Encoded, nil),
		batch.Set(buildKey(prefixHeader, nil, block.Height), ledger.TrimSignedHeader(block.Encoded), nil))
}

// LoadHeadHeight returns the height of the newest block.
func (c *Chain) LoadHeadHeight() (uint64, error) {
	iterator, err := c.database.NewIter(&pebble.IterOptions{
		LowerBound: []byte{prefixHeader}, UpperBound: []byte{prefixHeader + 1},
	})
	if err != nil {
		return 0, err
	}
	defer iterator.Close()
	if !iterator.Last() {
		return 0, fmt.Errorf("load the head block: %w", cmp.Or(iterator.Error(), ErrNotFound))
	}
	return parseKeyNumber(iterator.Key()), nil
}

// LoadBlock returns the encoded block at height.
func (c *Chain) LoadBlock(height uint64) ([]byte, error) {
	encoded, err := loadBytes(c.database, buildKey(prefixBlock, nil, height))
	if errors.Is(err, ErrNotFound) && height < c.GetFirstHeight() {
		return nil, fmt.Errorf("block %d is %w", height, ErrPruned)
	}
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", height, err)
	}
	return encoded, nil
}

// LoadHeader returns the header of the block at height without reading its body.
func (c *Chain) LoadHeader(height uint64) (ledger.Header, error) {
	encoded, err := c.loadHeaderRecord(height)
	if err != nil {
		return ledger.Header{}, err
	}
	return ledger.DecodeHeader(encoded)
}

// isCurrent reports whether the stored block at height is on the given branch. A fork leaves the
// records derived from the replaced blocks in place, and readers skip them by this test.
func (c *Chain) isCurrent(height, branch uint64) (bool, error) {
	header, err := c.LoadHeader(height)
	return err == nil && header.Branch == branch, err
}

// LoadForks returns up to countMax forks whose tips are at or above fromHeight, oldest first.
func (c *Chain) LoadForks(fromHeight uint64, countMax int) ([]ledgerapi.Fork, error) {
	bounds := pebble.IterOptions{LowerBound: buildKey(prefixFork, nil, fromHeight), UpperBound: []byte{prefixFork + 1}}
	iterator, err := c.database.NewIter(&bounds)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	forks := []ledgerapi.Fork{}
	for iterator.First(); iterator.Valid() && len(forks) < countMax; iterator.Next() {
		var fork ledgerapi.Fork
		if err := json.Unmarshal(iterator.Value(), &fork); err != nil {
			return nil, fmt.Errorf("decode a stored fork: %w", err)
		}
		forks = append(forks, fork)
	}
	return forks, iterator.Error()
}

// LoadPosition returns the position of the last Update. A chain that was written without a Raft log counts
// as one entry for each block, so that the longer of two such chains is the newer.
func (c *Chain) LoadPosition() (position Position, err error) {
	err = loadJSON(c.database, []byte{prefixPosition}, &position)
	if !errors.Is(err, ErrNotFound) {
		return position, err
	}
	headHeight, err := c.LoadHeadHeight()
	return derivePosition(headHeight), err
}

func derivePosition(headHeight uint64) Position { return Position{Index: headHeight + 1, Term: 1} }

// LoadHolds returns the holds of the last Update that had any, or nil.
func (c *Chain) LoadHolds() (holds []ledgerapi.Hold, err error) {
	err = loadJSON(c.database, []byte{prefixHolds}, &holds)
	if errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return holds, err
}
