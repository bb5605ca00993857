package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestSaveKeepsExistingKeyAndLoadRequiresPrivateMode(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "keys", "trader.json"), Generate()
	if err := Save(path, key); err != nil {
		t.Fatal(err)
	}
	if err := Save(path, Generate()); !errors.Is(err, fs.ErrExist) {
		t.Errorf("second Save returned %v, expected ErrExist", err)
	}
	if loaded, err := Load(path); err != nil || loaded.Seed() != key.Seed() {
		t.Fatalf("Load returned %v, %v, expected %v", loaded, err, key)
	}
	if err := os.Chmod(path, 0o640); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(path); !strings.Contains(fmt.Sprint(err), "chmod 600") {
		t.Errorf("Load with mode 0640 returned %v", err)
	}
}

func formatKeyFile(version int, seed string) string {
	return fmt.Sprintf(`{"version":%d,"address":"%s","seed":"%s"}`,
		version, ledger.NewPrivateKey(ledger.Seed{}).Address(), seed)
}

func TestDecodeKeyNamesTheCause(t *testing.T) {
	valid := formatKeyFile(1, strings.Repeat("0", 64))
	for contents, expected := range map[string]string{
		valid:                     "<nil>",
		"\ufeff" + valid + "\r\n": "<nil>",
		"\xfe\xff\x00" + strings.Join(strings.Split(valid, ""), "\x00"): "<nil>",
		valid + valid: "after top-level value",
		valid + strings.Repeat(" ", fileBytesMax):               "more than 4096 bytes",
		strings.Replace(valid, "version", "other", 1):           `"version" is missing`,
		strings.Replace(valid, "address", "other", 1):           `"address" is missing`,
		strings.Replace(valid, "seed", "other", 1):              `"seed" is missing`,
		formatKeyFile(4, strings.Repeat("0", 64)):               "version 4",
		formatKeyFile(2, strings.Repeat("0", 64)):               `"account" is missing`,
		strings.Replace(valid, "{", `{"account":"savings",`, 1): "<nil>",
		formatKeyFile(1, strings.Repeat("1", 64)):               "corrupted",
		formatKeyFile(1, "00"):                                  "seed has 2 characters",
	} {
		if _, _, err := decodeKey(strings.NewReader(contents)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("decodeKey(%s) returned %v, expected %q", contents, err, expected)
		}
	}
}

func FuzzDecodeKey(f *testing.F) {
	f.Add([]byte(formatKeyFile(1, strings.Repeat("0", 64))))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if key, _, err := decodeKey(bytes.NewReader(contents)); err == nil &&
			!key.PublicKey().Verify(ledger.Hash{}, key.Sign(ledger.Hash{})) {
			t.Fatalf("the key of %q makes invalid signatures", contents)
		}
	})
}

func TestTradeKeyFileNamesItsAccount(t *testing.T) {
	tradePath, ownerPath := filepath.Join(t.TempDir(), "bot.key"), filepath.Join(t.TempDir(), "owner.key")
	key, account, other := Generate(), ledger.Address{1}, ledger.Address{2}
	require.NoError(t, errors.Join(SaveTradeKey(tradePath, key, account), Save(ownerPath, key)))
	for _, test := range []struct {
		path               string
		explicit, expected ledger.Address
	}{{tradePath, ledger.Address{}, account}, {tradePath, account, account}, {ownerPath, other, other}, {path: ownerPath}} {
		loaded, loadedAccount, err := LoadWithAccount(test.path, test.explicit)
		require.NoError(t, err)
		require.Equal(t, []ledger.Address{key.Address(), test.expected}, []ledger.Address{loaded.Address(), loadedAccount})
	}
	_, _, err := LoadWithAccount(tradePath, other)
	require.ErrorContains(t, err, fmt.Sprintf("trades for account %s, not for %s", account, other))
	_, err = Load(tradePath)
	require.ErrorContains(t, err, "trade-only key of account "+account.String())
}

// grantIDVector is shared with the TypeScript client.
const grantIDVector = "kaltrade16s9ryp9ntedz7nmqyjnryd5a33vz92ma6mkqj0fgp2fak0gquh6wl5fq8p56zzpptfzpk8"

func TestGrantIDNamesBothAddressesAndDetectsTypos(t *testing.T) {
	id := require.Value(ParseGrantID(grantIDVector))
	require.Equal(t, []string{"kal16s9ryp9ntedz7nmqyjnryd5a33vz92maqdh0ju", "kal16mkqj0fgp2fak0gquh6wl5fq8p56zzpp8g8fzw"},
		[]string{id.Key.String(), id.Account.String()})
	for index := range grantIDVector {
		_, err := ParseGrantID(grantIDVector[:index] + "c" + grantIDVector[index+1:])
		require.ErrorContains(t, err, "checksum")
	}
	_, err := ParseGrantID(GrantID{id.Key, id.Key}.String())
	require.ErrorContains(t, err, "same address twice")
}

func FuzzParseGrantID(f *testing.F) {
	f.Add(grantIDVector)
	f.Fuzz(func(t *testing.T, text string) {
		if id, err := ParseGrantID(text); err == nil {
			require.Equal(t, strings.ToLower(text), id.String())
		}
	})
}

func TestNetworkIDsAreStoredByChainBesideTheKey(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key.json")
	require.Equal(t, 0, len(require.Value(LoadNetworks(path))))
	require.NoError(t, errors.Join(SaveNetwork(path, "a", Network{ID: ledger.Hash{1}}), SaveNetwork(path, "b", Network{ID: ledger.Hash{2}}), SaveNetwork(path, "a", Network{ID: ledger.Hash{3}})))
	require.Equal(t, map[ledger.ChainID]Network{"a": {ID: ledger.Hash{3}}, "b": {ID: ledger.Hash{2}}}, require.Value(LoadNetworks(path)))
	// The key's owner must be able to read what a command under sudo has stored.
	require.Equal(t, 0o644, require.Value(os.Stat(path+NetworksSuffix)).Mode().Perm())
	require.NoError(t, os.WriteFile(path+NetworksSuffix, []byte("{}"), 0o600))
	require.ErrorContains(t, SaveNetwork(path, "a", Network{ID: ledger.Hash{1}}), "expected version 1")
}

func FuzzDecodeNetworks(f *testing.F) {
	f.Add([]byte(`{"version":1,"networks":{}}`))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if ids, err := decodeNetworks(bytes.NewReader(contents)); err == nil && ids == nil {
			t.Fatalf("%q yields a map that cannot be written", contents)
		}
	})
}
