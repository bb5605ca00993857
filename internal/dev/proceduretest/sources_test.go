package proceduretest

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// sources holds the copies that survive the replicas. Each field may be empty.
type sources struct {
	archives                         []archive.Directory
	mirrorDirectory, backupDirectory string
	// holders lists, for each final height, the segments and the chain directories that had its block before the damage.
	holders [][]string
	// unlistedSegments holds the segments of which no other file shows a trace.
	unlistedSegments []string
	damagedPath      string
}

// selectSources destroys a random part of the copies.
func (h *history) selectSources() *sources {
	s := &sources{holders: make([][]string, h.getFinalHeight()+1)}
	for _, directory := range h.archives {
		if h.random.IntN(4) > 0 && h.addArchive(s, directory) {
			s.archives = append(s.archives, directory)
		}
	}
	if h.random.IntN(3) > 0 && h.mirrorDirectory != "" {
		s.mirrorDirectory = h.addChain(s, h.mirrorDirectory)
	}
	if h.random.IntN(3) > 0 && len(h.backups) > 0 {
		s.backupDirectory = h.addChain(s, h.backups[max(0, len(h.backups)-1-h.random.IntN(2))])
	}
	if directories := s.listDirectories(); len(directories) > 0 && h.random.IntN(3) > 0 {
		s.damagedPath = h.damageFile(directories[h.random.IntN(len(directories))])
	}
	return s
}

func (s *sources) listDirectories() (directories []string) {
	for _, directory := range s.archives {
		directories = append(directories, string(directory))
	}
	return slices.DeleteFunc(append(directories, s.mirrorDirectory, s.backupDirectory), func(directory string) bool { return directory == "" })
}

// addArchive reads each segment by its name, and so depends on no index.
func (h *history) addArchive(s *sources, directory archive.Directory) (hasBlocks bool) {
	series := archive.OpenBlocks(directory)
	latest, latestErr := series.LoadLatest(h.t.Context())
	for height := uint64(0); ; {
		segment, err := archive.LoadSegment(h.t.Context(), directory, ledgertest.ChainID, height)
		if errors.Is(err, fs.ErrNotExist) {
			return height > 0
		}
		require.NoError(h.t, err)
		path := filepath.Join(string(directory), series.GetFileName(height))
		if listed, _ := series.LoadPage(h.t.Context(), 0); (latestErr != nil || latest.Height < height) &&
			!slices.ContainsFunc(listed, func(entry archive.Entry) bool { return entry.Height == height }) {
			s.unlistedSegments = append(s.unlistedSegments, path)
		}
		for ; height <= segment.GetLastHeight(); height++ {
			require.Equal(h.t, h.hashes[height], computeHash(segment.GetBlock(height)))
			s.holders[height] = append(s.holders[height], path)
		}
	}
}

// addChain also counts the blocks that became final only after the copy was taken. It returns directory.
func (h *history) addChain(s *sources, directory string) string {
	path := filepath.Join(directory, datadir.ChainDirectoryName)
	chain := require.Value(store.OpenReadOnlyChain(vfs.Default, path))
	for height := range s.holders {
		encoded, err := chain.LoadBlock(uint64(height))
		if errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrPruned) {
			continue
		}
		if require.NoError(h.t, err); computeHash(encoded) == h.hashes[height] {
			s.holders[height] = append(s.holders[height], path)
		}
	}
	require.NoError(h.t, chain.Close())
	return directory
}

// countBlocks returns the number of consecutive final blocks, from block 0 on, that have a holder for which isLost is false.
func (s *sources) countBlocks(isLost func(holder string) bool) (blockCount uint64) {
	for _, holders := range s.holders {
		if !slices.ContainsFunc(holders, func(holder string) bool { return !isLost(holder) }) {
			break
		}
		blockCount++
	}
	return blockCount
}

// countIntactBlocks is what a restore must reach even if the operator accepts a loss.
func (s *sources) countIntactBlocks() uint64 {
	name := filepath.Base(s.damagedPath)
	mayHoldBlocks := name != store.HeightFileName && !strings.HasPrefix(name, "OPTIONS-")
	return s.countBlocks(func(holder string) bool { return mayHoldBlocks && isWithin(s.damagedPath, holder) })
}

// countKnownBlocks is what a restore must reach unless the operator accepts a loss. It omits only a segment that has left no trace.
func (s *sources) countKnownBlocks() uint64 {
	_, err := os.Stat(s.damagedPath)
	return s.countBlocks(func(holder string) bool {
		return holder == s.damagedPath && err != nil && slices.Contains(s.unlistedSegments, holder)
	})
}

// canRestore reports whether the documented restore applies: it needs an archive or a mirror, and one source without damage for the
// files that describe the genesis.
func (s *sources) canRestore() bool {
	return (len(s.archives) > 0 || s.mirrorDirectory != "") && s.countIntactBlocks() > 1 &&
		slices.ContainsFunc(s.listDirectories(), func(directory string) bool { return !isWithin(s.damagedPath, directory) })
}

// omitDamagedSource reports false if there is none.
func (s *sources) omitDamagedSource() bool {
	sourceCount := len(s.listDirectories())
	s.archives = slices.DeleteFunc(s.archives, func(directory archive.Directory) bool { return isWithin(s.damagedPath, string(directory)) })
	for _, directory := range []*string{&s.mirrorDirectory, &s.backupDirectory} {
		if isWithin(s.damagedPath, *directory) {
			*directory = ""
		}
	}
	return len(s.listDirectories()) < sourceCount
}

func isWithin(path, parent string) bool {
	return parent != "" && (path == parent || strings.HasPrefix(path, parent+string(filepath.Separator)))
}
