package keyfile

import (
	"bytes"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/ledger"
)

// CreateWallet writes the secret of a new EVM wallet like Save, as the 64 hexadecimal digits that other wallets import.
func CreateWallet(path string) (*ledger.PrivateKey, error) {
	var secret ledger.Seed
	rand.Read(secret[:])
	key, err := ledger.NewWalletKey(secret) // It fails for one secret in 2^128.
	if err != nil {
		return nil, err
	}
	return key, saveFile(path, hex.AppendEncode(nil, secret[:]))
}

// SaveEVMTradeKey is SaveTradeKey for the account of an EVM wallet, which the file names in the 0x form.
func SaveEVMTradeKey(path string, key *ledger.PrivateKey, account ledger.Address) error {
	return saveTradeKey(path, key, account, account.FormatEVM())
}

// LoadAccountText returns the account of a trade-only key in the form that its file has.
func LoadAccountText(path string) (string, error) {
	text, err := fileio.ReadText(path)
	if err != nil {
		return "", err
	}
	var contents keyFile
	err = json.Unmarshal(text, &contents)
	return contents.Account, err
}

// decodeWalletKey never quotes text in an error.
func decodeWalletKey(text []byte) (*ledger.PrivateKey, error) {
	secret, err := hex.AppendDecode(nil, bytes.TrimPrefix(bytes.TrimSpace(text), []byte("0x")))
	if err != nil || len(secret) != len(ledger.Seed{}) {
		return nil, errors.New("it is neither a JSON object nor a wallet's secret of 64 hexadecimal digits")
	}
	return ledger.NewWalletKey(ledger.Seed(secret))
}

// isKeystore reports whether text has the form of the Web3 Secret Storage Definition.
func isKeystore(text []byte) bool {
	var contents struct{ Crypto struct{ Ciphertext string } }
	return json.Unmarshal(text, &contents) == nil && contents.Crypto.Ciphertext != ""
}
