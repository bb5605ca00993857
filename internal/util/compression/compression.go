package compression

import (
	"fmt"
	"math/bits"

	"github.com/klauspost/compress/zstd"
)

// windowBytesMax is the default of zstd.SpeedFastest.
const windowBytesMax = 4 << 20

// The constructors fail only for an invalid option.
var decoder, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true))

// Compress returns content as one single-segment Zstandard frame, which always declares its size. Each call has
// its own encoder, so that none waits for another.
func Compress(content []byte) []byte {
	// The encoder allocates its whole window, which by default takes longer than compressing 200 kB.
	windowBytes := min(max(1<<bits.Len(uint(len(content))), zstd.MinWindowSize), windowBytesMax)
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1),
		zstd.WithSingleSegment(true), zstd.WithZeroFrames(true), zstd.WithWindowSize(windowBytes), zstd.WithLowerEncoderMem(true))
	return encoder.EncodeAll(content, make([]byte, 0, len(content)))
}

// Decompress returns the content of the result of Compress, or an error if that exceeds contentBytesMax.
func Decompress(compressed []byte, contentBytesMax int) ([]byte, error) {
	var header zstd.Header
	if err := header.Decode(compressed); err != nil {
		return nil, fmt.Errorf("decode the Zstandard header: %w", err)
	}
	if header.FrameContentSize > uint64(contentBytesMax) {
		return nil, fmt.Errorf("compressed content has %d bytes, the maximum is %d", header.FrameContentSize, contentBytesMax)
	}
	return DecompressSized(compressed, int(header.FrameContentSize))
}

// DecompressSized is Decompress for frames that need not declare their size. It allocates contentBytes at once.
func DecompressSized(compressed []byte, contentBytes int) ([]byte, error) {
	content, err := decoder.DecodeAll(compressed, make([]byte, 0, contentBytes))
	if err != nil {
		return nil, fmt.Errorf("decompress %d bytes: %w", len(compressed), err)
	}
	return content, nil
}
