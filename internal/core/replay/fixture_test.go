package replay_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// fixture is a directory of files that one rules version wrote, and that every later version must open.
type fixture string

func TestStoredFilesOfEveryVersionOpen(t *testing.T) {
	for _, directory := range []fixture{"testdata/v1", "testdata/v2", "testdata/v3", "testdata/v4", "testdata/v5"} {
		t.Run(string(directory)+"/chain", directory.checkChain)
		t.Run(string(directory)+"/snapshot", directory.checkSnapshot)
		t.Run(string(directory)+"/key", directory.checkKeyFile)
	}
}

// recordedChain is the content of chain.json.
type recordedChain struct {
	GenesisHash ledger.Hash     `json:"genesis_hash"`
	Blocks      []recordedBlock `json:"blocks"`
}

type recordedBlock struct {
	protocol.Checkpoint
	Encoded []byte `json:"encoded"`
}

func (f fixture) loadFile(t *testing.T, name string) []byte {
	t.Helper()
	content, err := os.ReadFile(filepath.Join(string(f), name))
	if err != nil {
		t.Fatal(err)
	}
	return content
}

func (f fixture) loadChain(t *testing.T) (*protocol.Genesis, []recordedBlock) {
	t.Helper()
	var recorded recordedChain
	if err := json.Unmarshal(f.loadFile(t, "chain.json"), &recorded); err != nil {
		t.Fatal(err)
	}
	genesis, err := protocol.DecodeGenesis(f.loadFile(t, "genesis.json"))
	if err != nil {
		t.Fatal(err)
	}
	if actual := genesis.ComputeHash(); actual != recorded.GenesisHash {
		t.Fatalf("genesis hash is %s, expected %s", actual, recorded.GenesisHash)
	}
	return genesis, recorded.Blocks
}

func checkPinnedHashes(t *testing.T, chain *replay.Chain, blocks []recordedBlock) {
	t.Helper()
	for _, block := range blocks {
		if _, err := chain.Apply(block.Encoded); err != nil || chain.Head() != block.Checkpoint {
			t.Fatalf("head is %+v with error %v, expected %+v", chain.Head(), err, block.Checkpoint)
		}
	}
}

// Another process, with other map orders and hash seeds, pinned the hashes. The chain has a block in
// which many orders expire and several operations fail.
func (f fixture) checkChain(t *testing.T) {
	genesis, blocks := f.loadChain(t)
	chain, err := replay.New(genesis)
	if err != nil {
		t.Fatal(err)
	}
	checkPinnedHashes(t, chain, blocks)
}

func (f fixture) checkSnapshot(t *testing.T) {
	genesis, blocks := f.loadChain(t)
	chain, err := replay.Restore(genesis, f.loadFile(t, "snapshot.bin"))
	if err != nil {
		t.Fatal(err)
	}
	index := slices.IndexFunc(blocks, func(block recordedBlock) bool { return block.Checkpoint == chain.Head() })
	if index < 0 || index == len(blocks)-1 {
		t.Fatalf("snapshot has checkpoint %+v, expected one inside the recorded chain", chain.Head())
	}
	checkPinnedHashes(t, chain, blocks[index+1:])
}

func (f fixture) checkKeyFile(t *testing.T) {
	// Git does not keep mode 0600, which Load requires.
	path := filepath.Join(t.TempDir(), "signing.key")
	if err := os.WriteFile(path, f.loadFile(t, "signing-key.json"), 0o600); err != nil {
		t.Fatal(err)
	}
	genesis, _ := f.loadChain(t)
	if key, err := keyfile.Load(path); err != nil || key.PublicKey() != genesis.Operators[0].SigningKey {
		t.Errorf("Load returned %v and error %v, expected key %s", key, err, genesis.Operators[0].SigningKey)
	}
}
