package node

import (
	"fmt"
	"os"
	"strings"

	"github.com/gofrs/flock"

	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/keyfile"
)

// lockDataDirectory locks the directory itself, which needs no free disk space. The kernel releases the
// lock when the process ends.
func lockDataDirectory(directory string) (*flock.Flock, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("data_directory: %w", err)
	}
	lock := flock.New(directory, flock.SetFlag(os.O_RDONLY))
	isLocked, err := lock.TryLock()
	if err != nil {
		return nil, fmt.Errorf("lock data_directory: %w", err)
	}
	if !isLocked {
		return nil, fmt.Errorf("data_directory %s is in use by another node; stop that process first", directory)
	}
	return lock, nil
}

func (n *node) loadFiles() (err error) {
	for _, path := range append([]string{n.Config.KeyFile}, n.Config.PreviousKeyFiles...) {
		key, err := keyfile.Load(path)
		if err != nil {
			return err
		}
		n.keys = append(n.keys, key)
	}
	n.genesis, err = config.LoadGenesis(n.Config.GenesisFile)
	if err != nil {
		return fmt.Errorf("%w; genesis_file must hold the network's genesis", err)
	}
	n.genesisHash = n.genesis.ComputeHash()
	if expected := n.Config.GenesisHash; expected != "" && !strings.EqualFold(expected, n.genesisHash.String()) {
		return fmt.Errorf("%s has hash %s, but genesis_hash is %s", n.Config.GenesisFile, n.genesisHash, expected)
	}
	n.savedHalt, err = loadHalt(n.getHaltPath(), n.genesisHash)
	return err
}
