package store

import (
	"bytes"
	"encoding/binary"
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

func TestInspectLogTailTellsDamageFromAnInterruptedWrite(t *testing.T) {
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
			expected LogTail
		}{
			"closed":                       {closed, LogTailClosed},
			"killed":                       {killed, LogTailUnclosed},
			"torn":                         {killed[:inLastRecord], LogTailUnclosed},
			"torn before zeros":            {slices.Concat(killed[:inLastRecord], make([]byte, 100_000)), LogTailUnclosed},
			"killed, last record damaged":  {flipBit(killed, inLastRecord), LogTailUnclosed},
			"killed, third record damaged": {flipBit(killed, len(killed)*5/8), LogTailDamaged},
			"closed, last record damaged":  {flipBit(closed, inLastRecord), LogTailDamaged},
		} {
			require.NoError(t, os.WriteFile(path, test.content, 0o600))
			if actual, err := InspectLogTail(vfs.Default, directory); actual != test.expected || err != nil {
				t.Errorf("log %d, %s: the state is %d with error %v, expected %d", index, name, actual, err, test.expected)
			}
		}
	}
}

func TestStaleRecordsOfAReusedLogAreNoDamage(t *testing.T) {
	directory := t.TempDir()
	database := require.Value(openDatabase(vfs.Default, directory, nil))
	defer func() { require.NoError(t, database.Close()) }()
	for recordCount := byte(50); recordCount > 0; recordCount -= 10 {
		for key := range recordCount {
			require.NoError(t, database.Set([]byte{key}, make([]byte, 1000), pebble.Sync))
		}
		require.Equal(t, LogTailUnclosed, require.Value(InspectLogTail(vfs.Default, directory)))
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
		expected LogTail
	}{
		"closed":                        {closed, LogTailClosed},
		"closed, first header zeroed":   {slices.Concat(make([]byte, 512), closed[512:]), LogTailDamaged},
		"killed, second record damaged": {flipBit(killed, len(value)*3/2), LogTailDamaged},
		"closed, last record damaged":   {flipBit(closed, len(value)*5/2), LogTailDamaged},
	} {
		require.NoError(t, os.WriteFile(path, test.content, 0o600))
		if actual, err := InspectLogTail(vfs.Default, directory); actual != test.expected || err != nil {
			t.Errorf("%s: the state is %d with error %v, expected %d", name, actual, err, test.expected)
		}
	}
}

func TestExpectedFailureImitatedTrailerInATornChunkIsNoDamage(t *testing.T) {
	const logNumber = 7
	header := binary.LittleEndian.AppendUint32([]byte{chunkLengthOffset: 100, chunkTypeOffset: 5}, logNumber)
	torn := binary.LittleEndian.AppendUint32(append(header, 0, 0, 0, 0, 0, 0, chunkTypeTrailer), logNumber+1)
	hasTrailer, _ := scanUnreadChunks(torn, 0, logNumber)
	require.ExpectedFailure(t, "TOOL-50", hasTrailer)
}
