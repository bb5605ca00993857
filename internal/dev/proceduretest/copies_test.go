package proceduretest

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
)

func convertArchives(directories []archive.Directory) (stores []archive.Store) {
	for _, directory := range directories {
		stores = append(stores, directory)
	}
	return stores
}

func copyDirectory(t *testing.T, source string) (string, error) {
	copied := t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(source)); err != nil {
		return "", err
	}
	for _, path := range require.Value(filepath.Glob(filepath.Join(copied, "*.key"))) {
		require.NoError(t, os.Chmod(path, 0o600))
	}
	return copied, nil
}

// createBackup requires that the copy has the head.
func (h *history) createBackup() bool {
	h.waitForLeader()
	index, target := h.memberIndexes[h.random.IntN(replicaCount)], filepath.Join(h.t.TempDir(), "backup")
	head := require.Value(service.Backup(h.t.Context(), h.replicas.Directories[index], target, h.replicas.Servers[index].Client))
	require.Equal(h.t, ledger.BlockRef{Height: h.getHeadHeight(), Hash: h.hashes[h.getHeadHeight()]}, head)
	h.backups = append(h.backups, target)
	return true
}

// advanceMirror runs the mirror up to the head.
func (h *history) advanceMirror() bool {
	if h.mirrorDirectory == "" {
		h.mirrorDirectory = h.t.TempDir()
	}
	running := (&servicetest.Fixture{T: h.t}).StartMirror(h.mirrorDirectory, h.waitForLeader().URL)
	running.WaitForBlock(h.getHeadHeight())
	waittest.WaitUntil(h.t, "the mirror has the genesis state", func() bool {
		_, err := os.Stat(filepath.Join(h.mirrorDirectory, datadir.GenesisStateFileName))
		return err == nil
	})
	running.Stop()
	return true
}

var errWriterStopped = errors.New("the writer has stopped")

// limitedStore fails every write after the first remainingWriteCount.
type limitedStore struct {
	archive.Directory
	remainingWriteCount int
}

func (s *limitedStore) Save(ctx context.Context, name string, content []byte) error {
	if s.remainingWriteCount--; s.remainingWriteCount < 0 {
		return errWriterStopped
	}
	return s.Directory.Save(ctx, name, content)
}

// advanceArchive appends the final blocks. Half of the writers stop between two of their writes.
func (h *history) advanceArchive(directory archive.Directory) bool {
	store := &limitedStore{directory, math.MaxInt}
	if h.random.IntN(2) == 0 {
		store.remainingWriteCount = h.random.IntN(10)
	}
	err := h.writeArchive(store, 2+h.random.Uint64N(6))
	if errors.Is(err, errWriterStopped) {
		h.stepCounts["stopped archiver"]++
	} else {
		require.NoError(h.t, err)
	}
	return true
}

// writeArchive makes the archiver's writes in the archiver's order, and ends a segment at each multiple of segmentBlockCount.
func (h *history) writeArchive(store archive.Store, segmentBlockCount uint64) error {
	ctx, client := h.t.Context(), h.waitForLeader().Client
	writer, err := archive.OpenSegmentWriter(ctx, store, ledgertest.ChainID, math.MaxInt64)
	if err != nil {
		return err
	}
	if writer.Head == nil {
		err = archive.SaveConstantFiles(ctx, store, require.Value(client.GetInfo(ctx)), require.Value(client.GetGenesisState(ctx)), []byte(attachment))
	}
	for height := writer.GetNextHeight(); err == nil && height <= h.getFinalHeight(); height++ {
		err = writer.AddBlock(ctx, require.Value(client.GetBlock(ctx, height)))
		if err == nil && (height%segmentBlockCount == 0 || height == h.getFinalHeight()) {
			err = writer.Flush(ctx)
		}
	}
	return err
}

func (h *history) pruneReplica() bool {
	h.advanceArchives()
	index := h.memberIndexes[h.random.IntN(replicaCount)]
	h.replicas.Stop(index)
	hasEffect := h.pruneDirectory(h.replicas.Directories[index], false)
	h.replicas.Start(index)
	h.recordBlocks(h.waitForLeader())
	return hasEffect
}

func (h *history) pruneMirror() bool {
	h.advanceArchives()
	return h.advanceMirror() && h.pruneDirectory(h.mirrorDirectory, true)
}

func (h *history) advanceArchives() {
	for _, directory := range h.archives {
		h.advanceArchive(directory)
	}
}

// pruneDirectory deletes every body that the pruner would delete once the retention has passed.
func (h *history) pruneDirectory(path string, isMirror bool) (hasEffect bool) {
	directory := require.Value(datadir.Open(path))
	defer func() { require.NoError(h.t, directory.Close()) }()
	firstHeight := directory.Chain.GetFirstHeight()
	pruner := pruning.New(h.t.Context(), pruning.Config{Archives: convertArchives(h.archives), Retention: time.Nanosecond}, directory,
		require.Value(directory.LoadGenesis(isMirror)), require.Value(feed.Load(directory.Chain, ledgertest.ChainID)), slog.New(slog.DiscardHandler))
	if err := pruner.PruneBlocks(h.t.Context()); !errors.Is(err, os.ErrNotExist) { // An archive may have no latest.json yet.
		require.NoError(h.t, err)
	}
	return directory.Chain.GetFirstHeight() > firstHeight
}

// listFiles returns the regular files below directory, in lexical order.
func listFiles(t *testing.T, directory string) (paths []string) {
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

// damageFile changes or deletes one file of directory that is not empty, and returns its path.
func (h *history) damageFile(directory string) (path string) {
	paths := slices.DeleteFunc(listFiles(h.t, directory), func(path string) bool {
		return require.Value(os.Stat(path)).Size() == 0 || strings.HasSuffix(path, ".key")
	})
	// Each draw is a fraction, so that another file count or size does not shift the later draws.
	path = paths[int(h.random.Float64()*float64(len(paths)))]
	content := require.Value(os.ReadFile(path))
	offset, mask := int(h.random.Float64()*float64(len(content))), byte(1)<<h.random.IntN(8)
	damage := []string{"flipped bit", "zeroed sector", "truncation", "deletion"}[h.random.IntN(4)]
	h.t.Logf("damage: %s of %s at byte %d of %d", damage, path, offset, len(content))
	switch damage {
	case "flipped bit":
		content[offset] ^= mask
	case "zeroed sector":
		const sectorBytes = 512
		offset -= offset % sectorBytes
		clear(content[offset:min(offset+sectorBytes, len(content))])
	case "truncation":
		content = content[:offset]
	case "deletion":
		require.NoError(h.t, os.Remove(path))
		return path
	}
	require.NoError(h.t, os.WriteFile(path, content, 0o600))
	return path
}
