package devnet

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestFaultsAreRefusedUnlessTheProducerKeyIsPublic(t *testing.T) {
	genesis := replaytest.NewGenesis(3, 1)
	genesis.ChainID = "kaldera-test-7"
	settings := &config.Config{GenesisFile: filepath.Join(t.TempDir(), "genesis.json")}
	for seed, isAllowed := range map[uint64]bool{7: true, 8: false} {
		genesis.ProducerKey = workload.DeriveKey(seed, workload.RoleProducer, 0).PublicKey()
		require.NoError(t, os.WriteFile(settings.GenesisFile, require.Value(json.Marshal(genesis)), 0o600))
		if _, err := NewInjector(t.TempDir(), settings, nil); (err == nil) != isAllowed {
			t.Errorf("NewInjector with the producer key of seed %d returned %v", seed, err)
		}
	}
}
