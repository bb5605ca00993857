package history

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
)

const (
	// segmentsPerShare trades the granularity of retention against the reads of a lookup by id.
	segmentsPerShare = 16
	// segmentBytesMax bounds the memory of an open segment's index, and the log that a restart reads.
	segmentBytesMax = 64 << 20
)

var errOlderFormat = errors.New("the directory is a Pebble database of format version 1")

// database holds the final blocks on disk. It is not safe for concurrent use. After an error of the
// environment, such as a full disk, it stays valid and the call may be repeated.
type database struct {
	options  *Options
	manifest *manifest
	// expiredPaths holds the files that have left the manifest and that a view may still read.
	expiredPaths []string
}

// openDatabase opens or creates the directory.
func openDatabase(options *Options) (*database, error) {
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return nil, err
	}
	files, err := os.ReadDir(options.Directory)
	if err != nil {
		return nil, err
	}
	genesisHash := options.Genesis.ComputeHash()
	d := &database{options: options, manifest: &manifest{
		genesisHash: genesisHash, candleFiles: make([][]uint64, len(options.Genesis.Markets)*len(intervalLengths)),
		mergedCounts: map[candleFileID]uint64{},
	}}
	if slices.ContainsFunc(files, func(file os.DirEntry) bool { return strings.HasPrefix(file.Name(), "MANIFEST-") }) {
		return nil, errOlderFormat
	}
	if len(files) == 0 {
		return d, d.saveManifest(d.manifest)
	}
	if err := loadFile(filepath.Join(options.Directory, manifestFileName), d.manifest); err != nil {
		return nil, err
	}
	if d.manifest.genesisHash != genesisHash {
		return nil, fmt.Errorf("the directory has genesis hash %s, expected %s", d.manifest.genesisHash, genesisHash)
	}
	for _, class := range d.manifest.classes {
		for _, closed := range class.segments {
			err = cmp.Or(err, closed.loadIndex(options.Directory))
		}
	}
	for _, file := range files {
		err = cmp.Or(err, d.recoverFile(file.Name()))
	}
	d.manifest.saved = d.manifest.computeSaved()
	return d, cmp.Or(err, d.removeExpired())
}

// recoverFile adds the log of an open segment to the manifest, or removes what a crash has left behind.
func (d *database) recoverFile(name string) error {
	if strings.HasPrefix(name, ".") {
		return os.RemoveAll(filepath.Join(d.options.Directory, name))
	}
	className, heightText, _ := strings.Cut(strings.TrimSuffix(name, logExtension), "-")
	class := slices.Index(classNames[:], className)
	firstHeight, parseErr := strconv.ParseUint(heightText, 10, 64)
	if class < 0 || parseErr != nil {
		return nil //nolint:nilerr // The file is not a log.
	}
	layout := &d.manifest.classes[class]
	open := &segment{class: Class(class), firstHeight: firstHeight}
	if layout.pruned.contains(firstHeight) {
		d.expireFiles(open)
		return nil
	}
	if layout.hasWritten(firstHeight) {
		return nil
	}
	if err := open.recoverLog(d.options.Directory); err != nil {
		return err
	}
	if open.logBytes == 0 {
		d.expireFiles(open)
		return nil
	}
	layout.putSegment(open)
	return nil
}

func (d *database) expireFiles(expired *segment) {
	d.expiredPaths = append(d.expiredPaths,
		expired.getPath(d.options.Directory, indexExtension), expired.getPath(d.options.Directory, logExtension))
}

func (d *database) saveManifest(next *manifest) error {
	err := fileio.Save(filepath.Join(d.options.Directory, manifestFileName), encodeFile(next), filePermissions)
	if err == nil {
		d.manifest = next
	}
	return err
}

// saveBlock writes a final block and applies retention.
func (d *database) saveBlock(block *indexedBlock) error {
	if err := d.verifyBlock(&block.Block); err != nil {
		return err
	}
	for class := range classCount {
		if err := d.closeDueSegments(class); err != nil {
			return err
		}
		if err := d.appendFrame(class, block); err != nil {
			return err
		}
	}
	next := *d.manifest
	next.saved = next.saved.add(api.HeightRange{From: block.Height, To: block.Height})
	d.manifest = &next
	return d.applyRetention()
}

// verifyBlock returns an error if the stored block at that height differs, which happens when the
// node replays after its state was corrupt.
func (d *database) verifyBlock(block *Block) error {
	if !d.manifest.classes[ClassBlocks].hasWritten(block.Height) {
		return nil
	}
	view := View{options: d.options, manifest: d.manifest, recent: &recentBlocks{head: *block}}
	defer view.closeFiles()
	if stored, found := view.FindBlock(block.Height); found && stored != *block {
		return fmt.Errorf("block %d has state hash %s in the database and %s in the replay",
			block.Height, stored.StateHash, block.StateHash)
	}
	return view.err
}

// appendFrame extends the open segment that ends below block, or starts one.
func (d *database) appendFrame(class Class, block *indexedBlock) error {
	next := *d.manifest
	layout := &next.classes[class]
	if layout.hasWritten(block.Height) {
		return nil
	}
	target := &segment{class: class, firstHeight: block.Height}
	if index := layout.findSegment(block.Height) - 1; index >= 0 {
		if previous := layout.segments[index]; previous.lastHeight == block.Height-1 && !previous.isClosed() {
			target = previous
		}
	}
	extended, err := target.appendBlock(d.options, block)
	if err != nil {
		return err
	}
	layout.putSegment(extended)
	d.manifest = &next
	return nil
}

// closeDueSegments closes each open segment that is full, or that a backfill has joined to the next one.
func (d *database) closeDueSegments(class Class) error {
	layout := d.manifest.classes[class]
	sizeBytesMax := min(class.computeShare(d.options.BytesMax)/segmentsPerShare, segmentBytesMax)
	for _, open := range layout.segments {
		if !open.isClosed() && (open.isClosing || open.getSizeBytes() >= sizeBytesMax || layout.hasWritten(open.lastHeight+1)) {
			if err := d.closeSegment(open); err != nil {
				return err
			}
		}
	}
	return nil
}

// closeSegment writes the index, which fixes the segment's end, then its candles, and last the manifest.
// Each step is idempotent.
func (d *database) closeSegment(open *segment) error {
	closed, err := open.saveIndex(d.options.Directory)
	if err != nil {
		return err
	}
	next := *d.manifest
	next.classes[open.class].putSegment(closed)
	expiredPaths, err := saveCandles(d.options.Directory, open, &next)
	if err != nil {
		return err
	}
	if err := d.saveManifest(&next); err != nil {
		return err
	}
	d.expiredPaths = append(d.expiredPaths, expiredPaths...)
	return nil
}

func (d *database) applyRetention() error {
	for {
		expired := d.manifest.selectExpired(d.options.BytesMax)
		if expired == nil {
			return nil
		}
		next := *d.manifest
		next.classes[expired.class].pruneSegment(expired)
		if err := d.saveManifest(&next); err != nil {
			return err
		}
		d.expireFiles(expired)
	}
}

// removeExpired deletes the files that retention has dropped. No view may have an older manifest.
func (d *database) removeExpired() (err error) {
	for _, path := range d.expiredPaths {
		err = cmp.Or(err, os.RemoveAll(path))
	}
	d.expiredPaths = nil
	return err
}
