package replication

import (
	"encoding/json"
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
	foreignPath := filepath.Join(directory, "foreign")
	require.NoError(t, os.Rename(saveFile("foreign", deleted, 2*orphanRetention).Path, foreignPath))
	own.RemoveOrphans()
	require.Value(os.Stat(foreignPath))
	require.Equal(t, consensus.Watermark{}, require.Value(orphan.LoadWatermark()))
	for _, file := range kept {
		require.Equal(t, saved, require.Value(file.LoadWatermark()))
	}
}

func TestWatermarkDirectoryThatOthersCanWriteIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(directory, 0o777))
	file := require.Value(NewWatermarkFile(directory, "replica", "."))
	_, err := file.LoadWatermark()
	require.ErrorContains(t, err, "must not be writable by everyone")
	require.ErrorContains(t, file.SaveWatermark(consensus.Watermark{}), "must not be writable by everyone")
}

func TestWatermarkDirectoryOfAnotherUserIsRefused(t *testing.T) {
	directory := "/"
	if os.Getuid() == 0 {
		directory = t.TempDir()
		if err := os.Chown(directory, 1, 1); err != nil {
			t.Skipf("this user namespace maps no other user: %v", err)
		}
	}
	_, err := require.Value(NewWatermarkFile(directory, "replica", ".")).LoadWatermark()
	require.ErrorContains(t, err, "must belong to user")
}

func TestUnusableWatermarkPathIsAnError(t *testing.T) {
	file := require.Value(NewWatermarkFile(t.TempDir(), "replica", "."))
	require.NoError(t, os.Mkdir(file.Path+".pending"+watermarkSuffix, 0o700))
	require.ErrorContains(t, file.SaveWatermark(consensus.Watermark{}), "is a directory")
	require.NoError(t, os.WriteFile(file.Path, nil, 0o600))
	_, err := require.Value(NewWatermarkFile(file.Path, "replica", ".")).LoadWatermark()
	require.ErrorContains(t, err, "--watermark-dir")
}

func FuzzLoadWatermark(f *testing.F) {
	file := require.Value(NewWatermarkFile(f.TempDir(), "replica", "."))
	f.Add([]byte(`{"replica_count":3,"term":5,"vote":1,"last":{"index":7,"term":5},"committed":{"index":6,"term":5}}`))
	f.Add([]byte(`{"replica_count":3,"term":`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		require.NoError(t, os.WriteFile(file.Path, encoded, 0o600))
		loaded, err := file.LoadWatermark()
		if err != nil {
			return
		}
		require.Equal(t, true, json.Valid(encoded))
		require.NoError(t, file.SaveWatermark(loaded))
		require.Equal(t, loaded, require.Value(file.LoadWatermark()))
	})
}
