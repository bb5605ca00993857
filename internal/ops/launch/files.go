package launch

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/kaldera-market/kaldera/protocol"
)

const documentBytesMax = 64 << 10

// ErrOutputExists means that SaveNewJSON would have overwritten a file.
var ErrOutputExists = errors.New("the output file already exists")

// decodeText converts UTF-8, or UTF-16 with a byte order mark, to UTF-8 without one.
func decodeText(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(unicode.UTF8.NewDecoder()))
}

// document is a pointer to the content of a small JSON file.
type document[T any] interface {
	*T
	Validate() error
}

func decodeDocument[T any, Pointer document[T]](input io.Reader) (*T, error) {
	decoder := json.NewDecoder(decodeText(io.LimitReader(input, documentBytesMax)))
	decoder.DisallowUnknownFields()
	content := new(T)
	if err := decoder.Decode(content); err != nil {
		return nil, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return nil, errors.New("data follows the JSON object")
	}
	return content, Pointer(content).Validate()
}

func loadDocument[T any, Pointer document[T]](kind, path string) (*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", kind, err)
	}
	defer file.Close()
	content, err := decodeDocument[T, Pointer](file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid %s: %w", path, kind, err)
	}
	return content, nil
}

// LoadKeyProof reads and verifies a key proof.
func LoadKeyProof(path string) (*KeyProof, error) { return loadDocument[KeyProof]("key proof", path) }

// LoadEntry reads a genesis entry and verifies both of its signatures.
func LoadEntry(path string) (*Entry, error) { return loadDocument[Entry]("genesis entry", path) }

// LoadCatalog reads the assets and markets of a new exchange, in the form that a genesis has them.
func LoadCatalog(path string) (*protocol.Catalog, error) {
	return loadDocument[protocol.Catalog]("catalog", path)
}

// SaveNewJSON writes the result of build to a new file, atomically. It checks that the file can be
// created before it calls build, whose effects on the ledger may be irreversible.
func SaveNewJSON[T any](path string, build func() (*T, error)) (*T, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s: %w", path, ErrOutputExists)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithPermissions(0o644))
	if err != nil {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	defer file.Cleanup() //nolint:errcheck // At worst a temporary file remains.
	content, err := build()
	if err != nil {
		return nil, err
	}
	encoder := json.NewEncoder(file)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(content); err != nil {
		return nil, fmt.Errorf("write %s: %w", path, err)
	}
	return content, file.CloseAtomicallyReplace()
}
