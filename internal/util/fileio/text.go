package fileio

import (
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// newDecoder removes a byte order mark and converts the UTF-16 that one announces. Other bytes pass
// unchanged, so a parser sees invalid UTF-8 instead of a replacement character.
func newDecoder() transform.Transformer { return unicode.BOMOverride(transform.Nop) }

// DecodeText returns input as UTF-8 without a byte order mark.
func DecodeText(input io.Reader) io.Reader { return transform.NewReader(input, newDecoder()) }

// ReadText returns the file at path as UTF-8 without a byte order mark.
func ReadText(path string) ([]byte, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(newDecoder(), encoded)
	if err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return text, nil
}

// ReadBoundedText is ReadText for an input whose text may have at most bytesMax bytes.
func ReadBoundedText(input io.Reader, bytesMax int) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(DecodeText(input), int64(bytesMax)+1))
	if len(text) > bytesMax {
		return nil, fmt.Errorf("text has more than %d bytes", bytesMax)
	}
	return text, err
}
