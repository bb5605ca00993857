package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func flipBit(content []byte, offset int) []byte {
	content = bytes.Clone(content)
	content[offset] ^= 1
	return content
}

func TestOnlyAClosedLogWithoutDamageIsComplete(t *testing.T) {
	for index, valueBytes := range []int{100, 100, 40_000, 40_000} {
		directory, value := t.TempDir(), make([]byte, valueBytes)
		require.Value(rand.NewChaCha8([32]byte{}).Read(value))
		database := require.Value(openDatabase(vfs.Default, directory, nil))
		if index%2 == 1 { // Only the first log has short headers.
			require.NoError(t, database.Close())
			database = require.Value(openDatabase(vfs.Default, directory, nil))
		}
		for key := range byte(4) {
			require.NoError(t, database.Set([]byte{key}, value, pebble.Sync))
		}
		path := slices.Max(require.Value(filepath.Glob(filepath.Join(directory, "*.log"))))
		killed := require.Value(os.ReadFile(path))
		require.NoError(t, database.Close())
		closed := require.Value(os.ReadFile(path))
		inLastRecord := len(killed) - 50
		for name, test := range map[string]struct {
			content  []byte
			expected bool
		}{
			"closed":                       {closed, true},
			"killed":                       {killed, false},
			"torn":                         {killed[:inLastRecord], false},
			"torn before zeros":            {slices.Concat(killed[:inLastRecord], make([]byte, 100_000)), false},
			"killed, last record damaged":  {flipBit(killed, inLastRecord), false},
			"killed, third record damaged": {flipBit(killed, len(killed)*5/8), false},
			"closed, last record damaged":  {flipBit(closed, inLastRecord), false},
		} {
			require.NoError(t, os.WriteFile(path, test.content, 0o600))
			if actual, err := IsLogComplete(vfs.Default, directory); actual != test.expected || err != nil {
				t.Errorf("log %d, %s: the result is %t with error %v, expected %t", index, name, actual, err, test.expected)
			}
		}
	}
}

func TestReusedLogOfAnOpenDatabaseIsNotComplete(t *testing.T) {
	directory := t.TempDir()
	database := require.Value(openDatabase(vfs.Default, directory, nil))
	defer func() { require.NoError(t, database.Close()) }()
	for recordCount := byte(50); recordCount > 0; recordCount -= 10 {
		for key := range recordCount {
			require.NoError(t, database.Set([]byte{key}, make([]byte, 1000), pebble.Sync))
		}
		require.Equal(t, false, require.Value(IsLogComplete(vfs.Default, directory)))
		require.NoError(t, database.Flush())
	}
}

func TestImitatedTrailersInAReusedLogHideNoDamage(t *testing.T) {
	directory := t.TempDir()
	var trailers []byte
	for logNumber := range uint32(50) {
		trailers = binary.LittleEndian.AppendUint32(append(trailers, 0, 0, 0, 0, 0, 0, chunkTypeTrailer), logNumber)
	}
	value := bytes.Repeat(trailers, 10)
	database := require.Value(openDatabase(vfs.Default, directory, nil))
	var path string
	for _, recordCount := range []byte{30, 30, 3} {
		require.NoError(t, database.Flush())
		for key := range recordCount {
			require.NoError(t, database.Set([]byte{key}, value, pebble.Sync))
		}
		path = slices.Max(require.Value(filepath.Glob(filepath.Join(directory, "*.log"))))
	}
	killed := require.Value(os.ReadFile(path))
	require.NoError(t, database.Close())
	closed := require.Value(os.ReadFile(path))
	if len(killed) < 30*len(value) {
		t.Fatalf("the log has %d bytes, expected a reused file of at least %d", len(killed), 30*len(value))
	}
	for name, test := range map[string]struct {
		content  []byte
		expected bool
	}{
		"closed":                        {closed, true},
		"closed, first header zeroed":   {slices.Concat(make([]byte, 512), closed[512:]), false},
		"killed, second record damaged": {flipBit(killed, len(value)*3/2), false},
		"closed, last record damaged":   {flipBit(closed, len(value)*5/2), false},
	} {
		require.NoError(t, os.WriteFile(path, test.content, 0o600))
		if actual, err := IsLogComplete(vfs.Default, directory); actual != test.expected || err != nil {
			t.Errorf("%s: the result is %t with error %v, expected %t", name, actual, err, test.expected)
		}
	}
}

func TestFlushedLogDoesNotReplaceADeletedOne(t *testing.T) {
	directory := t.TempDir()
	database := require.Value(openDatabase(vfs.Default, directory, nil))
	require.NoError(t, errors.Join(database.Set([]byte{0}, nil, pebble.Sync), database.Flush(), database.Set([]byte{1}, nil, pebble.Sync), database.Close()))
	require.Equal(t, true, require.Value(IsLogComplete(vfs.Default, directory)))
	paths := require.Value(filepath.Glob(filepath.Join(directory, "*.log")))
	require.Equal(t, 2, len(paths))
	require.NoError(t, os.Remove(slices.Max(paths)))
	require.Equal(t, false, require.Value(IsLogComplete(vfs.Default, directory)))
}
