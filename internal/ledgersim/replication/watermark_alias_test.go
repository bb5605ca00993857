package replication

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestAliasLastsAsLongAsItsSuccessor(t *testing.T) {
	directory, movedDirectory, expected := t.TempDir(), t.TempDir(), consensus.Watermark{ReplicaCount: 1, Term: 5}
	locateFile := func(name, ledgerDirectory string) *WatermarkFile {
		return require.Value(NewWatermarkFile(directory, name, ledgerDirectory))
	}
	require.NoError(t, locateFile("current", filepath.Join(directory, "deleted")).SaveAliases([]string{"former", "current"}))
	require.NoError(t, locateFile("current", movedDirectory).SaveWatermark(expected))
	for _, entry := range require.Value(os.ReadDir(directory)) {
		require.NoError(t, os.Chtimes(filepath.Join(directory, entry.Name()), time.Time{}, time.Now().Add(-2*orphanRetention)))
	}
	locateFile("other", ".").RemoveOrphans()
	require.Equal(t, expected, require.Value(locateFile("former", ".").LoadWatermark()))

	require.NoError(t, os.Remove(movedDirectory))
	locateFile("other", ".").RemoveOrphans()
	require.Equal(t, 0, len(require.Value(os.ReadDir(directory))))
}
