package snapshots

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

// The tests of package archiver cover the files of a real exchange.
func FuzzDecodeFile(f *testing.F) {
	f.Add((&File{Header: []byte{1}, Certificate: []byte("{}"), State: []byte{2}}).Encode())
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if file, err := decodeFile(encoded); err == nil {
			require.Equal(t, encoded, file.Encode())
		}
	})
}
