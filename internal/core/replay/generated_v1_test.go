package replay_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// computeChainDigest hashes the checkpoints, rejections, order states and snapshots of the chain of seed.
func computeChainDigest(seed int) string {
	generator, digest := newChainGenerator(seed), sha256.New()
	for height := 1; height <= 300; height++ {
		block := require.Value(generator.chain.Apply(generator.produceBlock()))
		record := block.StateHash[:]
		for _, rejection := range block.Rejections {
			record = append(record, byte(rejection.Reason))
		}
		for _, order := range block.Orders {
			record = fmt.Append(record, order.Sequence, order.IsNew, order.Price, order.Status, order.Reason)
		}
		if height%25 == 0 {
			snapshot := generator.chain.State().EncodeSnapshot()
			record = append(record, snapshot...)
			generator.chain = require.Value(replay.Restore(generator.genesis, snapshot))
		}
		digest.Write(record)
	}
	return fmt.Sprintf("%x", digest.Sum(nil))
}

// Release 979d1d4 computed the expected digests with the same generator, one line for each seed from 0.
func TestGeneratedVersion1ChainsMatchTheFirstRelease(t *testing.T) {
	digests := strings.Fields(string(require.Value(os.ReadFile("testdata/v1/generated_digests.txt"))))
	require.Equal(t, generatedChainCount, len(digests))
	for seed, expected := range digests {
		if actual := computeChainDigest(seed); actual != expected {
			t.Fatalf("the chain of seed %d has digest %s, expected %s", seed, actual, expected)
		}
	}
}
