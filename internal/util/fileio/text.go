package fileio

import (
	"bytes"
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

// TextFileBytesMax bounds ReadText. It holds a genesis of about five million accounts.
const TextFileBytesMax = 1 << 30

// ReadText returns the file at path as UTF-8 without a byte order mark. It refuses a file of more than
// TextFileBytesMax bytes, and a regular one without reading it.
func ReadText(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if info.Size() > TextFileBytesMax {
		return nil, fmt.Errorf("%s has %d bytes, the maximum is %d", path, info.Size(), TextFileBytesMax)
	}
	text, err := readText(file, int(info.Size()), TextFileBytesMax)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return text, nil
}

// ReadBoundedText is ReadText for an input whose text may have at most bytesMax bytes.
func ReadBoundedText(input io.Reader, bytesMax int) ([]byte, error) {
	return readText(input, 0, bytesMax)
}

func readText(input io.Reader, expectedBytes, bytesMax int) ([]byte, error) {
	text := bytes.NewBuffer(make([]byte, 0, expectedBytes+bytes.MinRead))
	_, err := text.ReadFrom(io.LimitReader(DecodeText(input), int64(bytesMax)+1))
	if text.Len() > bytesMax {
		return nil, fmt.Errorf("text has more than %d bytes", bytesMax)
	}
	return text.Bytes(), err
}
