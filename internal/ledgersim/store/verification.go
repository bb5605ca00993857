package store

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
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
	options := newOptions(fileSystem, func(error) {})
	options.ReadOnly = true
	database, err := openWithOptions(directory, options)
	if err != nil {
		return err
	}
	levels, err := database.SSTables()
	skipValue := func(uint64, []byte) error { return nil }
	if err := errors.Join(err, scanHeights(database, prefixHeader, skipValue), scanHeights(database, prefixBlock, skipValue), database.Close()); err != nil {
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

// scanHeights passes each record with prefix to visit, and fails unless their heights are consecutive from 0.
func scanHeights(database *pebble.DB, prefix byte, visit func(height uint64, value []byte) error) error {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}})
	if err != nil {
		return err
	}
	defer iterator.Close()
	var height uint64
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

// VerifyHeaders checks that the stored headers form one chain from block 0 to the head.
func (c *Chain) VerifyHeaders(chainID ledger.ChainID) error {
	var parent ledger.Hash
	return scanHeights(c.database, prefixHeader, func(height uint64, encoded []byte) error {
		header, err := ledger.DecodeHeader(encoded)
		if err != nil || (height > 0 && header.Parent != parent) {
			return fmt.Errorf("%w: stored block %d is not a child of the block before it", errCorrupt, height)
		}
		parent = header.ComputeHash(chainID)
		return nil
	})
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
