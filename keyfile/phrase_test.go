package keyfile_test

import (
	"encoding/hex"
	"encoding/json"
	"os"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
)

// phraseVector is also read by the TypeScript client's tests. The canonical ones are from BIP-39's reference implementation.
type phraseVector struct {
	Name, Text, Seed, Error string
	Account                 ledger.Address
	IsCanonical             bool
}

func loadPhraseVectors(t testing.TB) (vectors []phraseVector) {
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile("testdata/phrases.json")), &vectors))
	return vectors
}

func TestPhraseVectors(t *testing.T) {
	for _, vector := range loadPhraseVectors(t) {
		key, err := keyfile.DecodePhrase(vector.Text, vector.Account)
		if err != nil {
			if err.Error() != vector.Error {
				t.Errorf("%s: error is %q, expected %q", vector.Name, err, vector.Error)
			}
			continue
		}
		if seed := key.Seed(); hex.EncodeToString(seed[:]) != vector.Seed {
			t.Errorf("%s: seed is %x, expected %q", vector.Name, seed[:], vector.Seed)
		}
		if !vector.Account.IsZero() && key.Address() != vector.Account {
			t.Errorf("%s: address is %s, expected %s", vector.Name, key.Address(), vector.Account)
		}
		if phrase := require.Value(keyfile.EncodePhrase(key)); vector.IsCanonical && phrase != vector.Text {
			t.Errorf("%s: phrase is %q, expected %q", vector.Name, phrase, vector.Text)
		}
	}
}

func FuzzDecodePhrase(f *testing.F) {
	for _, vector := range loadPhraseVectors(f) {
		f.Add(vector.Text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		key, err := keyfile.DecodePhrase(text, ledger.Address{})
		if err == nil && require.Value(keyfile.DecodePhrase(require.Value(keyfile.EncodePhrase(key)), ledger.Address{})).Seed() != key.Seed() {
			t.Fatal("the key's canonical phrase decodes to another seed")
		}
	})
}
