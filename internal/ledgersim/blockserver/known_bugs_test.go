package blockserver

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// Without regional shards, the first large block after an election crosses the regions twice, as the shards of all signers.
func TestExpectedFailureReplicaWithSevenNearSignersSendsRegionalShards(t *testing.T) {
	block := &ledgersim.Block{Encoded: make([]byte, 1<<20)}
	require.Value(rand.NewChaCha8([32]byte{}).Read(block.Encoded))
	hasRegionalShards := func(signerCount int) bool {
		encodeShards := func(*ledgersim.Block) (*shard.Set, error) { return new(shard.Set), nil }
		encoder := NewEncoder(encodeShards, func() ledger.Profile { return ledger.ProfileFast }, nil, slog.New(slog.DiscardHandler))
		encoder.EncodeRegionalShards = func(*ledgersim.Block, []byte, []ledger.PublicKey) (*shard.Set, error) { return new(shard.Set), nil }
		for index := range signerCount {
			stream := &regionalStream{key: ledger.NewPrivateKey(ledger.Seed{byte(index)}).PublicKey()}
			stream.nearHeight.Store(1)
			encoder.region.streams = append(encoder.region.streams, stream)
		}
		return encoder.encodeRegionalShards(block, encoder.GetEncodings(block, true)) != nil
	}
	require.Equal(t, true, hasRegionalShards(8))
	require.ExpectedFailure(t, "LOAD-400", !hasRegionalShards(7))
}
