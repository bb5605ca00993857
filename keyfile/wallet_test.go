package keyfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestWalletKeyFileAsPeopleSaveIt(t *testing.T) {
	path, secret := filepath.Join(t.TempDir(), "wallet.key"), strings.Repeat("0", 63)+"1"
	loadKey := func(text string) (*ledger.PrivateKey, error) {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		key, _, err := LoadWithAccount(path, ledger.Address{})
		return key, err
	}
	for _, text := range []string{secret, "0x" + secret + "\r\n", "\ufeff" + secret + "\n"} {
		require.Equal(t, "0x7E5F4552091A69125d5DfCb7b8C2659029395Bdf", require.Value(loadKey(text)).Address().FormatEVM())
	}
	_, err := Load(path)
	require.ErrorContains(t, err, "expected an Ed25519 key")
	for text, expected := range map[string]string{
		secret[2:]: "64 hexadecimal digits", strings.Repeat("0", 64): "secp256k1", strings.Repeat("f", 64): "secp256k1",
		`{"address":"7e5f","crypto":{"ciphertext":"00"},"version":3}`: "encrypted keystore",
	} {
		_, err := loadKey(text)
		require.ErrorContains(t, err, expected)
	}
}
