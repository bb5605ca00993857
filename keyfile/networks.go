package keyfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"reflect"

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
	Version  int                        `json:"version"`
	Networks map[ledger.ChainID]Network `json:"networks"`
}

// Network is the network that a key uses on one chain.
type Network struct {
	ID ledger.Hash `json:"id"`
	// SuppliedDescriptor is empty if the user has given ID. Otherwise a node on this machine has, and this is the descriptor.
	SuppliedDescriptor []byte `json:"supplied_descriptor,omitempty"`
	// HandoverProof is the signed header that shows the most handovers of the producer key, or empty.
	HandoverProof []byte `json:"handover_proof,omitempty"`
}

// LoadNetworks returns, by chain id, the networks that the key file at keyPath has been used on.
func LoadNetworks(keyPath string) (map[ledger.ChainID]Network, error) {
	file, err := os.Open(keyPath + NetworksSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return map[ledger.ChainID]Network{}, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	networks, err := decodeNetworks(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return networks, nil
}

func decodeNetworks(input io.Reader) (map[ledger.ChainID]Network, error) {
	text, err := fileio.ReadBoundedText(input, networksBytesMax)
	if err != nil {
		return nil, err
	}
	var contents networksFile
	if err := json.Unmarshal(text, &contents); err != nil {
		return nil, err
	}
	if contents.Version != networksVersion || contents.Networks == nil {
		return nil, fmt.Errorf(`expected version %d and the field "networks"`, networksVersion)
	}
	return contents.Networks, nil
}

// SaveNetwork adds or replaces one entry of LoadNetworks. An id that the user has given stays marked as such, and no handover is forgotten.
func SaveNetwork(keyPath string, chainID ledger.ChainID, network Network) error {
	networks, err := LoadNetworks(keyPath)
	if err != nil {
		return err
	}
	if stored := networks[chainID]; stored.ID == network.ID {
		if len(stored.SuppliedDescriptor) <= len(network.SuppliedDescriptor) {
			network.SuppliedDescriptor = stored.SuppliedDescriptor
		}
		if countHandovers(stored.HandoverProof) >= countHandovers(network.HandoverProof) {
			network.HandoverProof = stored.HandoverProof
		}
		if reflect.DeepEqual(stored, network) {
			return nil
		}
	}
	networks[chainID] = network
	encoded, err := json.MarshalIndent(networksFile{Version: networksVersion, Networks: networks}, "", "  ")
	if err != nil {
		return err
	}
	return fileio.SavePublic(keyPath+NetworksSuffix, append(encoded, '\n'))
}

func countHandovers(signedHeader []byte) int {
	header, _ := ledger.DecodeHeader(signedHeader) // An invalid one has none.
	return header.GetFinalHandovers().Len()
}
