package store

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// prefixPruning holds the pruning record of a Chain that lacks bodies.
const prefixPruning byte = 0x20

// unsignedHeaderBytesMax bounds the header records of releases up to 5461ec3, which end inside the signature.
// Every signed header is longer.
const unsignedHeaderBytesMax = 128

// ErrPruned is wrapped by the error of a lookup for something that a Chain no longer has. It is not ErrNotFound,
// because the thing exists.
var ErrPruned = ledgerapi.ErrPruned

// pruning says what a Chain lacks. Block 0 is always whole.
type pruning struct {
	// FirstHeight is the height from which every body and every account record is stored. An import can leave earlier ones.
	FirstHeight uint64 `json:"first_height"`
	// FirstHeaderHeight is the height from which every header is stored. It is 0 except while a new mirror copies them.
	FirstHeaderHeight uint64 `json:"first_header_height,omitempty"`
	// RetainedAccounts keep all their records. RetainedAuthorities holds the authorities of those below FirstHeight.
	RetainedAccounts    []ledger.Address `json:"retained_accounts"`
	RetainedAuthorities []ledger.Hash    `json:"retained_authorities"`
}

func loadPruning(database pebble.Reader) (*pruning, error) {
	loaded := new(pruning)
	if err := loadJSON(database, []byte{prefixPruning}, loaded); err != nil && !errors.Is(err, ErrNotFound) {
		return nil, err
	}
	return loaded, nil
}

// commitPruning syncs batch together with next. A reader that misses a record already sees next, so it never reports an absence.
func (c *Chain) commitPruning(batch *pebble.Batch, next pruning) error {
	previous := c.pruning.Swap(&next)
	err := putJSON(batch, []byte{prefixPruning}, next)
	if err == nil {
		err = batch.Commit(pebble.Sync)
	}
	if err != nil {
		c.pruning.Store(previous)
	}
	return err
}

// GetFirstHeight returns the height from which c has every block whole, which is 0 until it is pruned.
func (c *Chain) GetFirstHeight() uint64 { return c.pruning.Load().FirstHeight }

// GetFirstHeaderHeight returns the height from which c has every header.
func (c *Chain) GetFirstHeaderHeight() uint64 { return c.pruning.Load().FirstHeaderHeight }

// LoadSignedHeader returns ledger.TrimSignedHeader of the block at height, also if that is pruned.
func (c *Chain) LoadSignedHeader(height uint64) ([]byte, error) {
	record, err := c.loadHeaderRecord(height)
	if err != nil || len(record) > unsignedHeaderBytesMax {
		return record, err
	}
	encoded, err := c.LoadBlock(height)
	if errors.Is(err, ErrPruned) { // Prune has just completed the record.
		return c.loadHeaderRecord(height)
	}
	return slices.Clone(ledger.TrimSignedHeader(encoded)), err
}

func (c *Chain) loadHeaderRecord(height uint64) ([]byte, error) {
	firstHeight := c.GetFirstHeaderHeight()
	record, err := loadBytes(c.database, buildKey(prefixHeader, nil, height))
	if errors.Is(err, ErrNotFound) && height < firstHeight {
		return nil, fmt.Errorf("block %d is %w, and this mirror has copied the headers from block %d on so far", height, ErrPruned, firstHeight)
	}
	if err != nil {
		return nil, fmt.Errorf("block %d: %w", height, err)
	}
	return record, nil
}

// LoadPrunableRange returns the oldest stored body after block 0, and the end of the bodies that a start does not read.
func (c *Chain) LoadPrunableRange() (firstHeight, endHeight uint64, err error) {
	headHeight, err := c.LoadHeadHeight()
	if err != nil {
		return 0, 0, err
	}
	endHeight = ledger.ComputeFinalHeight(headHeight)
	switch chunk, err := loadBytes(c.database, buildKey(prefixSnapshot, nil, 0)); {
	case errors.Is(err, ErrNotFound): // A mirror has no snapshot.
	case err != nil:
		return 0, 0, err
	default:
		snapshotHeight, err := ledgersim.DecodeSnapshotHeight(chunk)
		if err != nil {
			return 0, 0, err
		}
		endHeight = min(endHeight, snapshotHeight+1)
	}
	iterator, err := c.database.NewIter(&pebble.IterOptions{LowerBound: buildKey(prefixBlock, nil, 1), UpperBound: []byte{prefixBlock + 1}})
	if err != nil {
		return 0, 0, err
	}
	defer iterator.Close()
	if !iterator.First() {
		return endHeight, endHeight, iterator.Error()
	}
	return parseKeyNumber(iterator.Key()), endHeight, nil
}

// Prune deletes the bodies from the start of LoadPrunableRange up to but excluding endHeight. The caller has verified that an archive
// holds them. It also deletes the older account records, except those of retainedAccounts.
func (c *Chain) Prune(endHeight uint64, retainedAccounts []ledger.Address) error {
	c.pruningMutex.Lock()
	defer c.pruningMutex.Unlock()
	firstHeight, endHeightMax, err := c.LoadPrunableRange()
	if err != nil || endHeight <= firstHeight {
		return err
	}
	if endHeight > endHeightMax {
		return fmt.Errorf("cannot prune below block %d, because a start needs block %d", endHeight, endHeightMax)
	}
	batch := c.database.NewBatch()
	defer batch.Close()
	next := *c.pruning.Load()
	if err := c.completeHeaders(batch, firstHeight, endHeight); err != nil {
		return err
	}
	if next.RetainedAuthorities, err = c.listRetainedAuthorities(next, retainedAccounts, endHeight); err != nil {
		return err
	}
	next.FirstHeight, next.RetainedAccounts = max(next.FirstHeight, endHeight), retainedAccounts
	if err := batch.DeleteRange(buildKey(prefixBlock, nil, 1), buildKey(prefixBlock, nil, endHeight), nil); err != nil {
		return err
	}
	if err := c.commitPruning(batch, next); err != nil {
		return err
	}
	if err := c.pruneAccountRecords(next); err != nil {
		return err
	}
	_, err = c.database.AsyncFlush() // Only a deletion in a table frees the space.
	return err
}

// completeHeaders adds the signatures to the header records of an earlier release.
func (c *Chain) completeHeaders(batch *pebble.Batch, firstHeight, endHeight uint64) error {
	iterator, err := c.database.NewIter(&pebble.IterOptions{
		LowerBound: buildKey(prefixHeader, nil, firstHeight), UpperBound: buildKey(prefixHeader, nil, endHeight),
	})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		if len(iterator.Value()) <= unsignedHeaderBytesMax {
			var signed []byte
			if signed, err = c.LoadSignedHeader(parseKeyNumber(iterator.Key())); err == nil {
				err = batch.Set(iterator.Key(), signed, nil)
			}
		}
	}
	return cmp.Or(err, iterator.Error())
}

// SkipTo continues a mirror's chain, which has only block 0, with the linked final blocks of tip. SaveEarlierHeaders fills the gap.
func (c *Chain) SkipTo(tip []*ledgersim.Block) error {
	c.pruningMutex.Lock()
	defer c.pruningMutex.Unlock()
	batch := c.database.NewBatch()
	defer batch.Close()
	for _, block := range tip {
		if err := putBlock(batch, block); err != nil {
			return err
		}
	}
	if err := c.commitPruning(batch, pruning{FirstHeight: tip[0].Height, FirstHeaderHeight: tip[0].Height}); err != nil {
		return err
	}
	return c.recordHead()
}

// SaveEarlierHeaders stores signed headers, oldest first, that end just below GetFirstHeaderHeight. It refuses them unless
// they are the ancestors of the stored ones.
func (c *Chain) SaveEarlierHeaders(chainID ledger.ChainID, signedHeaders [][]byte) error {
	c.pruningMutex.Lock()
	defer c.pruningMutex.Unlock()
	next := *c.pruning.Load()
	child, err := c.LoadHeader(next.FirstHeaderHeight)
	if err != nil {
		return err
	}
	batch := c.database.NewBatch()
	defer batch.Close()
	for _, signed := range slices.Backward(signedHeaders) {
		header, err := ledger.DecodeHeader(signed)
		if err != nil || header.ComputeHash(chainID) != child.Parent || header.Height+1 != child.Height || len(signed) <= unsignedHeaderBytesMax {
			return fmt.Errorf("a header is not the signed parent of block %d", child.Height)
		}
		if child = header; header.Height > 0 {
			err = batch.Set(buildKey(prefixHeader, nil, header.Height), ledger.TrimSignedHeader(signed), nil)
		} else if own, loadErr := c.LoadHeader(0); own.ComputeHash(chainID) != header.ComputeHash(chainID) {
			err = cmp.Or(loadErr, errors.New("the headers descend from another block 0"))
		}
		if err != nil {
			return err
		}
	}
	next.FirstHeaderHeight = child.Height
	return c.commitPruning(batch, next)
}
