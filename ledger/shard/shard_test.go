package shard_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

const chainID = "shard-test"

var producer = ledger.NewPrivateKey([32]byte{1})

// encodeRandomBlock returns a signed header followed by sizeBytes of incompressible data, and its shards.
func encodeRandomBlock(t testing.TB, sizeBytes, ownerCount int) ([]byte, *shard.Set) {
	body := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	encoded := append((&ledger.Block{Header: ledger.Header{Height: 7}}).Sign(chainID, producer), body...)
	owners := &ledger.Authority{Threshold: 1}
	for index := range ownerCount {
		owners.Keys = append(owners.Keys, ledger.WeightedKey{Key: ledger.PublicKey{byte(index)}, Weight: uint64(1 + index*index)})
	}
	set, err := shard.EncodeBlock(chainID, producer, encoded, owners)
	require.NoError(t, err)
	return encoded, set
}

func TestAnyHalfOfTheShardsRebuildsTheBlock(t *testing.T) {
	for _, size := range []struct{ blockBytes, ownerCount int }{
		{0, 1}, {0, 128}, {shard.BlockBytesMin, 25}, {1 << 20, 3}, {4 << 20, 100}, {ledger.BlockBytesMax, 86},
	} {
		encoded, set := encodeRandomBlock(t, size.blockBytes, size.ownerCount)
		manifest := set.Manifest
		var shards []*shard.Shard
		for _, index := range rand.New(rand.NewPCG(1, 2)).Perm(manifest.ShardCount)[:manifest.CountRequiredShards()] {
			update, err := shard.DecodeUpdate(set.GetUpdate(index).AppendTo(nil))
			require.NoError(t, err)
			require.Equal(t, true, update.Manifest.Equal(manifest))
			require.NoError(t, manifest.VerifyShard(update.Shard))
			shards = append(shards, update.Shard)
		}
		if _, err := manifest.AssembleBlock(shards[1:]); err == nil {
			t.Errorf("%+v: AssembleBlock accepted %d of %d shards", size, len(shards)-1, manifest.ShardCount)
		}
		assembled, err := manifest.AssembleBlock(shards)
		require.NoError(t, err)
		require.Equal(t, true, bytes.Equal(assembled, encoded))
		require.Equal(t, set.GetUpdate(1).Shard.Proof, require.Value(manifest.RebuildSet(shards)).GetUpdate(1).Shard.Proof)
	}
}

func TestEncodingIsDeterministicAndIgnoresWeights(t *testing.T) {
	_, first := encodeRandomBlock(t, 1<<20, 25)
	_, second := encodeRandomBlock(t, 1<<20, 25)
	require.Equal(t, true, first.Manifest.Equal(second.Manifest))
	for index := range byte(25) {
		require.Equal(t, len(first.Manifest.ListOwnedIndexes(ledger.PublicKey{index})), first.Manifest.ShardCount/25)
	}
}

func verifyEncodedShard(encoded []byte) bool {
	update, err := shard.DecodeUpdate(encoded)
	if err != nil || update.Shard == nil || update.Manifest.VerifyShard(update.Shard) != nil {
		return false
	}
	_, err = update.Manifest.Verify(chainID, producer.PublicKey())
	return err == nil
}

func TestEveryByteOfAShardIsAuthenticated(t *testing.T) {
	_, set := encodeRandomBlock(t, 100, 5)
	encoded := set.GetUpdate(2).AppendTo(nil)
	require.Equal(t, true, verifyEncodedShard(encoded))
	for offset := range encoded {
		corrupted := slices.Clone(encoded)
		corrupted[offset] ^= 1
		if verifyEncodedShard(corrupted) {
			t.Errorf("a shard with a flipped bit at offset %d passed verification", offset)
		}
	}
}

func TestDecompressionStopsAtTheManifestBlockSize(t *testing.T) {
	_, set := encodeRandomBlock(t, 1000, 2)
	manifest := *set.Manifest
	manifest.BlockBytes--
	if _, err := manifest.AssembleBlock([]*shard.Shard{set.GetUpdate(1).Shard}); err == nil {
		t.Errorf("AssembleBlock returned more than %d bytes", manifest.BlockBytes)
	}
}

func TestManifestOutsideItsLimitsIsRefusedAndEqualsNoValidOne(t *testing.T) {
	_, set := encodeRandomBlock(t, 100, 5)
	for expected, changeField := range map[string]func(*shard.Manifest){
		"owners is empty":    func(m *shard.Manifest) { m.Owners = nil },
		"shard count is 1,":  func(m *shard.Manifest) { m.ShardCount = 1 },
		"shard count is 257": func(m *shard.Manifest) { m.ShardCount = shard.CountMax + 1 },
		"payload size is 0":  func(m *shard.Manifest) { m.PayloadBytes = 0 },
		"block size is":      func(m *shard.Manifest) { m.BlockBytes = shard.BlockBytesMax + 1 },
	} {
		manifest := *set.Manifest
		changeField(&manifest)
		_, err := shard.DecodeUpdate(shard.Update{Manifest: &manifest}.AppendTo(nil))
		require.ErrorContains(t, err, expected)
		require.Equal(t, false, manifest.Equal(set.Manifest))
	}
}

func TestProofDoesNotValidateAnIndexWithTheSameLowBits(t *testing.T) {
	_, set := encodeRandomBlock(t, 100, 8)
	aliased := set.GetUpdate(0).Shard
	require.Equal(t, 3, len(aliased.Proof))
	aliased.Index = set.Manifest.ShardCount
	require.ErrorContains(t, set.Manifest.VerifyShard(aliased), "expected an index below 8")
}

func TestRecomputedSetMustHaveTheManifestsRoot(t *testing.T) {
	encoded, set := encodeRandomBlock(t, 1000, 5)
	require.Equal(t, set.GetUpdate(4).Shard, require.Value(set.Manifest.RecomputeSet(encoded)).GetUpdate(4).Shard)
	_, err := set.Manifest.RecomputeSet(encoded[1:])
	require.ErrorContains(t, err, "but the manifest names")
}

func FuzzDecodeUpdate(f *testing.F) {
	encoded, set := encodeRandomBlock(f, 100, 5)
	for _, update := range []shard.Update{{Block: encoded}, {Manifest: set.Manifest}, set.GetUpdate(4)} {
		f.Add(update.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		verifyEncodedShard(input)
		if update, err := shard.DecodeUpdate(input); err == nil && !bytes.Equal(update.AppendTo(nil), input) {
			t.Errorf("input %x has a second encoding", input)
		}
	})
}

func BenchmarkFullBlock(b *testing.B) {
	_, set := encodeRandomBlock(b, 4<<20, 100)
	var shards []*shard.Shard
	for index := range set.Manifest.CountRequiredShards() {
		shards = append(shards, set.GetUpdate(2*index).Shard)
	}
	b.Run("verify", func(b *testing.B) {
		for b.Loop() {
			for _, received := range shards {
				require.NoError(b, set.Manifest.VerifyShard(received))
			}
		}
	})
	b.Run("assemble", func(b *testing.B) {
		for b.Loop() {
			require.Value(set.Manifest.AssembleBlock(shards))
		}
	})
	b.Run("rebuild", func(b *testing.B) {
		for b.Loop() {
			require.Value(set.Manifest.RebuildSet(shards))
		}
	})
}

// BenchmarkRegionalBlock times a block like those of the fast profile's peak: 600 kB, and 270 kB after compression.
func BenchmarkRegionalBlock(b *testing.B) {
	encoded, _ := encodeRandomBlock(b, 600_000, 1)
	for index := 1_000; index < len(encoded); index++ {
		if index%40 >= 17 {
			encoded[index] = 0
		}
	}
	payload, owners := compression.Compress(encoded), make([]ledger.PublicKey, 25)
	set := require.Value(shard.EncodeRegionalBlock(chainID, producer, encoded, payload, owners))
	b.Run("compress", func(b *testing.B) {
		for b.Loop() {
			compression.Compress(encoded)
		}
	})
	b.Run("encode", func(b *testing.B) {
		for b.Loop() {
			require.Value(shard.EncodeRegionalBlock(chainID, producer, encoded, payload, owners))
		}
	})
	b.Run("verify_and_assemble", func(b *testing.B) {
		for b.Loop() {
			require.Value(set.Manifest.Verify(chainID, producer.PublicKey()))
			var shards []*shard.Shard
			for index := 0; index < set.Manifest.ShardCount; index += 2 {
				shards = append(shards, set.GetUpdate(index).Shard)
				require.NoError(b, set.Manifest.VerifyShard(shards[len(shards)-1]))
			}
			require.Value(set.Manifest.AssembleBlock(shards))
		}
	})
	b.Run("decompress_whole", func(b *testing.B) {
		for b.Loop() {
			require.Value(compression.Decompress(payload, len(encoded)))
		}
	})
}
