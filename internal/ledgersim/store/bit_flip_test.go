package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// This is the expected failure of LEDGER-270. The search computes up to 327,680 checksums of the whole value.
func TestExpectedFailureDamagedValueIsReportedWithoutASearchForTheFlippedBit(t *testing.T) {
	directory, key, value := t.TempDir(), []byte("key"), make([]byte, 4096)
	require.Value(rand.NewChaCha8([32]byte{}).Read(value))
	database := require.Value(openDatabase(vfs.Default, directory, nil))
	require.NoError(t, database.Set(key, value, pebble.Sync))
	require.NoError(t, database.Flush())
	require.NoError(t, database.Close())
	tablePath := require.Value(filepath.Glob(filepath.Join(directory, "*.sst")))[0]
	table := require.Value(os.ReadFile(tablePath))
	table[100] ^= 1
	require.NoError(t, os.WriteFile(tablePath, table, 0o600))

	database = require.Value(openDatabase(vfs.Default, directory, func(error) {}))
	defer func() { require.NoError(t, database.Close()) }()
	if _, err := loadBytes(database, key); !strings.Contains(fmt.Sprintf("%+v", err), "bit flip found") {
		t.Fatalf("the error is %+v, but LEDGER-270 is marked as expected to fail with the result of a search", err)
	}
}
