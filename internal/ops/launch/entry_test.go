package launch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const testChainID = "launch-test"

var custodyKey = ledger.NewPrivateKey(ledger.Seed{1})

func newTestEntry(t testing.TB, index int) *Entry {
	ownerKey := replaytest.OwnerKey(index)
	proof, proofErr := NewKeyProof(testChainID, ownerKey.Address(),
		replaytest.SigningKey(index), fmt.Sprint("127.0.0.1:", 8900+index))
	entry, entryErr := NewEntry(proof, custodyKey.Address(), "5000", ownerKey)
	if err := errors.Join(proofErr, entryErr); err != nil {
		t.Fatal(err)
	}
	return entry
}

func TestEntrySignaturesCoverEveryField(t *testing.T) {
	other := newTestEntry(t, 1)
	for name, tamper := range map[string]func(*Entry){
		"version":  func(e *Entry) { e.Version++ },
		"chain id": func(e *Entry) { e.ChainID += "x" },
		"owner":    func(e *Entry) { e.Owner = other.Owner },
		"endpoint": func(e *Entry) { e.Endpoint = other.Endpoint },
		"custody":  func(e *Entry) { e.Custody = other.Owner },
		"bond":     func(e *Entry) { e.Bond = "5001" },
		"another's signing key, signed by the owner": func(e *Entry) {
			e.SigningKey, e.Proof = other.SigningKey, other.Proof
			e.Signature = replaytest.OwnerKey(0).Sign(e.computeDigest())
		},
		"a signing key that the owner did not choose": func(e *Entry) {
			proof, _ := NewKeyProof(e.ChainID, e.Owner, replaytest.SigningKey(1), e.Endpoint)
			e.KeyProof = *proof
		},
		"owner key": func(e *Entry) { e.OwnerKey = other.OwnerKey },
	} {
		entry := newTestEntry(t, 0)
		tamper(entry)
		if entry.Validate() == nil {
			t.Errorf("an entry is valid after a change: %s", name)
		}
	}
}

func TestSaveNewJSONChecksTheOutputBeforeBuilding(t *testing.T) {
	path := filepath.Join(t.TempDir(), "entry.json")
	_, err := SaveNewJSON(path, func() (*Entry, error) { return nil, errors.New("build failed") })
	require.ErrorContains(t, err, "build failed")
	if names, err := os.ReadDir(filepath.Dir(path)); err != nil || len(names) > 0 {
		t.Fatalf("a failed build left %v, %v", names, err)
	}
	saved, saveErr := SaveNewJSON(path, func() (*Entry, error) { return newTestEntry(t, 0), nil })
	for _, unusablePath := range []string{path, filepath.Join(t.TempDir(), "missing", "entry.json")} {
		if _, err := SaveNewJSON(unusablePath, func() (*Entry, error) { panic("build was called") }); err == nil {
			t.Errorf("SaveNewJSON accepted %s", unusablePath)
		}
	}
	loaded, loadErr := LoadEntry(path)
	if err := errors.Join(saveErr, loadErr); err != nil {
		t.Fatal(err)
	}
	require.Equal(t, saved, loaded)
}

func FuzzDecodeEntry(f *testing.F) {
	signed := newTestEntry(f, 0)
	encoded, err := json.Marshal(signed)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entry, err := decodeDocument[Entry](bytes.NewReader(encoded)); err == nil {
			require.Equal(t, signed, entry)
		}
	})
}
