package fileio

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestEveryEncodingGivesTheSameText(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for _, encoded := range []string{"é\n", "\xef\xbb\xbfé\n", "\xff\xfe\xe9\x00\n\x00", "\xfe\xff\x00\xe9\x00\n"} {
		if err := Save(path, []byte(encoded), 0o600); err != nil {
			t.Fatal(err)
		}
		if text, err := ReadText(path); err != nil || string(text) != "é\n" {
			t.Errorf("ReadText of %q returned %q, %v", encoded, text, err)
		}
		if text, err := io.ReadAll(DecodeText(strings.NewReader(encoded))); err != nil || string(text) != "é\n" {
			t.Errorf("DecodeText of %q returned %q, %v", encoded, text, err)
		}
	}
}

func TestFailedSaveKeepsTheOldFile(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	if err := Save(path, []byte("old"), 0o600); err != nil {
		t.Fatal(err)
	}
	err := SaveStream(path, 0o600, func(output io.Writer) error {
		_, err := output.Write([]byte("new"))
		return errors.Join(err, io.ErrUnexpectedEOF)
	})
	content, _ := os.ReadFile(path)
	entries, _ := os.ReadDir(directory)
	if !errors.Is(err, io.ErrUnexpectedEOF) || string(content) != "old" || len(entries) != 1 {
		t.Errorf("got error %v, content %q and %d entries, expected the old file alone", err, content, len(entries))
	}
}
