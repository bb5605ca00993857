package snapshot

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/google/renameio/v2"
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// signerKeysMax bounds the keys in an attestationTable. The key that announced least recently is dropped.
const signerKeysMax = registry.OperatorsMax

// attestationTable holds each signing key's attestations of its newest snapshots. It does not verify
// them: a key can replace only its own entries, and the node that loads a snapshot verifies each one.
type attestationTable struct {
	mutex sync.Mutex
	byKey *simplelru.LRU[ledger.PublicKey, []protocol.Attestation]
}

func newAttestationTable() *attestationTable {
	byKey, _ := simplelru.NewLRU[ledger.PublicKey, []protocol.Attestation](signerKeysMax, nil) // The size is positive.
	return &attestationTable{byKey: byKey}
}

// addAttestations keeps the retainedCount highest heights of each key, so an attestation outlives
// its signer's disk.
func (t *attestationTable) addAttestations(attestations []protocol.Attestation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, added := range attestations {
		kept, _ := t.byKey.Get(added.Key)
		kept = append(slices.DeleteFunc(kept, func(old protocol.Attestation) bool { return old.Height == added.Height }), added)
		slices.SortFunc(kept, func(a, b protocol.Attestation) int { return cmp.Compare(b.Height, a.Height) })
		t.byKey.Add(added.Key, kept[:min(len(kept), retainedCount)])
	}
}

func (t *attestationTable) listAttestations() []protocol.Attestation {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Concat(t.byKey.Values()...)
}

func (t *attestationTable) findAttestations(checkpoint protocol.Checkpoint) []protocol.Attestation {
	return slices.DeleteFunc(t.listAttestations(), func(a protocol.Attestation) bool { return a.Checkpoint != checkpoint })
}

func (t *attestationTable) saveFile(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return renameio.WriteFile(path, encodeAttestations(t.listAttestations()), 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

func (t *attestationTable) loadFile(path string) error {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	attestations, err := decodeAttestations(encoded, signerKeysMax*retainedCount)
	if err == nil {
		t.addAttestations(attestations)
	}
	return err
}
