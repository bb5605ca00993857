package history

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// cacheBytes includes the memtables, which Pebble reserves from the block cache.
	cacheBytes    = 16 << 20
	memtableBytes = 4 << 20
)

// database holds the final blocks on disk. It is not safe for concurrent use.
type database struct {
	pebble   *pebble.DB
	manifest *manifest
	bytesMax uint64
}

// openDatabase opens or creates the database. Pebble's goroutines call reportFailure on corruption.
func openDatabase(options *Options, genesisHash ledger.Hash, reportFailure func(error)) (*database, error) {
	opened, err := pebble.Open(options.Directory, &pebble.Options{
		FS:                 retryingFS{FS: options.fileSystem, logger: options.Logger},
		FormatMajorVersion: pebble.FormatVirtualSSTables,
		CacheSize:          cacheBytes,
		MemTableSize:       memtableBytes,
		MaxOpenFiles:       256,
		Logger:             pebbleLogger{options.Logger},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { reportFailure(info.Details) },
		},
	})
	if err != nil {
		return nil, err
	}
	stored := &manifest{genesisHash: genesisHash}
	if _, err = loadRecord(opened, []byte(manifestKey), stored); err == nil && stored.genesisHash != genesisHash {
		err = fmt.Errorf("the database has genesis hash %s, expected %s", stored.genesisHash, genesisHash)
	}
	if err == nil {
		err = verifyWriteMarkers(opened, stored.saved.countHeights())
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return &database{pebble: opened, manifest: stored, bytesMax: options.BytesMax}, nil
}

func loadRecord(stored pebble.Reader, key []byte, destination record) (found bool, err error) {
	value, closer, err := stored.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, errors.Join(decodeRecord(value, destination), closer.Close())
}

// saveBlock atomically writes a final block and applies retention. It does not sync: a crash loses
// whole blocks together with their manifest, and the backfill restores them.
func (d *database) saveBlock(block *indexedBlock) error {
	if d.manifest.saved.contains(block.Height) {
		return d.verifyBlock(block.Block)
	}
	next := *d.manifest
	next.saved = next.saved.add(block.Height)
	batch := d.pebble.NewBatchWithSize(len(block.arena) + 16*len(block.entries) + 8192)
	defer batch.Close()
	for class := range classCount {
		if err := writeClass(batch, block, class, &next.classes[class], d.bytesMax/100*classSharePercent[class]); err != nil {
			return err
		}
	}
	if err := writeCandles(d.pebble, batch, block); err != nil {
		return err
	}
	if err := batch.Set([]byte(manifestKey), encodeRecord(&next), nil); err != nil {
		return err
	}
	if err := advanceWriteMarker(batch, next.saved.countHeights()); err != nil {
		return err
	}
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	d.manifest = &next
	return nil
}

// writeClass adds the block's records of one class to batch, deletes what exceeds budgetBytes, and updates layout.
func writeClass(batch *pebble.Batch, block *indexedBlock, class Class, layout *classManifest, budgetBytes uint64) error {
	if block.Height < layout.prunedBelow {
		return nil
	}
	entries := block.findEntries([]byte{byte(class) << 4}, []byte{byte(class+1) << 4})
	var sizeBytes uint64
	for _, entry := range entries {
		sizeBytes += uint64(entry.endOffset - entry.keyOffset)
	}
	key := encodeSegmentPrefix(class, layout.addBlock(block.Height, sizeBytes, budgetBytes).firstHeight)
	prefixLength := len(key)
	for _, entry := range entries {
		key = append(key[:prefixLength], block.getKey(entry)...)
		if err := batch.Set(key, block.getValue(entry), nil); err != nil {
			return err
		}
	}
	for _, pruned := range layout.pruneSegments(budgetBytes) {
		start, end := encodeSegmentPrefix(class, pruned.firstHeight), encodeSegmentPrefix(class, pruned.firstHeight+1)
		if err := batch.DeleteRange(start, end, nil); err != nil {
			return err
		}
	}
	return nil
}

// verifyBlock returns an error if the stored block at that height differs, which happens when the
// node replays after its state was corrupt.
func (d *database) verifyBlock(block Block) error {
	layout := &d.manifest.classes[ClassBlocks]
	index := layout.findSegment(block.Height)
	if index < 0 {
		return nil
	}
	var stored Block
	prefix := encodeSegmentPrefix(ClassBlocks, layout.segments[index].firstHeight)
	if _, err := loadRecord(d.pebble, appendKey(prefix, tableBlocks, nil, Position{Height: block.Height}), &stored); err != nil {
		return err
	}
	if stored != block {
		return fmt.Errorf("block %d has state hash %s in the database and %s in the replay",
			block.Height, stored.StateHash, block.StateHash)
	}
	return nil
}

// pebbleLogger adapts slog to pebble.Logger.
type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. With retryingFS only a violated invariant of Pebble reaches it.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	panic(fmt.Sprintf(format, arguments...))
}
