package keyfile

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
)

// The seed of a successor key is random bytes, a marker that derives from them, and a checksum of them and the account.
// So its recovery phrase alone says that the key does not act for its own address, and verifies the account that a user enters.
// Another key has the marker with a probability of 2^-48, and the 176 random bits exceed Ed25519's strength.
const (
	successorRandomBytes   = 22
	successorMarkerBytes   = 6
	successorChecksumBytes = 4
)

// NextSuffix turns the path of a key file into that of its successor during a rotation.
const NextSuffix = ".next"

// ErrAccountRequired means that DecodePhrase was given the phrase of a successor key without its account.
var ErrAccountRequired = errors.New("the key has replaced another, so it needs the address of its account")

// GenerateSuccessor returns a new random key whose Address is account. It can sign once Trader.RotateKey has installed it.
func GenerateSuccessor(account ledger.Address) *ledger.PrivateKey {
	random := make([]byte, successorRandomBytes)
	rand.Read(random)
	return ledger.NewPrivateKey(buildSuccessorSeed(random, account)).WithAddress(account)
}

func buildSuccessorSeed(random []byte, account ledger.Address) ledger.Seed {
	marker := ledger.ComputeDigest("keyfile/successor", "", random)
	checksum := ledger.ComputeDigest("keyfile/successor-account", "", random, account[:])
	return ledger.Seed(slices.Concat(random, marker[:successorMarkerBytes], checksum[:successorChecksumBytes]))
}

// deriveAccountKey returns the key of seed, and verifies that its account is expectedAccount. Only a successor needs one that is not zero.
func deriveAccountKey(seed ledger.Seed, expectedAccount ledger.Address) (*ledger.PrivateKey, error) {
	key, successorSeed := ledger.NewPrivateKey(seed), buildSuccessorSeed(seed[:successorRandomBytes], expectedAccount)
	isSuccessor := bytes.HasPrefix(seed[:], successorSeed[:successorRandomBytes+successorMarkerBytes])
	switch {
	case isSuccessor && expectedAccount.IsZero():
		return nil, ErrAccountRequired
	case seed == successorSeed:
		return key.WithAddress(expectedAccount), nil
	case isSuccessor || (!expectedAccount.IsZero() && expectedAccount != key.Address()):
		return nil, fmt.Errorf("the key does not belong to account %s", expectedAccount)
	default:
		return key, nil
	}
}

// PrepareSuccessor returns the successor for account that is stored beside the key file at path. It first creates a
// missing one, so the key is on the disk before any transaction names it, and an interrupted rotation resumes with the same key.
// It refuses a key file that InstallSuccessor could not replace. Calls for one path must not overlap.
func PrepareSuccessor(path string, account ledger.Address) (*ledger.PrivateKey, error) {
	if err := checkNotMountPoint(path); err != nil {
		return nil, err
	}
	if info, err := os.Lstat(path + NextSuffix); err == nil && info.Mode().IsRegular() && info.Size() == 0 {
		if err := os.Remove(path + NextSuffix); err != nil { // Its creation was interrupted, so no transaction names its key.
			return nil, err
		}
	}
	if _, err := os.Lstat(path + NextSuffix); errors.Is(err, os.ErrNotExist) {
		if err := Save(path+NextSuffix, GenerateSuccessor(account)); err != nil {
			return nil, err
		}
	}
	successor, err := Load(path + NextSuffix)
	if err != nil {
		return nil, err
	}
	if successor.Address() != account || !successor.IsSuccessor() {
		return nil, fmt.Errorf("%s holds no successor key of account %s; move it away", path+NextSuffix, account)
	}
	file, err := os.Open(path + NextSuffix)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	// An interrupted attempt may have left the file unsynced.
	if err := errors.Join(fileio.CopyOwner(file, path), file.Sync(), fileio.SyncDirectory(filepath.Dir(path))); err != nil {
		return nil, err
	}
	return successor, nil
}

// checkNotMountPoint refuses a file that is mounted by itself, as in a container. No rename can replace it, and the files beside
// it may vanish with the container. A hard link shows that without touching the file, because none can cross a mount.
func checkNotMountPoint(path string) error {
	linkPath := path + ".link-test"
	_ = os.Remove(linkPath) // It exists only after an interruption.
	err := os.Link(path, linkPath)
	if err == nil {
		return os.Remove(linkPath)
	} else if errors.Is(err, syscall.EXDEV) {
		return fmt.Errorf("key file %s is a mount point, which a new key cannot replace; mount its directory instead. Nothing was sent", path)
	}
	return nil // Some file systems have no hard links.
}

// InstallSuccessor moves the successor of PrepareSuccessor to path. It first copies the replaced key to replacedPath,
// because that key may still control the address on another chain.
func InstallSuccessor(path string) (replacedPath string, err error) {
	replaced, err := Load(path)
	if err != nil {
		return "", err
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	replacedPath = path + FormatReplacedSuffix(replaced)
	if err := fileio.SaveFile(replacedPath, 0o600, func(file *os.File) error {
		_, err := file.Write(contents)
		return errors.Join(err, fileio.CopyOwner(file, path))
	}); err != nil {
		return "", err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return "", err
	}
	defer directory.Close()
	return replacedPath, errors.Join(os.Rename(path+NextSuffix, path), directory.Sync())
}

// FormatReplacedSuffix returns the end of the name under which InstallSuccessor keeps the file of replaced.
func FormatReplacedSuffix(replaced *ledger.PrivateKey) string {
	return fmt.Sprintf(".replaced-%.16s", replaced.PublicKey())
}
