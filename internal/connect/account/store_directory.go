package account

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// networkIDDigitCount is the length of the prefix that names a network's directory.
const networkIDDigitCount = 16

// findStoreDirectory returns the directory of network's store in parent. A new one is named after the network's first id, because each
// handover of the producer key adds an id that the user may give. 0.5.0 has named a store after the given id, so an existing one with
// that id is preferred, and then the one with the latest id. The handovers need no proof: all these ids have one genesis hash.
func findStoreDirectory(parent string, network *api.Network) (string, error) {
	described, err := protocol.DecodeNetwork(network.Descriptor)
	if err != nil {
		return "", err
	}
	ids := []ledger.Hash{described.ComputeID()}
	head, _ := ledger.DecodeHeader(network.SignedHead) // An absent one has no handovers.
	for index := range head.Handovers.Len() {
		described.ProducerKey = head.Handovers.Get(index).Key
		ids = append(ids, described.ComputeID())
	}
	var directory string
	for _, id := range slices.Backward(append(ids, network.NetworkID)) {
		directory = filepath.Join(parent, id.String()[:networkIDDigitCount])
		if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
			return directory, err
		}
	}
	return directory, nil
}
