package node

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/gofrs/flock"

	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/node/headstore"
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

func (p *process) loadFiles() (err error) {
	for _, path := range append([]string{p.Config.KeyFile}, p.Config.PreviousKeyFiles...) {
		key, err := keyfile.Load(path)
		if err != nil {
			return err
		}
		p.keys = append(p.keys, key)
	}
	p.genesis, err = config.LoadGenesis(p.Config.GenesisFile)
	if err != nil {
		return fmt.Errorf("%w; genesis_file must hold the network's genesis", err)
	}
	if p.genesis, err = p.Config.Ledger.ApplyProducerKey(p.genesis); err != nil {
		return err
	}
	for index, key := range p.keys {
		p.keys[index] = key.DeriveSigningKey(p.genesis.ChainID)
	}
	p.genesis.PackAllocations() // After a relaunch they are every account.
	p.genesisHash = p.genesis.ComputeHash()
	if expected := p.Config.GenesisHash; expected != "" && !strings.EqualFold(expected, p.genesisHash.String()) {
		return fmt.Errorf("%s has hash %s, but genesis_hash is %s", p.Config.GenesisFile, p.genesisHash, expected)
	}
	p.savedHalt, err = loadHalt(p.getHaltPath(), p.genesisHash)
	return err
}

func (p *process) getHaltPath() string { return filepath.Join(p.Config.DataDirectory, "halt.json") }

func (p *process) getHeadsFile() headstore.File {
	return headstore.File{DataDirectory: p.Config.DataDirectory, ChainID: p.genesis.ChainID, ProducerKey: p.producer}
}

// getHeightMax returns the last block that the node may apply.
func (p *process) getHeightMax() uint64 {
	if p.savedHalt == nil {
		return math.MaxUint64
	}
	return p.savedHalt.HeadHeight
}
