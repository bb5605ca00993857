package account

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// networkIDDigitCount is the length of the prefix that names a network's directory.
const networkIDDigitCount = 16

// findStoreDirectory returns the directory of network's store in parent. It is named after the network's first id, because each
// handover of the producer key adds an id that the user may give. A store that 0.5.0 has named after the given id is newer.
func findStoreDirectory(parent string, network *api.Network) (string, error) {
	formatPath := func(id ledger.Hash) string { return filepath.Join(parent, id.String()[:networkIDDigitCount]) }
	if _, err := os.Stat(formatPath(network.NetworkID)); !errors.Is(err, fs.ErrNotExist) {
		return formatPath(network.NetworkID), err
	}
	described, err := protocol.DecodeNetwork(network.Descriptor)
	if err != nil {
		return "", err
	}
	return formatPath(described.ComputeID()), nil
}
