package blockserver

import (
	"log/slog"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestProfileDecidesFromWhichSizeABlockHasShards(t *testing.T) {
	for profile, bytesMin := range map[ledger.Profile]int{ledger.ProfileStandard: 64 << 10, ledger.ProfileFast: 768 << 10} {
		for _, sizeBytes := range []int{bytesMin - 1, bytesMin} {
			encodeShards := func(*ledgersim.Block) (*shard.Set, error) { return new(shard.Set), nil }
			encoder := NewEncoder(encodeShards, func() ledger.Profile { return profile }, nil, slog.New(slog.DiscardHandler))
			hasShards := encoder.GetEncodings(&ledgersim.Block{Encoded: make([]byte, sizeBytes)}, true).GetShards() != nil
			if hasShards != (sizeBytes == bytesMin) {
				t.Errorf("profile %s: hasShards is %t for a block of %d bytes", profile, hasShards, sizeBytes)
			}
		}
	}
}
