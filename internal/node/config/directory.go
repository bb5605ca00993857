package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// InitDirectory writes config to a directory that has no node.toml yet and returns the signing key. It
// generates the key unless config.KeyFile, which must be a relative path, already exists.
func InitDirectory(directory string, config *Config) (*ledger.PrivateKey, error) {
	if err := config.validate(nil); err != nil {
		return nil, err
	}
	configPath, keyPath := filepath.Join(directory, FileName), filepath.Join(directory, config.KeyFile)
	if _, err := os.Lstat(configPath); err == nil {
		return nil, fmt.Errorf("%s already exists; edit it, or choose another directory", configPath)
	}
	key, err := ensureKey(keyPath)
	if err != nil {
		return nil, err
	}
	return key, Save(directory, config)
}

// ensureKey loads the key at path, which it first generates if the file does not exist.
func ensureKey(path string) (*ledger.PrivateKey, error) {
	key, err := keyfile.Load(path)
	if errors.Is(err, fs.ErrNotExist) {
		key = keyfile.Generate()
		err = keyfile.Save(path, key)
	}
	return key, err
}
