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
		valid + strings.Repeat(" ", fileBytesMax):     "more than 4096 bytes",
		strings.Replace(valid, "version", "other", 1): `"version" is missing`,
		strings.Replace(valid, "address", "other", 1): `"address" is missing`,
		strings.Replace(valid, "seed", "other", 1):    `"seed" is missing`,
		formatKeyFile(2, strings.Repeat("0", 64)):     "version 2",
		formatKeyFile(1, strings.Repeat("1", 64)):     "corrupted",
		formatKeyFile(1, "00"):                        "seed has 2 characters",
	} {
		if _, err := decodeKey(strings.NewReader(contents)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("decodeKey(%s) returned %v, expected %q", contents, err, expected)
		}
	}
}

func FuzzDecodeKey(f *testing.F) {
	f.Add([]byte(formatKeyFile(1, strings.Repeat("0", 64))))
	f.Fuzz(func(t *testing.T, contents []byte) {
		if key, err := decodeKey(bytes.NewReader(contents)); err == nil &&
			!key.PublicKey().Verify(ledger.Hash{}, key.Sign(ledger.Hash{})) {
			t.Fatalf("the key of %q makes invalid signatures", contents)
		}
	})
}
