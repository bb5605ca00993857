package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/ledger"
)

// unlistedSuffix hides a file from Pebble, which deletes the tables that its manifest does not list.
const unlistedSuffix = ".unlisted"

var errCorrupt = errors.New("the database is corrupt")

// IsCorruption reports whether err means that stored data is damaged, as opposed to a failure to access it.
func IsCorruption(err error) bool { return errors.Is(err, errCorrupt) || hasPebbleCorruption(err) }

// hasPebbleCorruption also searches joined errors, which pebble.IsCorruptionError does not.
func hasPebbleCorruption(err error) bool {
	var joined interface{ Unwrap() []error }
	return pebble.IsCorruptionError(err) || (errors.As(err, &joined) && slices.ContainsFunc(joined.Unwrap(), hasPebbleCorruption))
}

// verifyManifestMarker refuses data files without the marker that names their manifest. Pebble would delete the
// tables and keep the newest writes.
func verifyManifestMarker(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || description.Exists {
		return err
	}
	names, err := fileSystem.List(directory)
	if slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".log") }) {
		return fmt.Errorf("%w: it has data files but no manifest marker", errCorrupt)
	}
	return err
}

// verifyManifest checks every record of Pebble's manifest. Pebble itself takes an invalid record for the
// end of the file, and omits the tables after it.
func verifyManifest(fileSystem vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fileSystem)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || !description.Exists {
		return err
	}
	file, err := fileSystem.Open(description.ManifestFilename)
	if err != nil {
		return err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		content, err := records.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			_, err = io.Copy(io.Discard, content)
		}
		if err != nil {
			return err
		}
	}
}

// verifyPartialManifest examines a chain whose manifest has an invalid record. A power loss can tear the last one, which
// loses nothing. If a block is missing, no file changes. Otherwise the unlisted tables are renamed, because they may
// hold the only copy of the newest blocks.
func verifyPartialManifest(fileSystem vfs.FS, directory string) error {
	database, err := openReadOnlyDatabase(fileSystem, directory)
	if err != nil {
		return err
	}
	levels, err := database.SSTables()
	skipValue := func(uint64, []byte) error { return nil }
	pruned, pruningErr := loadPruning(database)
	if err = errors.Join(err, pruningErr); err == nil {
		err = errors.Join(scanHeights(database, prefixHeader, pruned.FirstHeaderHeight, skipValue), scanHeights(database, prefixBlock, pruned.FirstHeight, skipValue))
	}
	if err := errors.Join(err, database.Close()); err != nil {
		return err
	}
	isListed := map[string]bool{}
	for _, table := range slices.Concat(levels...) {
		isListed[table.BackingSSTNum.String()+".sst"] = true
	}
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if path := fileSystem.PathJoin(directory, name); strings.HasSuffix(name, ".sst") && !isListed[name] {
			err = errors.Join(err, fileSystem.Rename(path, path+unlistedSuffix))
		}
	}
	return err
}

// scanHeights passes each record with prefix to visit, and fails unless their heights are consecutive from height.
func scanHeights(database *pebble.DB, prefix byte, height uint64, visit func(height uint64, value []byte) error) error {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: buildKey(prefix, nil, height), UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if actual := parseKeyNumber(iterator.Key()); actual != height {
			return fmt.Errorf("%w: the chain lacks blocks %d to %d", errCorrupt, height, actual-1)
		}
		if err := visit(height, iterator.Value()); err != nil {
			return err
		}
		height++
	}
	return iterator.Error()
}

// VerifyHeaders checks that the headers of the blocks that are not pruned form one chain up to the head.
func (c *Chain) VerifyHeaders(chainID ledger.ChainID) error {
	return c.verifyHeaderRange(context.Background(), chainID, c.GetFirstHeight(), math.MaxUint64)
}

// VerifyPrunedHeaders checks the other headers, whose number grows with the chain's age.
func (c *Chain) VerifyPrunedHeaders(ctx context.Context, chainID ledger.ChainID) error {
	return c.verifyHeaderRange(ctx, chainID, c.GetFirstHeaderHeight(), c.GetFirstHeight())
}

var errRangeEnded = errors.New("the range has ended")

func (c *Chain) verifyHeaderRange(ctx context.Context, chainID ledger.ChainID, firstHeight, lastHeight uint64) error {
	var parent ledger.Hash
	err := scanHeights(c.database, prefixHeader, firstHeight, func(height uint64, encoded []byte) error {
		header, err := ledger.DecodeHeader(encoded)
		if err != nil || (height > firstHeight && header.Parent != parent) {
			return fmt.Errorf("%w: stored block %d is not a child of the block before it", errCorrupt, height)
		}
		if parent = header.ComputeHash(chainID); height == lastHeight {
			return errRangeEnded
		}
		return ctx.Err()
	})
	if errors.Is(err, errRangeEnded) {
		return nil
	}
	return err
}

// VerifyRecords reads every record, so that Pebble checks its checksum.
func (c *Chain) VerifyRecords() error {
	iterator, err := c.database.NewIter(nil)
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		_, err = iterator.ValueAndErr()
	}
	return errors.Join(err, iterator.Close())
}
