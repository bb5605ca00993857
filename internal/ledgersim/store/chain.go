package store

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"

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
)

// headerBytesMax is enough of an encoded block for ledger.DecodeHeader.
const headerBytesMax = 96

// Chain stores blocks, forks, holds, one snapshot, and the history of the accounts with an explicit
// authority. It is safe for concurrent use with one writer.
type Chain struct {
	database *pebble.DB
}

// OpenChain opens or creates the chain in directory. A write that a crash interrupted is absent as a whole.
func OpenChain(fileSystem vfs.FS, directory string) (*Chain, error) {
	database, err := openDatabase(fileSystem, directory, nil)
	if err != nil {
		return nil, err
	}
	return &Chain{database: database}, nil
}

// Close releases the database.
func (c *Chain) Close() error { return c.database.Close() }

// SaveBranch stores consecutive blocks, and fork if it is not nil, in one synced write. The branch
// must end above the stored head, so it overwrites every block that it replaces.
func (c *Chain) SaveBranch(branch []*ledgersim.Block, fork *ledgerapi.Fork) error {
	batch := c.database.NewIndexedBatch()
	defer batch.Close()
	var err error
	for _, block := range branch {
		err = errors.Join(err,
			batch.Set(buildKey(prefixBlock, nil, block.Height), block.Encoded, nil),
			batch.Set(buildKey(prefixHeader, nil, block.Height), block.Encoded[:headerBytesMax], nil),
			putAccounts(batch, block))
	}
	if fork != nil {
		err = errors.Join(err, putJSON(batch, buildKey(prefixFork, nil, fork.TipHeight), fork))
	}
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err != nil {
		return fmt.Errorf("save blocks from height %d: %w", branch[0].Height, err)
	}
	return nil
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
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", height, err)
	}
	return encoded, nil
}

// LoadHeader returns the header of the block at height without reading its body.
func (c *Chain) LoadHeader(height uint64) (ledger.Header, error) {
	encoded, err := loadBytes(c.database, buildKey(prefixHeader, nil, height))
	if err != nil {
		return ledger.Header{}, fmt.Errorf("block %d: %w", height, err)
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

// SaveHolds replaces the stored holds.
func (c *Chain) SaveHolds(holds []ledgerapi.Hold) error {
	return putJSON(c.database, []byte{prefixHolds}, holds)
}

// LoadHolds returns the argument of the last SaveHolds, or nil.
func (c *Chain) LoadHolds() (holds []ledgerapi.Hold, err error) {
	if err = loadJSON(c.database, []byte{prefixHolds}, &holds); errors.Is(err, ErrNotFound) {
		return nil, nil
	}
	return holds, err
}

// SaveSnapshot replaces the stored snapshot.
func (c *Chain) SaveSnapshot(snapshot []byte) error {
	return c.database.Set([]byte{prefixSnapshot}, snapshot, pebble.Sync)
}

// LoadSnapshot returns the argument of the last SaveSnapshot.
func (c *Chain) LoadSnapshot() ([]byte, error) {
	snapshot, err := loadBytes(c.database, []byte{prefixSnapshot})
	if err != nil {
		return nil, fmt.Errorf("load the ledger snapshot: %w", err)
	}
	return snapshot, nil
}
