package store

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The search computes up to 327,680 checksums of the whole value.
func TestDamagedLargeValueIsReportedWithoutASearchForTheFlippedBit(t *testing.T) {
	directory, key, value := t.TempDir(), []byte("key"), make([]byte, verifiedReadBytesMin)
	require.Value(rand.NewChaCha8([32]byte{}).Read(value))
	database := require.Value(openDatabase(vfs.Default, directory, nil))
	require.NoError(t, database.Set(key, value, pebble.Sync))
	require.NoError(t, database.Flush())
	require.Equal(t, value, require.Value(loadBytes(database, key)))
	require.NoError(t, database.Close())
	tablePath := require.Value(filepath.Glob(filepath.Join(directory, "*.sst")))[0]
	table := require.Value(os.ReadFile(tablePath))
	table[100] ^= 1
	require.NoError(t, os.WriteFile(tablePath, table, 0o600))

	var isReported atomic.Bool
	database = require.Value(openDatabase(vfs.Default, directory, func(error) { isReported.Store(true) }))
	defer func() { require.NoError(t, database.Close()) }()
	if _, err := loadBytes(database, key); !IsCorruption(err) || !isReported.Load() || strings.Contains(fmt.Sprintf("%+v", err), "bit flip found") {
		t.Fatalf("the error is %+v and isReported is %t, expected reported corruption without the result of a search", err, isReported.Load())
	}
}
