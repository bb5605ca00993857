package store

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
)

const (
	importBatchBytes = 8 << 20
	// replayedBlocksMax is the distance up to which an importer replays from its own snapshot.
	replayedBlocksMax = 1024
	// recordBytesMax bounds one exported key and value. The largest is the snapshot.
	recordBytesMax = 2 << 30
)

// parseKeyHeight returns the height of the block that a record of a Chain belongs to, if it has one.
func parseKeyHeight(key []byte) (height uint64, found bool) {
	if key[0] > prefixAccount || len(key) <= 8 {
		return 0, false
	}
	return parseKeyNumber(key), true
}

// Export writes, from one consistent view, the records that a Chain with the same blocks below fromHeight
// needs to become equal to c. Each has two lengths, a key and a value; an empty key ends them.
func (c *Chain) Export(output io.Writer, fromHeight uint64) error {
	view := c.database.NewSnapshot()
	defer view.Close()
	if _, err := loadBytes(view, []byte{prefixImport}); !errors.Is(err, ErrNotFound) {
		return errors.Join(errors.New("cannot export a chain during an import"), err)
	}
	pruned, err := exportPruning(output, view, fromHeight)
	if err != nil {
		return err
	}
	iterator, err := view.NewIter(nil)
	if err != nil {
		return err
	}
	defer iterator.Close()
	var lastHeight uint64
	for iterator.First(); iterator.Valid(); {
		key := iterator.Key()
		height, hasHeight := parseKeyHeight(key)
		if hasHeight && height < fromHeight {
			iterator.SeekGE(buildKey(key[0], key[1:len(key)-8], fromHeight))
			continue
		}
		lastHeight = max(lastHeight, height)
		switch {
		case key[0] == prefixPruning:
			iterator.Next()
		case key[0] == prefixBlock && 0 < height && height < pruned.FirstHeight:
			iterator.SeekGE(buildKey(prefixBlock, nil, pruned.FirstHeight))
		case key[0] == prefixSnapshot:
			if fromHeight == 0 || lastHeight > fromHeight+replayedBlocksMax || fromHeight < pruned.FirstHeight {
				err = exportSnapshot(output, view)
			}
			iterator.SeekGE([]byte{prefixSnapshot + 1})
		default:
			err = writeRecord(output, key, iterator.Value())
			iterator.Next()
		}
		if err != nil {
			return err
		}
	}
	if err := iterator.Error(); err != nil {
		return err
	}
	return writeRecord(output, nil, nil)
}

// exportPruning writes the pruning record if the importer will lack bodies. It precedes the blocks, whose gap it explains.
func exportPruning(output io.Writer, view pebble.Reader, fromHeight uint64) (*pruning, error) {
	pruned, err := loadPruning(view)
	if err != nil || pruned.FirstHeight <= fromHeight {
		return pruned, err
	}
	encoded, _ := json.Marshal(pruned) // No field can fail to encode.
	return pruned, writeRecord(output, []byte{prefixPruning}, encoded)
}

// exportSnapshot writes the snapshot as one record, which every release can import.
func exportSnapshot(output io.Writer, view pebble.Reader) error {
	snapshot, err := loadSnapshot(view)
	if err != nil {
		return err
	}
	return writeRecord(output, []byte{prefixSnapshot}, snapshot)
}

func writeRecord(output io.Writer, key, value []byte) error {
	header := binary.BigEndian.AppendUint32(nil, uint32(len(key)))
	header = binary.BigEndian.AppendUint32(header, uint32(len(value)))
	if _, err := output.Write(append(header, key...)); err != nil {
		return err
	}
	_, err := output.Write(value)
	return err
}

func readRecord(input io.Reader) (key, value []byte, err error) {
	var lengths struct{ Key, Value uint32 }
	if err := binary.Read(input, binary.BigEndian, &lengths); err != nil {
		return nil, nil, err
	}
	size := int64(lengths.Key) + int64(lengths.Value)
	if size > recordBytesMax {
		return nil, nil, fmt.Errorf("record has %d bytes, the maximum is %d", size, recordBytesMax)
	}
	var record bytes.Buffer
	if _, err := io.CopyN(&record, input, size); err != nil {
		return nil, nil, err
	}
	return record.Bytes()[:lengths.Key], record.Bytes()[lengths.Key:], nil
}

// Import adds the output of Export, unless that is from an older chain or would leave a gap.
// After an error or a crash, the chain is as it was before.
func (c *Chain) Import(input io.Reader) error {
	c.pruningMutex.Lock()
	defer c.pruningMutex.Unlock()
	headHeight, err := c.LoadHeadHeight()
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	var heights importedHeights
	if err == nil {
		heights.firstMax = headHeight + 1
	}
	position, err := c.LoadPosition()
	if err != nil && !errors.Is(err, ErrNotFound) {
		return err
	}
	if err := putJSON(c.database, []byte{prefixImport}, headHeight); err != nil {
		return err
	}
	if err := c.importRecords(input, headHeight, position, heights); err != nil {
		return errors.Join(fmt.Errorf("import a chain: %w", err), c.discardImport())
	}
	return c.recordHead()
}

// importRecords stores the records above headHeight as they arrive, because a chain exceeds the memory.
// Those that can overwrite something wait for the last write.
func (c *Chain) importRecords(input io.Reader, headHeight uint64, positionMin Position, heights importedHeights) error {
	appended, overwritten := c.database.NewBatch(), c.database.NewBatch()
	var imported Position
	defer func() { _ = errors.Join(appended.Close(), overwritten.Close()) }() // They fail only if closed twice.
	for {
		key, value, err := readRecord(input)
		if err != nil {
			return err
		}
		if len(key) == 0 {
			break
		}
		if err := errors.Join(updatePosition(&imported, key, value), heights.addKey(key)); err != nil {
			return err
		}
		batch := overwritten
		if height, _ := parseKeyHeight(key); height > headHeight {
			batch = appended
		}
		switch key[0] {
		case prefixPruning:
			err = json.Unmarshal(value, &heights.pruning)
		case prefixSnapshot:
			// The own snapshot stays if the blocks after an older one are pruned here.
			if height, _ := ledgersim.DecodeSnapshotHeight(value); height+1 >= c.GetFirstHeight() {
				err = putSnapshot(batch, value)
			}
		default:
			err = batch.Set(key, value, nil)
		}
		if err != nil {
			return err
		}
		if appended.Len() > importBatchBytes {
			if err := appended.Commit(pebble.NoSync); err != nil {
				return err
			}
			appended.Reset()
		}
	}
	if err := heights.checkComplete(); err != nil {
		return err
	}
	if imported.Index < positionMin.Index {
		return fmt.Errorf("the source ends at Raft entry %d, and this chain at %d", imported.Index, positionMin.Index)
	}
	if err := errors.Join(overwritten.Apply(appended, nil), overwritten.Delete([]byte{prefixImport}, nil)); err != nil {
		return err
	}
	if heights.pruning.FirstHeight == 0 {
		return overwritten.Commit(pebble.Sync)
	}
	// The own bodies that were not final may be orphans. The final ones stay until an archive is known to have them.
	firstKey, endKey := buildKey(prefixBlock, nil, max(1, heights.headers.first)), buildKey(prefixBlock, nil, heights.pruning.FirstHeight)
	if err := overwritten.DeleteRange(firstKey, endKey, nil); err != nil {
		return err
	}
	return c.commitPruning(overwritten, heights.pruning)
}

// importedHeights checks that the imported blocks and headers are consecutive, and start at firstMax or below.
type importedHeights struct {
	firstMax        uint64
	blocks, headers struct{ first, count uint64 }
	// pruning is the source's, if that omits bodies.
	pruning pruning
}

func (h *importedHeights) checkComplete() error {
	blocks := h.blocks
	if h.headers.first <= blocks.first && blocks.first <= h.pruning.FirstHeight {
		blocks.first, blocks.count = h.headers.first, blocks.count+blocks.first-h.headers.first
	}
	if blocks != h.headers {
		return fmt.Errorf("the source has blocks %+v, but headers %+v", h.blocks, h.headers)
	}
	return nil
}

func (h *importedHeights) addKey(key []byte) error {
	height, found := parseKeyHeight(key)
	if !found || (key[0] != prefixBlock && key[0] != prefixHeader) {
		return nil
	}
	heights := &h.blocks
	if key[0] == prefixHeader {
		heights = &h.headers
	}
	if heights.count == 0 {
		heights.first = min(height, h.firstMax)
	}
	if next := heights.first + heights.count; key[0] == prefixBlock && 0 < next && next < h.pruning.FirstHeight {
		heights.count += h.pruning.FirstHeight - next
	}
	if expected := heights.first + heights.count; height != expected {
		return fmt.Errorf("the source lacks block %d", expected)
	}
	heights.count++
	return nil
}

// updatePosition computes LoadPosition of an exported chain from its records, which arrive in the order of their keys.
func updatePosition(position *Position, key, value []byte) error {
	if key[0] == prefixPosition {
		return json.Unmarshal(value, position)
	}
	if height, found := parseKeyHeight(key); found && key[0] == prefixHeader {
		*position = derivePosition(height)
	}
	return nil
}

// discardImport deletes the blocks, forks and account records of an unfinished import.
func (c *Chain) discardImport() error {
	var headHeight uint64
	err := loadJSON(c.database, []byte{prefixImport}, &headHeight)
	if errors.Is(err, ErrNotFound) {
		return nil
	}
	batch := c.database.NewBatch()
	defer batch.Close()
	for _, prefix := range []byte{prefixBlock, prefixHeader, prefixFork} {
		err = errors.Join(err, batch.DeleteRange(buildKey(prefix, nil, headHeight+1), []byte{prefix + 1}, nil))
	}
	if err := errors.Join(err, c.deleteAccountRecords(batch, headHeight), batch.Delete([]byte{prefixImport}, nil)); err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}
