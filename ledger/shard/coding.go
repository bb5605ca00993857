package shard

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"
	"github.com/klauspost/reedsolomon"

	"github.com/kaldera-market/kaldera/internal/util/compression"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// dataBytesTarget is the shard size above which each owner gets several shards, so that it forwards
	// the first while it receives the next.
	dataBytesTarget = 16 << 10
	// regionalDataBytesTarget is the same for links of 1 Gbit/s.
	regionalDataBytesTarget = 64 << 10
)

// The constructor fails only for an invalid option.
var compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(2))

// Set holds all shards of one block. It is immutable, and takes about twice the compressed block's size.
type Set struct {
	Manifest *Manifest
	data     [][]byte
	tree     merkleTree
}

// EncodeBlock splits an encoded block, which producer signed, among the keys of owners.
func EncodeBlock(chainID ledger.ChainID, producer *ledger.PrivateKey, encoded []byte, owners *ledger.Authority) (*Set, error) {
	if err := owners.Validate(); err != nil {
		return nil, fmt.Errorf("shard owners: %w", err)
	}
	manifest := new(Manifest)
	for _, owner := range owners.Keys {
		manifest.Owners = append(manifest.Owners, ComputeOwnerID(owner.Key))
	}
	return encodeSignedSet(chainID, producer, manifest, encoded, compressor.EncodeAll(encoded, nil), dataBytesTarget)
}

// EncodeRegionalBlock is EncodeBlock for a Manifest with IsRegional. payload is encoded compressed with Zstandard.
func EncodeRegionalBlock(chainID ledger.ChainID, producer *ledger.PrivateKey, encoded, payload []byte, owners []ledger.PublicKey) (*Set, error) {
	if len(owners) == 0 || len(owners) > ledger.AuthorityKeysMax {
		return nil, fmt.Errorf("owners has %d keys, expected 1 to %d", len(owners), ledger.AuthorityKeysMax)
	}
	manifest := &Manifest{IsRegional: true}
	for _, owner := range owners {
		manifest.Owners = append(manifest.Owners, ComputeOwnerID(owner))
	}
	// The coder would use the spare capacity of payload for its shards.
	return encodeSignedSet(chainID, producer, manifest, encoded, slices.Clip(payload), regionalDataBytesTarget)
}

// encodeSignedSet sets all fields of manifest but Owners and IsRegional.
func encodeSignedSet(chainID ledger.ChainID, producer *ledger.PrivateKey, manifest *Manifest, encoded, payload []byte, shardBytesTarget int) (*Set, error) {
	ownerCount := len(manifest.Owners)
	shardsPerOwner := min(divideRoundingUp(2*len(payload), ownerCount*shardBytesTarget), CountMax/ownerCount)
	manifest.SignedHeader, manifest.ShardCount = bytes.Clone(ledger.CutSignedHeader(encoded)), max(2, ownerCount*shardsPerOwner)
	manifest.BlockBytes, manifest.PayloadBytes = len(encoded), len(payload)
	set, err := encodePayload(manifest, payload)
	if err != nil {
		return nil, err
	}
	manifest.Root = set.tree[1]
	manifest.Signature = producer.Sign(manifest.computeDigest(chainID))
	return set, nil
}

func encodePayload(manifest *Manifest, payload []byte) (*Set, error) {
	coder, err := newCoder(manifest)
	if err != nil {
		return nil, err
	}
	data, err := coder.Split(payload)
	if err != nil {
		return nil, err
	}
	if err := coder.Encode(data); err != nil {
		return nil, err
	}
	return &Set{Manifest: manifest, data: data, tree: buildTree(data)}, nil
}

func newCoder(manifest *Manifest) (reedsolomon.Encoder, error) {
	requiredCount := manifest.CountRequiredShards()
	return reedsolomon.New(requiredCount, manifest.ShardCount-requiredCount, reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false))
}

// GetUpdate returns the shard at index with its manifest. index must be below Manifest.ShardCount.
func (s *Set) GetUpdate(index int) Update {
	return Update{Manifest: s.Manifest, Shard: &Shard{Index: index, Data: s.data[index], Proof: s.tree.buildProof(index)}}
}

// RebuildSet returns all shards, from the same input as AssembleBlock.
func (m *Manifest) RebuildSet(shards []*Shard) (*Set, error) {
	payload, err := m.decodePayload(shards)
	if err != nil {
		return nil, err
	}
	return encodePayload(m, payload)
}

// RecomputeSet returns all shards, from the encoded block. It fails if the producer's compressor gave other
// output than the local one.
func (m *Manifest) RecomputeSet(encoded []byte) (*Set, error) {
	set, err := encodePayload(m, compressor.EncodeAll(encoded, nil))
	if err == nil && set.tree[1] != m.Root {
		return nil, fmt.Errorf("the block's shards have root %s, but the manifest names %s", set.tree[1], m.Root)
	}
	return set, err
}

func (m *Manifest) decodePayload(shards []*Shard) ([]byte, error) {
	coder, err := newCoder(m)
	if err != nil {
		return nil, err
	}
	data := make([][]byte, m.ShardCount)
	for _, shard := range shards {
		if shard != nil {
			data[shard.Index] = shard.Data
		}
	}
	if err := coder.ReconstructData(data); err != nil {
		return nil, fmt.Errorf("reconstruct the shards of root %s: %w", m.Root, err)
	}
	return slices.Concat(data[:m.CountRequiredShards()]...)[:m.PayloadBytes], nil
}

// AssembleBlock returns the encoded block from at least CountRequiredShards distinct shards that passed
// VerifyShard. It skips nil entries. The caller verifies the result like any other block.
func (m *Manifest) AssembleBlock(shards []*Shard) ([]byte, error) {
	payload, err := m.decodePayload(shards)
	if err != nil {
		return nil, err
	}
	encoded, err := compression.DecompressSized(payload, m.BlockBytes)
	if err != nil {
		return nil, fmt.Errorf("decompress the payload of root %s into %d bytes: %w", m.Root, m.BlockBytes, err)
	}
	return encoded, nil
}
