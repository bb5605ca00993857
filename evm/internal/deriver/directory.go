package deriver

import (
	"crypto/ecdsa"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/ethereum/go-ethereum/crypto"

	"github.com/kaldera-market/kaldera/evm/internal/deployment"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// The entries of a deriver's directory.
const (
	deploymentFileName  = "deployment.json"
	producerKeyFileName = "producer.key"
	bundleKeyFileName   = "bundle.key"
	batchKeyFileName    = "batch.key"
	// StoreDirectoryName holds only what the deriver can derive again.
	StoreDirectoryName = "store"
)

// Files is the content of a deriver's directory, apart from its store.
type Files struct {
	Deployment *deployment.Deployment
	// ProducerKey signs the derived blocks. Its holder can show the operator's nodes any deposit, so it stays with the operator.
	ProducerKey *ledger.PrivateKey
	// BundleKey and BatchKey pay the relay's fees.
	BundleKey, BatchKey *ecdsa.PrivateKey
}

// Save writes f into a new directory.
func (f *Files) Save(directory string) error {
	encoded, err := json.MarshalIndent(f.Deployment, "", "  ")
	if err != nil {
		return err
	}
	// It creates the directory, and refuses one that has a key.
	if err := keyfile.Save(filepath.Join(directory, producerKeyFileName), f.ProducerKey); err != nil {
		return err
	}
	return errors.Join(
		fileio.Save(filepath.Join(directory, deploymentFileName), append(encoded, '\n'), 0o644),
		SaveWalletKey(filepath.Join(directory, bundleKeyFileName), f.BundleKey),
		SaveWalletKey(filepath.Join(directory, batchKeyFileName), f.BatchKey),
	)
}

// SaveWalletKey writes key as the 64 hexadecimal digits that wallets import.
func SaveWalletKey(path string, key *ecdsa.PrivateKey) error {
	return fileio.Save(path, append(hex.AppendEncode(nil, crypto.FromECDSA(key)), '\n'), 0o600)
}

func loadWalletKey(path string) (*ecdsa.PrivateKey, error) {
	key, err := crypto.LoadECDSA(path)
	if err != nil {
		return nil, fmt.Errorf("load key %s: %w", path, err)
	}
	return key, nil
}

// LoadFiles reads the result of Files.Save.
func LoadFiles(directory string) (files Files, err error) {
	if files.Deployment, err = deployment.Load(filepath.Join(directory, deploymentFileName)); err != nil {
		return files, err
	}
	if files.ProducerKey, err = keyfile.Load(filepath.Join(directory, producerKeyFileName)); err != nil {
		return files, err
	}
	if files.BundleKey, err = loadWalletKey(filepath.Join(directory, bundleKeyFileName)); err != nil {
		return files, err
	}
	if files.BatchKey, err = loadWalletKey(filepath.Join(directory, batchKeyFileName)); err == nil && files.BatchKey.Equal(files.BundleKey) {
		return files, fmt.Errorf("%s and %s hold the same key, whose nonces would collide", bundleKeyFileName, batchKeyFileName)
	}
	return files, err
}
