package service_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// signerStreams is a ledger of the fast profile, and a stream for each of its signers and then for a stranger.
type signerStreams struct {
	*ledgertest.Server
	t        *testing.T
	sender   *ledger.PrivateKey
	sequence uint64
	updates  []chan shard.Update
	custody  ledger.Address
	// The first stream also proves nextKey, as a node does that is replacing its key.
	keys    []*ledger.PrivateKey
	nextKey *ledger.PrivateKey
}

const regionalSignerCount = 10

func openSignerStreams(t *testing.T) *signerStreams {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports a connection's round trip")
	}
	genesis, accountKeys := ledgertest.NewGenesis(3)
	var keys []*ledger.PrivateKey
	for index := range regionalSignerCount + 1 {
		keys = append(keys, ledgertest.NewKey(10+index))
	}
	genesis.Profile, genesis.Accounts[0].Authority = ledger.ProfileFast, ledgertest.NewAuthority(1, keys[:regionalSignerCount]...)
	directory := t.TempDir()
	require.NoError(t, service.Init(directory, genesis, service.InitOptions{ProducerKey: ledgertest.NewProducerKey()}))
	s := &signerStreams{Server: ledgertest.Open(t, directory, service.Config{}), t: t, sender: accountKeys[2]}
	s.custody, s.keys, s.nextKey = accountKeys[0].Address(), keys, ledgertest.NewKey(99)
	// Unlike the server of ledgertest, httpserve.Serve knows the round trip of a connection.
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	tasks.Go(func() { _ = httpserve.Serve(t.Context(), listener, s.Handler()) }) // A failure ends the streams.
	client := require.Value(ledgerhttp.NewClient("http://" + listener.Addr().String()))
	for index, key := range keys {
		updates, streamKeys := make(chan shard.Update, 100), []*ledger.PrivateKey{key}
		if index == 0 {
			streamKeys = []*ledger.PrivateKey{s.nextKey, key}
		}
		s.updates = append(s.updates, updates)
		tasks.Go(func() {
			defer close(updates)
			_ = client.FollowShards(t.Context(), 1, streamKeys, func(update shard.Update) error { // readUpdates notices an early end.
				updates <- update
				return context.Cause(t.Context())
			})
		})
	}
	s.produceBlock(0)
	s.requireWholeBlocks()
	return s
}

// produceBlock returns the height of a new block with about sizeBytes of incompressible data.
func (s *signerStreams) produceBlock(sizeBytes int) uint64 {
	const operationCount = 16
	for range sizeBytes / (operationCount * ledger.DataBytesMax) {
		random, operations := rand.NewChaCha8([32]byte{byte(s.sequence)}), make([]ledger.Operation, operationCount)
		for index := range operations {
			operations[index].Data = make([]byte, ledger.DataBytesMax)
			require.Value(random.Read(operations[index].Data))
		}
		results := require.Value(s.Client.SubmitTransactions(s.t.Context(), ledgertest.SignOperations(s.sender, 0, s.sequence, operations)))
		require.Equal(s.t, ledger.SubmitAccepted, results[0].Code)
		s.sequence++
	}
	return require.Value(s.Step()).Height
}

// readUpdates returns the next update of each signer.
func (s *signerStreams) readUpdates() (updates []shard.Update) {
	for _, stream := range s.updates[:regionalSignerCount] {
		update, isOpen := <-stream
		require.Equal(s.t, true, isOpen)
		updates = append(updates, update)
	}
	return updates
}

func (s *signerStreams) requireWholeBlocks() {
	s.t.Helper()
	for _, update := range append(s.readUpdates(), <-s.updates[regionalSignerCount]) {
		require.Equal(s.t, true, len(update.Block) > 0)
	}
}

// requireRegionalShards reads shardsPerOwner updates of each signer.
func (s *signerStreams) requireRegionalShards(height uint64, shardsPerOwner int) {
	s.t.Helper()
	var shards []shard.Update
	for range shardsPerOwner {
		shards = append(shards, s.readUpdates()...)
	}
	require.Equal(s.t, true, shards[0].Manifest != nil && shards[0].Manifest.IsRegional)
	require.Equal(s.t, len(shards), shards[0].Manifest.ShardCount)
	require.Equal(s.t, true, bytes.Equal(require.Value(s.Client.GetBlock(s.t.Context(), height)), assembleBlock(s.t, shards...)))
}

func TestNearSignersGetRegionalShardsOfAllButSmallBlocks(t *testing.T) {
	s := openSignerStreams(t)
	s.produceBlock(128 << 10)
	s.requireWholeBlocks()
	s.requireRegionalShards(s.produceBlock(256<<10), 1)
	require.Equal(t, true, len((<-s.updates[regionalSignerCount]).Block) > 0)
	s.requireRegionalShards(s.produceBlock(1<<20), 4)
	for _, update := range s.readUpdates() { // Signers elsewhere may need these.
		require.Equal(t, false, update.Manifest.IsRegional)
	}
}

func TestReplacementOfARegionalBlockIsNoDifferenceFromIt(t *testing.T) {
	s := openSignerStreams(t)
	height := s.produceBlock(256 << 10)
	s.requireRegionalShards(height, 1)
	require.Value(s.Fork(1, ledgerapi.ForkReorder))
	s.requireRegionalShards(height, 1)
}

func TestBranchesOfASplitArriveWhole(t *testing.T) {
	s := openSignerStreams(t)
	require.NoError(t, s.StartSplit(1))
	s.produceBlock(256 << 10)
	s.requireWholeBlocks()
}

func TestRegionalOwnersFollowARotationOnOpenStreams(t *testing.T) {
	s := openSignerStreams(t)
	const leaverIndex = 1
	currentKeys := append([]*ledger.PrivateKey{s.nextKey}, s.keys[leaverIndex+1:regionalSignerCount]...)
	rotation := ledger.Transaction{Sender: s.custody, Operations: []ledger.Operation{{Authority: ledgertest.NewAuthority(1, currentKeys...)}}}
	results := require.Value(s.Client.SubmitTransactions(t.Context(), ledger.SignTransaction(ledgertest.ChainID, rotation, s.keys[0])))
	require.Equal(t, ledger.SubmitAccepted, results[0].Code)
	for range 3 { // The old keys count for one more block, and a stream may be ahead of the stored chain.
		s.produceBlock(0)
		s.requireWholeBlocks()
	}
	s.produceBlock(256 << 10)
	updates := s.readUpdates()
	require.Equal(t, true, len(updates[leaverIndex].Block) > 0)
	for index, update := range slices.Delete(updates, leaverIndex, leaverIndex+1) {
		require.Equal(t, len(currentKeys), len(update.Manifest.Owners))
		require.Equal(t, []int{update.Shard.Index}, update.Manifest.ListOwnedIndexes(currentKeys[index].PublicKey()))
	}
}
