package keyfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// NetworksSuffix turns the path of a key file into that of its networks. The key file itself is never rewritten.
	NetworksSuffix = ".networks"

	networksVersion  = 1
	networksBytesMax = 1 << 20
)

// networksFile is the JSON form.
type networksFile struct {
	Version int                            `json:"version"`
	IDs     map[ledger.ChainID]ledger.Hash `json:"network_ids"`
}

// LoadNetworkIDs returns, by chain id, the networks that the owner of the key file at keyPath has confirmed.
func LoadNetworkIDs(keyPath string) (map[ledger.ChainID]ledger.Hash, error) {
	file, err := os.Open(keyPath + NetworksSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return map[ledger.ChainID]ledger.Hash{}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	ids, err := decodeNetworkIDs(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return ids, nil
}

func decodeNetworkIDs(input io.Reader) (map[ledger.ChainID]ledger.Hash, error) {
	text, err := fileio.ReadBoundedText(input, networksBytesMax)
	if err != nil {
		return nil, err
	}
	var contents networksFile
	if err := json.Unmarshal(text, &contents); err != nil {
		return nil, err
	}
	if contents.Version != networksVersion || contents.IDs == nil {
		return nil, fmt.Errorf(`expected version %d and the field "network_ids"`, networksVersion)
	}
	return contents.IDs, nil
}

// SaveNetworkID adds or replaces one entry of LoadNetworkIDs.
func SaveNetworkID(keyPath string, chainID ledger.ChainID, id ledger.Hash) error {
	ids, err := LoadNetworkIDs(keyPath)
	if err != nil || ids[chainID] == id {
		return err
	}
	ids[chainID] = id
	encoded, err := json.MarshalIndent(networksFile{Version: networksVersion, IDs: ids}, "", "  ")
	if err != nil {
		return err
	}
	return fileio.Save(keyPath+NetworksSuffix, append(encoded, '\n'), 0o600)
}
