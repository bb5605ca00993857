package launch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/internal/util/strictjson"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const documentBytesMax = 64 << 10

// ErrOutputExists means that SaveNewJSON would have overwritten a file.
var ErrOutputExists = errors.New("the output file already exists")

// document is a pointer to the content of a small JSON file.
type document[T any] interface {
	*T
	Validate() error
}

func decodeDocument[T any, Pointer document[T]](input io.Reader) (*T, error) {
	text, err := fileio.ReadBoundedText(input, documentBytesMax)
	if err != nil {
		return nil, err
	}
	content := new(T)
	if err := strictjson.Decode(text, content); err != nil {
		return nil, err
	}
	return content, Pointer(content).Validate()
}

func loadDocument[T any, Pointer document[T]](kind, path string) (*T, error) {
	return decodeFile(kind, path, decodeDocument[T, Pointer])
}

func decodeFile[T any](kind, path string, decode func(io.Reader) (*T, error)) (*T, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", kind, err)
	}
	defer file.Close()
	content, err := decode(file)
	if err != nil {
		return nil, fmt.Errorf("%s is not a valid %s: %w", path, kind, err)
	}
	return content, nil
}

// LoadKeyProof reads and verifies a key proof.
func LoadKeyProof(path string) (*KeyProof, error) { return loadDocument[KeyProof]("key proof", path) }

// LoadEntry reads a genesis entry and verifies both of its signatures.
func LoadEntry(path string) (*Entry, error) { return loadDocument[Entry]("genesis entry", path) }

// LoadCatalog reads the assets and markets of a new exchange, in the form that a genesis has them. Each issuer must have the
// address form of chainID, because no key of that chain controls an address in the other.
func LoadCatalog(path string, chainID ledger.ChainID) (*protocol.Catalog, error) {
	return decodeFile("catalog", path, func(input io.Reader) (*protocol.Catalog, error) {
		var content bytes.Buffer
		catalog, err := decodeDocument[protocol.Catalog](io.TeeReader(input, &content))
		if err != nil {
			return nil, err
		}
		return catalog, checkIssuerForms(fileio.DecodeText(&content), chainID)
	})
}

// checkIssuerForms reads the issuers of a catalog as text, because a ledger.Address decodes both forms.
func checkIssuerForms(input io.Reader, chainID ledger.ChainID) error {
	var catalog struct {
		Assets []struct{ Symbol, Issuer string }
	}
	if err := json.NewDecoder(input).Decode(&catalog); err != nil {
		return err
	}
	for _, asset := range catalog.Assets {
		if _, err := chainID.ParseAddress(asset.Issuer); err != nil && asset.Issuer != "" {
			return fmt.Errorf("issuer of %s: %w", asset.Symbol, err)
		}
	}
	return nil
}

// SaveNewJSON writes the result of build to a new file, atomically. It checks that the file can be
// created before it calls build, whose effects on the ledger may be irreversible.
func SaveNewJSON[T any](path string, build func() (*T, error)) (*T, error) {
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s: %w", path, ErrOutputExists)
	}
	var content *T
	err := fileio.SaveStream(path, 0o644, func(output io.Writer) (err error) {
		content, err = build()
		if err != nil {
			return err
		}
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(content)
	})
	return content, err
}
