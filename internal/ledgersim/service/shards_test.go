package service_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// rotateCustody makes four new keys control account 0 from the next block on.
func rotateCustody(f *servicetest.Fixture) []*ledger.PrivateKey {
	signers := []*ledger.PrivateKey{ledgertest.NewKey(10), ledgertest.NewKey(11), ledgertest.NewKey(12), ledgertest.NewKey(13)}
	f.SubmitTransactions(f.Client, ledgertest.SignOperations(f.Keys[0], 0, 0, []ledger.Operation{{Authority: ledgertest.NewAuthority(3, signers...)}}))
	return signers
}

// readShardStream returns the first updateCount updates of key's stream.
func readShardStream(t *testing.T, client *ledgerhttp.Client, fromHeight uint64, key *ledger.PrivateKey, updateCount int) (updates []shard.Update) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), servicetest.HangTimeout)
	defer cancel()
	err := client.FollowShards(ctx, fromHeight, []*ledger.PrivateKey{key}, func(update shard.Update) error {
		if updates = append(updates, update); len(updates) == updateCount {
			cancel()
		}
		return ctx.Err()
	})
	if len(updates) < updateCount {
		t.Fatalf("the stream ended after %d of %d updates: %v", len(updates), updateCount, err)
	}
	return updates
}

func assembleBlock(t *testing.T, updates ...shard.Update) []byte {
	t.Helper()
	manifest := updates[0].Manifest
	require.Value(manifest.Verify(ledgertest.ChainID, ledgertest.NewProducerKey().PublicKey()))
	var shards []*shard.Shard
	for _, update := range updates {
		require.NoError(t, manifest.VerifyShard(update.Shard))
		shards = append(shards, update.Shard)
	}
	return require.Value(manifest.AssembleBlock(shards))
}

func fetchShards(ctx context.Context, client *ledgerhttp.Client, block ledger.BlockRef, indexes ...int) (updates []shard.Update, err error) {
	err = client.FetchShards(ctx, shard.Request{Block: block, Indexes: indexes}, nil, func(update shard.Update) error {
		updates = append(updates, update)
		return nil
	})
	return updates, err
}

func TestShardsOfAnyReplicaOrMirrorCombineIntoTheBlock(t *testing.T) {
	f := startReplicas(t, 3, service.Config{})
	_, followers := f.waitForRoles()
	signers := rotateCustody(f.Fixture)
	f.ProduceBlocks(1)
	f.SubmitLargeTransaction(0)
	head := f.ProduceBlocks(1)
	expected := require.Value(f.Client.GetBlock(t.Context(), head.Height))
	running := f.StartMirror(t.TempDir(), f.URL)
	running.WaitForBlock(head.Height)
	fromLeader := readShardStream(t, f.Client, head.Height, signers[0], 1)[0]
	for _, client := range []*ledgerhttp.Client{f.Servers[followers[0]].Client, running.Client} {
		updates := append(readShardStream(t, client, head.Height, signers[1], 2), readShardStream(t, client, head.Height, signers[2], 1)...)
		require.Equal(t, fromLeader.Manifest.ListOwnedIndexes(signers[1].PublicKey()), []int{updates[0].Shard.Index, updates[1].Shard.Index})
		require.Equal(t, true, bytes.Equal(expected, assembleBlock(t, append(updates, fromLeader)...)))
	}

	f.ProduceBlocks(5)
	require.Equal(t, true, bytes.Equal(expected, readShardStream(t, f.Client, head.Height, signers[0], 1)[0].Block))
	require.Equal(t, true, bytes.Equal(expected, require.Value(fetchShards(t.Context(), f.Client, head))[0].Block))
	repaired := require.Value(fetchShards(t.Context(), f.Client, head, 7, 1, 4, 2))
	require.Equal(t, true, bytes.Equal(expected, assembleBlock(t, repaired...)))
	_, err := fetchShards(t.Context(), f.Client, ledger.BlockRef{Height: head.Height, Hash: ledger.Hash{1}}, 0)
	require.Equal(t, true, errors.Is(err, ledger.ErrNotFound))
}

func TestShardOwnersAreTheKeysAtTheParentBlock(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	signers := rotateCustody(f)
	f.SubmitLargeTransaction(0)
	update := readShardStream(t, f.Client, f.ProduceBlocks(1).Height, signers[0], 1)[0]
	require.Equal(t, []shard.OwnerID{shard.ComputeOwnerID(f.Keys[0].PublicKey())}, update.Manifest.Owners)
	require.Equal(t, nil, update.Shard)
}

func TestOwnerReceivesItsShardsOfBothBranchesOfASplit(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	signers := rotateCustody(f)
	f.ProduceBlocks(1)
	require.NoError(t, f.StartSplit(1))
	f.SubmitLargeTransaction(0)
	height := f.ProduceBlocks(1).Height
	// Consecutive streams follow different branches, and each sends its own branch first.
	first, second := readShardStream(t, f.Client, height, signers[0], 4), readShardStream(t, f.Client, height, signers[1], 4)
	branches := map[uint64]bool{}
	for _, updates := range [][]shard.Update{slices.Concat(first[:2], second[2:]), slices.Concat(first[2:], second[:2])} {
		block := require.Value(ledger.DecodeBlock(assembleBlock(t, updates...)))
		branches[block.Branch] = true
		repaired := require.Value(fetchShards(t.Context(), f.Client, ledger.BlockRef{Height: height, Hash: block.ComputeHash(ledgertest.ChainID)}, 0))
		require.Equal(t, updates[0].Manifest.Root, repaired[0].Manifest.Root)
	}
	require.Equal(t, map[uint64]bool{0: true, 1: true}, branches)
}

func TestOnlyAClientThatAsksReceivesCompressedBlocks(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	f.SubmitLargeTransaction(0)
	f.ProduceBlocks(1)
	expected := servicetest.RecordResponse(f.Handler(), servicetest.NewLocalRequest("GET /v1/blocks/1", "")).Body.Bytes()
	require.Value(ledger.DecodeBlock(expected))
	for query, expectedKind := range map[string]ledgerapi.FrameKind{"": ledgerapi.FrameBlock, "&format=compressed": ledgerapi.FrameCompressedBlock} {
		stream := require.Value(httpclient.OpenURL(t.Context(), http.DefaultClient, f.URL+"/v1/blocks?from=1"+query))
		frame := require.Value(ledgerapi.DecodeFrame(stream))
		require.NoError(t, stream.Close())
		require.Equal(t, expectedKind, frame.Kind)
		require.Equal(t, true, bytes.Equal(expected, require.Value(frame.DecodeBlock()).Encoded))
	}
}

func TestTimingsNameTheStagesOfALargeBlock(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	f.SubmitLargeTransaction(0)
	batch := ledger.Transaction{Sender: f.Keys[0].Address(), Anchor: f.ProduceBlocks(1), Operations: ledgertest.NewData("")}
	f.SubmitTransactions(f.Client, ledger.SignTransaction(ledgertest.ChainID, batch, f.Keys[0]))
	readShardStream(t, f.Client, 1, f.Keys[0], 1)
	expected := []ledgerapi.BlockStage{
		ledgerapi.StageBatchAdmitted, ledgerapi.StageBuilt, ledgerapi.StagePublished, ledgerapi.StageSentToSigners, ledgerapi.StageShardsEncoded,
		ledgerapi.StageStored,
	}
	waittest.WaitUntil(t, "block 1 has the expected stages", func() bool {
		var timings []ledgerapi.BlockTiming
		require.NoError(t, json.NewDecoder(servicetest.RecordResponse(f.Handler(), servicetest.NewLocalRequest("GET /v1/timings", "")).Body).Decode(&timings))
		return slices.Equal(expected, slices.Sorted(maps.Keys(timings[0].StagesMs)))
	})
}

func TestUnlistedClientsLoadOneOldBlockAtATimeAndDelayNoSigner(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	f.SubmitLargeTransaction(0)
	old := f.ProduceBlocks(1)
	head := f.ProduceBlocks(ledger.FinalityDepth + 1)
	var unlistedErr, signerErr, headErr error
	hookEnded := make(chan struct{})
	f.CallBeforeShardEncoding(func() {
		defer close(hookEnded)
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		_, unlistedErr = f.Client.GetBlock(ctx, 0)
		_, signerErr = f.Client.GetBlock(ledgerhttp.WithSigningKeys(t.Context(), f.Keys[:1]), old.Height)
		_, headErr = f.Client.GetBlock(t.Context(), head.Height)
	})
	require.Value(fetchShards(t.Context(), f.Client, old, 0))
	<-hookEnded
	require.Equal(t, true, errors.Is(unlistedErr, context.DeadlineExceeded))
	require.NoError(t, errors.Join(signerErr, headErr))
	require.Value(f.Client.GetBlock(t.Context(), 0))
}
