package archivetest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/archive"
	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// Damage returns the new content of a file, or nil to delete it.
type Damage func(content []byte) []byte

// ListDamages returns, by name, the damages of a compressed file. Those that start with "false" have a valid checksum.
func ListDamages() map[string]Damage {
	return map[string]Damage{
		"missing":         func([]byte) []byte { return nil },
		"empty":           func([]byte) []byte { return []byte{} },
		"truncated":       func(content []byte) []byte { return content[:len(content)-5] },
		"flipped bit":     func(content []byte) []byte { return FlipBit(content, len(content)/2) },
		"false last byte": Falsify(func(content []byte) []byte { return FlipBit(content, len(content)-1) }),
		"false ending":    Falsify(func(content []byte) []byte { return content[:len(content)-1] }),
	}
}

// FlipBit returns a copy of content with another byte at index.
func FlipBit(content []byte, index int) []byte {
	content = slices.Clone(content)
	content[index] ^= 1
	return content
}

// Falsify returns the Damage that applies change to the decompressed content.
func Falsify(change Damage) Damage {
	return func(content []byte) []byte {
		return compression.Compress(change(require.Value(compression.Decompress(content, archive.FileBytesMax))))
	}
}

// DamageFile applies damage to a file, and returns the function that restores it.
func DamageFile(t testing.TB, directory archive.Directory, name string, damage Damage) (restore func()) {
	t.Helper()
	path := filepath.Join(string(directory), name)
	original := require.Value(os.ReadFile(path))
	if damaged := damage(original); damaged == nil {
		require.NoError(t, os.Remove(path))
	} else {
		require.NoError(t, directory.Save(t.Context(), name, damaged))
	}
	return func() { require.NoError(t, directory.Save(t.Context(), name, original)) }
}
