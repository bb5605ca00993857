package shard

import (
	"context"
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Source is a ledger endpoint as a signer uses it. An endpoint that has no shards, such as a mirror or a
// ledger of an earlier release, sends whole blocks instead. keys are the caller's signing keys, which also
// prove its priority on the endpoint's link. The caller verifies every Update and may keep it.
type Source interface {
	// FollowShards is ledger.Client.FollowBlocks, except that a block of at least GetBlockBytesMin arrives as
	// one Update for each shard that keys own, in ascending order, or as its manifest if they own none.
	// A block that is already final also needs a compressed size of FinalBlockBytesMin for that.
	// A replica near the caller may send its regional shards of a block instead of the whole block, or before its other shards.
	// During a split fork, the stream also carries the caller's shards of the other branch.
	// After a fork, the Difference of a replacement may precede its shards, which then follow those of the new head.
	FollowShards(ctx context.Context, fromHeight uint64, keys []*ledger.PrivateKey, handle func(Update) error) error
	// FetchShards calls handle with each requested shard as it arrives. If request.Indexes is empty or
	// the block has no shards, it calls handle once with the whole block. It returns ledger.ErrNotFound
	// if the endpoint lacks the block.
	FetchShards(ctx context.Context, request Request, keys []*ledger.PrivateKey, handle func(Update) error) error
}

// Request names at most CountMax shards of one block.
type Request struct {
	Block   ledger.BlockRef
	Indexes []int
}

// Update is a whole block, a manifest, or a manifest with one of its shards or with a Difference.
// A regional manifest always has a shard.
type Update struct {
	// Block is the input of ledger.DecodeBlock. It is set if and only if Manifest is nil.
	Block      []byte
	Manifest   *Manifest
	Shard      *Shard
	Difference *Difference
}

// UpdateBytesMax caps an encoded Update.
const UpdateBytesMax = BlockBytesMax + 16

// The first byte of an encoded Update.
const (
	kindBlock byte = iota + 1
	kindManifest
	kindShard
	kindDifference
	kindRegionalShard
)

// IsRegionalUpdate reports whether an encoded Update has a regional shard, which release 699c950e cannot decode.
func IsRegionalUpdate(encoded []byte) bool { return encoded[0] == kindRegionalShard }

// AppendTo appends the encoding of u to buffer.
func (u Update) AppendTo(buffer []byte) []byte {
	if u.Manifest == nil {
		return codec.AppendBytes(append(buffer, kindBlock), u.Block)
	}
	if u.Difference != nil {
		return u.Difference.appendTo(u.Manifest.appendTo(append(buffer, kindDifference)))
	}
	if u.Shard == nil {
		return u.Manifest.appendTo(append(buffer, kindManifest))
	}
	kind := kindShard
	if u.Manifest.IsRegional {
		kind = kindRegionalShard
	}
	buffer = codec.AppendCount(u.Manifest.appendTo(append(buffer, kind)), u.Shard.Index)
	buffer = codec.AppendCount(buffer, len(u.Shard.Proof))
	for _, hash := range u.Shard.Proof {
		buffer = append(buffer, hash[:]...)
	}
	return codec.AppendBytes(buffer, u.Shard.Data)
}

// DecodeUpdate decodes the result of AppendTo. It checks sizes, not signatures or proofs. The result aliases encoded.
func DecodeUpdate(encoded []byte) (update Update, err error) {
	reader := codec.NewReader(encoded)
	switch kind := reader.ReadUint8(); kind {
	case kindBlock:
		update.Block = reader.ReadBytes("block", BlockBytesMax)
	case kindManifest:
		update.Manifest = readManifest(reader)
	case kindShard, kindRegionalShard:
		update.Manifest = readManifest(reader)
		update.Manifest.IsRegional, update.Shard = kind == kindRegionalShard, readShard(reader)
	case kindDifference:
		update.Manifest = readManifest(reader)
		update.Difference = readDifference(reader)
	default:
		reader.Failf("kind %d is unknown", kind)
	}
	if err := reader.Finish(); err != nil {
		return Update{}, fmt.Errorf("decode shard update: %w", err)
	}
	return update, nil
}

func readShard(reader *codec.Reader) *Shard {
	shard := &Shard{Index: readInRange(reader, "shard index", 0, CountMax-1)}
	shard.Proof = make([]ledger.Hash, reader.ReadCount("proof", computeDepth(CountMax)))
	for level := range shard.Proof {
		reader.ReadFixed(shard.Proof[level][:])
	}
	shard.Data = reader.ReadBytes("shard data", DataBytesMax)
	return shard
}
