package ledgerclient

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
	"github.com/kaldera-market/kaldera/protocol"
)

const scriptedTimeout = 750 * time.Millisecond

// scriptedBlock has four shards. Two rebuild it, and senderKey owns the last.
type scriptedBlock struct {
	*shard.Set
	hash    ledger.Hash
	encoded []byte
}

// scriptedChain is encoded outside synctest, because the compressor creates a channel at its first use.
var scriptedChain = buildScriptedChain()

func buildScriptedChain() (blocks []scriptedBlock) {
	owners := &ledger.Authority{Threshold: 1}
	for _, key := range []ledger.PublicKey{{0, 0}, {0, 1}, {0, 2}, senderKey.PublicKey()} {
		owners.Keys = append(owners.Keys, ledger.WeightedKey{Key: key, Weight: 1})
	}
	var hash ledger.Hash
	bubbleStartTime := time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)
	for height := range uint64(6) {
		block := ledger.Block{Header: ledger.Header{Height: height, Parent: hash, TimestampMs: uint64(bubbleStartTime.UnixMilli())}}
		encoded := block.Sign(testChainID, producerKey)
		hash = block.ComputeHash(testChainID)
		blocks = append(blocks, scriptedBlock{require.Value(shard.EncodeBlock(testChainID, producerKey, encoded, owners)), hash, encoded})
	}
	return blocks
}

// scriptedEndpoint reports headHeight, and streams what the test sends to updates.
type scriptedEndpoint struct {
	ledgerapi.Client
	updates chan shard.Update
	// failures ends a stream with each error that it receives.
	failures chan error
	// fetchShards answers each request for shards.
	fetchShards             func(context.Context, shard.Request, func(shard.Update) error) error
	headHeight, streamCount atomic.Uint64
	isDown                  atomic.Bool
	// isStopped leaves pings and submissions unanswered.
	isStopped atomic.Bool
	// probeDuration is the time that GetInfo takes.
	probeDuration time.Duration
	isLeader      bool
}

func (e *scriptedEndpoint) GetInfo(context.Context) (info ledger.Info, err error) {
	time.Sleep(e.probeDuration)
	info.IsLeader = e.isLeader
	if info.Head.Height = e.headHeight.Load(); e.isDown.Load() {
		err = io.EOF
	}
	info.SignedHead = ledger.CutSignedHeader(scriptedChain[info.Head.Height].encoded)
	return info, err
}

func (e *scriptedEndpoint) Ping(ctx context.Context) error {
	if e.isStopped.Load() {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (e *scriptedEndpoint) SubmitTransactions(ctx context.Context, _ ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	return nil, e.Ping(ctx)
}

func (e *scriptedEndpoint) GetBlock(_ context.Context, height uint64) ([]byte, error) {
	return scriptedChain[height].encoded, nil
}

func (e *scriptedEndpoint) FollowShards(ctx context.Context, _ uint64, _ []*ledger.PrivateKey, handle func(shard.Update) error) (err error) {
	e.streamCount.Add(1)
	for err == nil && !e.isDown.Load() {
		select {
		case update := <-e.updates:
			err = handle(update)
		case err = <-e.failures:
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (e *scriptedEndpoint) FetchShards(ctx context.Context, request shard.Request, _ []*ledger.PrivateKey, handle func(shard.Update) error) error {
	return e.fetchShards(ctx, request, handle)
}

func (e *scriptedEndpoint) streamBlocks(heights ...uint64) {
	for _, height := range heights {
		e.updates <- shard.Update{Block: scriptedChain[height].encoded}
		synctest.Wait()
	}
}

// scriptedFollower is a Follower on the virtual clock of synctest, and its consumer.
type scriptedFollower struct {
	*Follower
	key       *ledger.PrivateKey
	endpoints []*scriptedEndpoint
	messages  chan delivery.Message
	// The consumer starts after snapshotHeight. It takes blockDuration for each block, and refuses refusedHeight once.
	snapshotHeight, refusedHeight, consumedHeight, reportedHeight, connectCount atomic.Uint64
	blockDuration, routeCount                                                   atomic.Int64
}

func startScriptedFollower(t *testing.T, key *ledger.PrivateKey, endpointCount int) *scriptedFollower {
	s := newScriptedFollower(key, endpointCount)
	s.startTasks(t)
	return s
}

func newScriptedFollower(key *ledger.PrivateKey, endpointCount int) *scriptedFollower {
	s := &scriptedFollower{key: key, messages: make(chan delivery.Message, 1000)}
	client := &Client{hosts: make([]string, endpointCount)}
	for range endpointCount {
		endpoint := &scriptedEndpoint{updates: make(chan shard.Update), failures: make(chan error)}
		s.endpoints, client.endpoints = append(s.endpoints, endpoint), append(client.endpoints, endpoint)
	}
	s.Follower = NewFollower(client, FollowerConfig{
		ChainID: testChainID, Keys: []*ledger.PrivateKey{key}, ProbeInterval: time.Second, Logger: slog.New(slog.DiscardHandler),
		Verifier: require.Value(replay.NewVerifier(&protocol.Genesis{ChainID: testChainID, ProducerKey: producerKey.PublicKey()})),
		GetView: func() delivery.View {
			height := s.snapshotHeight.Load()
			return delivery.View{Final: ledger.BlockRef{Height: height, Hash: scriptedChain[height].hash}, TimeoutMs: uint64(scriptedTimeout.Milliseconds())}
		},
		HandleBlock: s.consumeBlock, HandleHead: s.reportedHeight.Store, HandleConnect: func() { s.connectCount.Add(1) },
		HandleReport: func(report delivery.Report) { s.routeCount.Store(int64(len(report.Routes))) },
		SendMessage:  func(message delivery.Message) { s.messages <- message },
	})
	s.SetView(s.config.GetView())
	return s
}

func (s *scriptedFollower) startTasks(t *testing.T) {
	var running sync.WaitGroup
	running.Go(func() { s.Run(t.Context()) })
	running.Go(func() { s.MonitorEndpoints(t.Context()) })
	t.Cleanup(running.Wait)
	synctest.Wait()
}

func (s *scriptedFollower) consumeBlock(ctx context.Context, block *replay.VerifiedBlock, _ uint64) error {
	if !wait.Sleep(ctx, time.Duration(s.blockDuration.Load())) || s.refusedHeight.CompareAndSwap(block.Source().Height, 0) {
		return io.EOF
	}
	s.consumedHeight.Store(block.Source().Height)
	return nil
}

// connectPeer elects peer, and passes it the messages of s.
func (s *scriptedFollower) connectPeer(t *testing.T, peer *scriptedFollower) {
	view := s.config.GetView()
	view.Sources = map[ledger.PublicKey][]shard.OwnerID{peer.key.PublicKey(): {}}
	s.SetView(view)
	s.SetPeerConnected(peer.key.PublicKey(), true)
	go func() {
		for wait.Sleep(t.Context(), time.Millisecond) {
			for range len(s.messages) {
				if err := peer.HandlePeerMessage(s.key.PublicKey(), (<-s.messages).Payload); err != nil {
					t.Error(err)
				}
			}
		}
	}()
}

func advanceClock(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}
