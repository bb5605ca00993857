package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// snapshotChunkBytes bounds the cost of reading a key that sorts before the snapshot. Pebble stores such keys in one
// table block with the first value of the snapshot, and decompresses that block as a whole.
const snapshotChunkBytes = 32 << 10

// SaveSnapshot replaces the stored snapshot.
func (c *Chain) SaveSnapshot(snapshot []byte) error {
	batch := c.database.NewBatchWithSize(len(snapshot) + len(snapshot)/256)
	defer batch.Close()
	if err := putSnapshot(batch, snapshot); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

func putSnapshot(batch *pebble.Batch, snapshot []byte) error {
	err := batch.DeleteRange([]byte{prefixSnapshot}, []byte{prefixSnapshot + 1}, nil)
	var index uint64
	for chunk := range slices.Chunk(snapshot, snapshotChunkBytes) {
		err = errors.Join(err, batch.Set(buildKey(prefixSnapshot, nil, index), chunk, nil))
		index++
	}
	return err
}

// LoadSnapshot returns the argument of the last SaveSnapshot.
func (c *Chain) LoadSnapshot() ([]byte, error) { return loadSnapshot(c.database) }

func loadSnapshot(database pebble.Reader) (snapshot []byte, _ error) {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixSnapshot}, UpperBound: []byte{prefixSnapshot + 1}})
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		snapshot = append(snapshot, iterator.Value()...)
	}
	if iterator.Error() != nil || snapshot == nil {
		return nil, fmt.Errorf("load the ledger snapshot: %w", cmp.Or(iterator.Error(), ErrNotFound))
	}
	return snapshot, nil
}

// migrateSnapshot splits a snapshot that an earlier release stored as one value, and removes that value from the tables.
func (c *Chain) migrateSnapshot() error {
	snapshot, err := loadBytes(c.database, []byte{prefixSnapshot})
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	if err == nil {
		err = c.SaveSnapshot(snapshot)
	}
	if err != nil {
		return err
	}
	return c.database.Compact(context.Background(), []byte{prefixSnapshot}, []byte{prefixSnapshot + 1}, false)
}
