package replication

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestOnlyOldWatermarksOfDeletedLedgersAreRemoved(t *testing.T) {
	directory, saved := t.TempDir(), consensus.Watermark{ReplicaCount: 3, Term: 5}
	saveFile := func(name, ledgerDirectory string, age time.Duration) *WatermarkFile {
		file := require.Value(NewWatermarkFile(directory, name, ledgerDirectory))
		require.NoError(t, file.SaveWatermark(saved))
		require.NoError(t, os.Chtimes(file.Path, time.Time{}, time.Now().Add(-age)))
		return file
	}
	deleted := filepath.Join(directory, "deleted")
	own, orphan := saveFile("moved", deleted, 2*orphanRetention), saveFile("orphan", deleted, 2*orphanRetention)
	kept := []*WatermarkFile{own, saveFile("stopped", directory, 2*orphanRetention), saveFile("restoring", deleted, 0)}
	own.RemoveOrphans()
	require.Equal(t, consensus.Watermark{}, require.Value(orphan.LoadWatermark()))
	for _, file := range kept {
		require.Equal(t, saved, require.Value(file.LoadWatermark()))
	}
}

func TestWatermarkDirectoryThatOthersCanWriteIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o777))
	_, err := require.Value(NewWatermarkFile(directory, "replica", ".")).LoadWatermark()
	require.ErrorContains(t, err, "must not be writable by everyone")
}
