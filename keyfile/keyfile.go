package keyfile

import (
	"bytes"
	"cmp"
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
	// ownerKeyVersion is the format of a key that acts for its own address, and tradeKeyVersion that of a trade-only key.
	// successorKeyVersion is that of a result of GenerateSuccessor, whose Address is its account.
	ownerKeyVersion     = 1
	tradeKeyVersion     = 2
	successorKeyVersion = 3
	fileBytesMax        = 4096
)

// keyFile is the JSON form. Address detects a corrupted Seed.
type keyFile struct {
	Version int            `json:"version"`
	Address ledger.Address `json:"address"`
	Seed    string         `json:"seed"`
	Account string         `json:"account,omitzero"`
}

// Generate returns a new random key.
func Generate() *ledger.PrivateKey {
	var seed ledger.Seed
	rand.Read(seed[:])
	return ledger.NewPrivateKey(seed)
}

// Save writes key to a new file with mode 0600 and syncs it. It never overwrites a file.
func Save(path string, key *ledger.PrivateKey) error {
	if !key.IsSuccessor() {
		return saveFile(path, encodeKey(key, ownerKeyVersion, ""))
	}
	if _, err := deriveAccountKey(key.Seed(), key.Address()); err != nil {
		return fmt.Errorf("save key: %w", err)
	}
	return saveFile(path, encodeKey(key, successorKeyVersion, ""))
}

// SaveTradeKey is Save for a trade-only key, whose file names the account for which it acts.
func SaveTradeKey(path string, key *ledger.PrivateKey, account ledger.Address) error {
	return saveTradeKey(path, key, account, account.String())
}

func saveTradeKey(path string, key *ledger.PrivateKey, account ledger.Address, accountText string) error {
	if account.IsZero() || account == key.Address() || key.IsSuccessor() {
		return fmt.Errorf("save key: account %s is the zero address or that of the key, or the key is a successor", account)
	}
	return saveFile(path, encodeKey(key, tradeKeyVersion, accountText))
}

func encodeKey(key *ledger.PrivateKey, version int, accountText string) []byte {
	seed := key.Seed()
	encoded, _ := json.Marshal(keyFile{Version: version, Address: key.Address(), Seed: hex.EncodeToString(seed[:]), Account: accountText}) // No field can fail.
	return encoded
}

func saveFile(path string, line []byte) error {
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
	_, err = file.Write(append(line, '\n'))
	err = errors.Join(err, file.Sync(), file.Close(), directory.Sync())
	if err != nil {
		return fmt.Errorf("save key: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}

// Load reads the file of an Ed25519 key that acts for its own address. It refuses a file that other users can access, and that of
// a trade-only key, whose account the caller would lose.
func Load(path string) (*ledger.PrivateKey, error) {
	key, account, err := LoadWithAccount(path, ledger.Address{})
	if err == nil && !account.IsZero() {
		return nil, fmt.Errorf("key file %s: %w of account %s", path, ErrTradeKey, account)
	}
	if err == nil && key.PublicKey().IsEVM() {
		return nil, fmt.Errorf("key file %s holds the key of an EVM wallet, expected an Ed25519 key", path)
	}
	return key, err
}

// ErrTradeKey means that Load was given the file of a trade-only key, which only LoadWithAccount reads.
var ErrTradeKey = errors.New("it holds a trade-only key")

// LoadWithAccount reads any key file, also a wallet's, and returns the value for TraderOptions.Account: the account that the file names, or else
// expectedAccount. That may be zero, and must not contradict the file.
func LoadWithAccount(path string, expectedAccount ledger.Address) (*ledger.PrivateKey, ledger.Address, error) {
	file, err := openPrivateFile(path)
	if err != nil {
		return nil, ledger.Address{}, err
	}
	defer file.Close()
	key, account, err := decodeKey(file)
	if err == nil && !account.IsZero() && !expectedAccount.IsZero() && account != expectedAccount {
		err = fmt.Errorf("its key trades for account %s, not for %s", account, expectedAccount)
	}
	if err != nil {
		return nil, ledger.Address{}, fmt.Errorf("key file %s: %w", path, err)
	}
	return key, cmp.Or(account, expectedAccount), nil
}

func openPrivateFile(path string) (*os.File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("load key: %w", err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("load key: %w", errors.Join(err, file.Close()))
	}
	if mode := info.Mode(); mode.IsRegular() && mode.Perm()&0o077 != 0 {
		return nil, errors.Join(fmt.Errorf("key file %s has mode %04o, which other users can access; run chmod 600 on it",
			path, mode.Perm()), file.Close())
	}
	return file, nil
}

func decodeKey(input io.Reader) (key *ledger.PrivateKey, account ledger.Address, err error) {
	text, err := fileio.ReadBoundedText(input, fileBytesMax)
	if err != nil {
		return nil, account, err
	}
	if !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		key, err = decodeWalletKey(text)
		return key, account, err
	}
	// An unknown field, such as a label, cannot change the key, and must not lock its owner out. In version 1, account is one.
	var contents struct {
		keyFile
		Account json.RawMessage `json:"account"`
	}
	if isKeystore(text) {
		return nil, account, errors.New("it is an encrypted keystore, expected a wallet's secret as 64 hexadecimal digits")
	}
	if err := json.Unmarshal(text, &contents); err != nil {
		return nil, account, err
	}
	if contents.Version == tradeKeyVersion && (json.Unmarshal(contents.Account, &account) != nil || account.IsZero() || account == contents.Address) {
		return nil, account, errors.New(`field "account" is missing, invalid or the address of the key`)
	}
	key, err = contents.deriveKey()
	return key, account, err
}

func (f *keyFile) deriveKey() (*ledger.PrivateKey, error) {
	switch {
	case f.Version == 0:
		return nil, errors.New(`field "version" is missing`)
	case f.Version < ownerKeyVersion || f.Version > successorKeyVersion:
		return nil, fmt.Errorf("version %d is not supported, expected %d to %d", f.Version, ownerKeyVersion, successorKeyVersion)
	case f.Address.IsZero():
		return nil, errors.New(`field "address" is missing`)
	case f.Seed == "":
		return nil, errors.New(`field "seed" is missing`)
	}
	var seed ledger.Seed
	if err := ledger.DecodeHex("seed", seed[:], []byte(f.Seed)); err != nil {
		return nil, err
	}
	key, err := deriveAccountKey(seed, f.Address)
	if err != nil {
		return nil, fmt.Errorf("seed does not derive address %s; the file is corrupted", f.Address)
	}
	return key, nil
}
