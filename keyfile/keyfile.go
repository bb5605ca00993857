package keyfile

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	formatVersion = 1
	fileBytesMax  = 4096
)

// keyFile is the JSON form. Address detects a corrupted Seed.
type keyFile struct {
	Version int            `json:"version"`
	Address ledger.Address `json:"address"`
	Seed    string         `json:"seed"`
}

// Generate returns a new random key.
func Generate() *ledger.PrivateKey {
	var seed ledger.Seed
	rand.Read(seed[:])
	return ledger.NewPrivateKey(seed)
}

// Save writes key to a new file with mode 0600 and syncs it. It never overwrites a file.
func Save(path string, key *ledger.PrivateKey) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return fmt.Errorf("save key: %w", err)
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return fmt.Errorf("save key: %w", err)
	}
	defer directory.Close()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("save key: %w", err)
	}
	seed := key.Seed()
	err = json.NewEncoder(file).Encode(keyFile{
		Version: formatVersion, Address: key.Address(), Seed: hex.EncodeToString(seed[:]),
	})
	err = errors.Join(err, file.Sync(), file.Close(), directory.Sync())
	if err != nil {
		return fmt.Errorf("save key: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}

// Load reads a key file. It refuses a file that other users can access.
func Load(path string) (*ledger.PrivateKey, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load key: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("load key: %w", err)
	}
	if mode := info.Mode(); mode.IsRegular() && mode.Perm()&0o077 != 0 {
		return nil, fmt.Errorf("key file %s has mode %04o, which other users can access; run chmod 600 on it",
			path, mode.Perm())
	}
	key, err := decodeKey(file)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, nil
}

func decodeKey(input io.Reader) (*ledger.PrivateKey, error) {
	text, err := fileio.ReadBoundedText(input, fileBytesMax)
	if err != nil {
		return nil, err
	}
	// An unknown field, such as a label, cannot change the key, and must not lock its owner out.
	var contents keyFile
	if err := json.Unmarshal(text, &contents); err != nil {
		return nil, err
	}
	switch {
	case contents.Version == 0:
		return nil, errors.New(`field "version" is missing`)
	case contents.Version != formatVersion:
		return nil, fmt.Errorf("version %d is not supported, expected %d", contents.Version, formatVersion)
	case contents.Address.IsZero():
		return nil, errors.New(`field "address" is missing`)
	case contents.Seed == "":
		return nil, errors.New(`field "seed" is missing`)
	}
	var seed ledger.Seed
	if err := ledger.DecodeHex("seed", seed[:], []byte(contents.Seed)); err != nil {
		return nil, err
	}
	key := ledger.NewPrivateKey(seed)
	if key.Address() != contents.Address {
		return nil, fmt.Errorf("seed does not derive address %s; the file is corrupted", contents.Address)
	}
	return key, nil
}
