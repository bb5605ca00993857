package compression

import (
	"bytes"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func FuzzDecompress(f *testing.F) {
	const contentBytesMax = 1000
	f.Add([]byte{})
	f.Add(Compress(make([]byte, contentBytesMax+1)))
	f.Add(append(Compress(make([]byte, contentBytesMax)), Compress([]byte("second frame"))...))
	f.Fuzz(func(t *testing.T, input []byte) {
		if content, _ := Decompress(input, contentBytesMax); len(content) > contentBytesMax {
			t.Errorf("content has %d bytes, the maximum is %d", len(content), contentBytesMax)
		}
		if content := require.Value(Decompress(Compress(input), len(input))); !bytes.Equal(content, input) {
			t.Errorf("%x decompresses as %x", input, content)
		}
	})
}
