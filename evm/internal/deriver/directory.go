package deriver

import (
	"crypto/ecdsa"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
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
	// It creates the directory, and refuses one that has a key.
	if err := keyfile.Save(filepath.Join(directory, producerKeyFileName), f.ProducerKey); err != nil {
		return err
	}
	return errors.Join(
		f.Deployment.Save(filepath.Join(directory, deploymentFileName)),
		SaveWalletKey(filepath.Join(directory, bundleKeyFileName), f.BundleKey),
		SaveWalletKey(filepath.Join(directory, batchKeyFileName), f.BatchKey),
	)
}

// SaveWalletKey writes key as the 64 hexadecimal digits that wallets import.
func SaveWalletKey(path string, key *ecdsa.PrivateKey) error {
	return fileio.Save(path, append(hex.AppendEncode(nil, crypto.FromECDSA(key)), '\n'), 0o600)
}

// LoadWalletKey reads the key file of an EVM wallet.
func LoadWalletKey(path string) (*ecdsa.PrivateKey, error) {
	key, _, err := keyfile.LoadWithAccount(path, ledger.Address{})
	if err != nil {
		return nil, err
	}
	if !key.PublicKey().IsEVM() {
		return nil, fmt.Errorf("key file %s holds an Ed25519 key, expected one from `kaldera key new --evm`", path)
	}
	secret := key.Seed()
	return crypto.ToECDSA(secret[:])
}

// InitKeys creates the keys that directory lacks, and returns all of them.
func InitKeys(directory string) (Files, error) {
	_, bundleErr := keyfile.CreateWallet(filepath.Join(directory, bundleKeyFileName))
	_, batchErr := keyfile.CreateWallet(filepath.Join(directory, batchKeyFileName))
	for _, err := range []error{bundleErr, batchErr, keyfile.Save(filepath.Join(directory, producerKeyFileName), keyfile.Generate())} {
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return Files{}, err
		}
	}
	return loadKeys(directory)
}

// LoadFiles reads the result of Files.Save.
func LoadFiles(directory string) (files Files, err error) {
	if files, err = loadKeys(directory); err != nil {
		return files, err
	}
	if files.Deployment, err = deployment.Load(filepath.Join(directory, deploymentFileName)); errors.Is(err, fs.ErrNotExist) {
		return files, fmt.Errorf("%w; `kaldera-evm verify` writes it", err)
	}
	return files, err
}

func loadKeys(directory string) (files Files, err error) {
	if files.ProducerKey, err = keyfile.Load(filepath.Join(directory, producerKeyFileName)); err != nil {
		return files, err
	}
	if files.BundleKey, err = LoadWalletKey(filepath.Join(directory, bundleKeyFileName)); err != nil {
		return files, err
	}
	if files.BatchKey, err = LoadWalletKey(filepath.Join(directory, batchKeyFileName)); err == nil && files.BatchKey.Equal(files.BundleKey) {
		return files, fmt.Errorf("%s and %s hold the same key, whose nonces would collide", bundleKeyFileName, batchKeyFileName)
	}
	return files, err
}
