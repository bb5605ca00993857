package shard

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// BlockBytesMin is the encoded size from which a block travels as shards on links of 100 Mbit/s. See journal/block-distribution.md.
	BlockBytesMin = 64 << 10
	// fastBlockBytesMin is the same for 1 Gbit/s. A replica sends such a block to 25 signers in about 50 ms after compression,
	// which is less than the second hop of shards between regions. See journal/fast-signers.md.
	fastBlockBytesMin = 768 << 10
	// FinalBlockBytesMin is the compressed size below which a block that is final when a stream reaches it goes whole.
	// A node that catches up would spend longer on the round trip for such a block's shards than on the whole block.
	FinalBlockBytesMin = 256 << 10
	// BlockBytesMax caps an encoded block: its body, header and signature.
	BlockBytesMax = ledger.BlockBytesMax + ledger.SignedHeaderBytesMax + 64
	// CountMax caps the shards of a block. It is the length limit of a Reed-Solomon code over GF(2^8).
	CountMax = 256
	// DataBytesMax caps the data of one shard.
	DataBytesMax = 512 << 10

	// payloadBytesMax allows for Zstandard's framing of an incompressible block.
	payloadBytesMax = BlockBytesMax + 64<<10
)

// GetBlockBytesMin returns the encoded size from which a block travels as shards on the links that profile requires.
func GetBlockBytesMin(profile ledger.Profile) int {
	if profile == ledger.ProfileFast {
		return fastBlockBytesMin
	}
	return BlockBytesMin
}

// OwnerID is the prefix of an owner's key. Every shard travels with its Manifest, which whole keys would
// make five times as large. A collision at most makes a node expect or forward another owner's valid shards.
type OwnerID [4]byte

// ComputeOwnerID returns the OwnerID of key.
func ComputeOwnerID(key ledger.PublicKey) OwnerID { return OwnerID(key[:]) }

// Manifest describes the shards of one block. It is immutable.
type Manifest struct {
	// SignedHeader is the block's header and signature, the input of ledger.VerifyHeader.
	SignedHeader []byte
	// BlockBytes is the size of the encoded block, and PayloadBytes its size after compression.
	BlockBytes, PayloadBytes int
	// IsRegional is set if Owners names the signers near one replica, which send these shards only to each other.
	IsRegional bool
	// Owners otherwise names custody's keys at the parent block. Shard i belongs to Owners[i%len(Owners)].
	Owners     []OwnerID
	ShardCount int
	Root       ledger.Hash
	// Signature is the producer's signature of all other fields.
	Signature ledger.Signature
}

// GetOwner returns the owner of the shard at index.
func (m *Manifest) GetOwner(index int) OwnerID { return m.Owners[index%len(m.Owners)] }

// ListOwnedIndexes returns the indexes of the shards that belong to any of keys, in ascending order.
func (m *Manifest) ListOwnedIndexes(keys ...ledger.PublicKey) (indexes []int) {
	for index := range m.ShardCount {
		if slices.ContainsFunc(keys, func(key ledger.PublicKey) bool { return ComputeOwnerID(key) == m.GetOwner(index) }) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// CountRequiredShards returns the number of distinct shards that rebuild the block.
func (m *Manifest) CountRequiredShards() int { return (m.ShardCount + 1) / 2 }

// ComputeShardBytes returns the size of each shard's data.
func (m *Manifest) ComputeShardBytes() int {
	return divideRoundingUp(m.PayloadBytes, m.CountRequiredShards())
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }

// Equal reports whether all fields of m and other, including the signatures, are equal.
func (m *Manifest) Equal(other *Manifest) bool {
	return m.IsRegional == other.IsRegional && bytes.Equal(m.appendTo(nil), other.appendTo(nil))
}

// Verify checks that producer signed m and its header, and returns that header.
func (m *Manifest) Verify(chainID ledger.ChainID, producer ledger.Producer) (ledger.Header, error) {
	header, err := ledger.VerifyHeader(m.SignedHeader, chainID, producer)
	if err != nil {
		return ledger.Header{}, err
	}
	key, err := producer.SelectHeaderKey(chainID, &header)
	if err != nil {
		return ledger.Header{}, fmt.Errorf("shard manifest with root %s: %w", m.Root, err)
	}
	if !key.Verify(m.computeDigest(chainID), m.Signature) {
		return ledger.Header{}, fmt.Errorf("shard manifest with root %s is not signed by producer %s of chain %q", m.Root, key, chainID)
	}
	return header, nil
}

func (m *Manifest) computeDigest(chainID ledger.ChainID) ledger.Hash {
	domain := "ledger/shard-manifest"
	if m.IsRegional {
		domain = "ledger/regional-shard-manifest"
	}
	return ledger.ComputeDigest(domain, chainID, m.appendSignedFields(nil))
}

func (m *Manifest) appendSignedFields(buffer []byte) []byte {
	buffer = codec.AppendBytes(buffer, m.SignedHeader)
	for _, value := range []int{m.BlockBytes, m.PayloadBytes, m.ShardCount, len(m.Owners)} {
		buffer = codec.AppendCount(buffer, value)
	}
	for _, owner := range m.Owners {
		buffer = append(buffer, owner[:]...)
	}
	return append(buffer, m.Root[:]...)
}

func (m *Manifest) appendTo(buffer []byte) []byte {
	return append(m.appendSignedFields(buffer), m.Signature[:]...)
}

func readManifest(reader *codec.Reader) *Manifest {
	m := &Manifest{
		SignedHeader: bytes.Clone(reader.ReadBytes("signed header", ledger.SignedHeaderBytesMax)),
		BlockBytes:   readInRange(reader, "block size", 1, BlockBytesMax),
		PayloadBytes: readInRange(reader, "payload size", 1, payloadBytesMax),
		ShardCount:   readInRange(reader, "shard count", 2, CountMax),
	}
	m.Owners = make([]OwnerID, reader.ReadCount("owners", ledger.AuthorityKeysMax))
	if len(m.Owners) == 0 {
		reader.Failf("owners is empty")
	}
	for index := range m.Owners {
		reader.ReadFixed(m.Owners[index][:])
	}
	reader.ReadFixed(m.Root[:])
	reader.ReadFixed(m.Signature[:])
	return m
}

func readInRange(reader *codec.Reader, field string, minimum, maximum uint64) int {
	value := reader.ReadUint()
	if value < minimum || value > maximum {
		reader.Failf("%s is %d, expected %d to %d", field, value, minimum, maximum)
	}
	return int(value)
}
