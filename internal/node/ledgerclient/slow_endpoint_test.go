package ledgerclient

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/ledger/shard"
	"github.com/kaldera-market/kaldera/protocol"
)

// The tests of this file run a Follower with a node's default timing on the virtual clock of synctest.
const (
	blockInterval   = 3 * time.Second
	timedBlockCount = 40
)

// timedChain has one more block after each blockInterval.
type timedChain struct {
	ledgerapi.Client
	startTime time.Time
	blocks    [][]byte
}

func newTimedChain() timedChain {
	chain := timedChain{startTime: time.Now().Add(-blockInterval)}
	transaction := ledger.IncludedTransaction{Transaction: ledger.Transaction{Operations: []ledger.Operation{{Data: make([]byte, ledger.DataBytesMax)}}}}
	var parent ledger.Hash
	for height := range uint64(timedBlockCount + 1) {
		block := ledger.Block{Header: ledger.Header{Height: height, Parent: parent}}
		block.Transactions = slices.Repeat([]ledger.IncludedTransaction{transaction}, (256<<10)/ledger.DataBytesMax)
		chain.blocks = append(chain.blocks, block.Sign(testChainID, producerKey))
		parent = block.ComputeHash(testChainID)
	}
	return chain
}

func (c timedChain) GetInfo(context.Context) (ledger.Info, error) {
	height := min(uint64(time.Since(c.startTime)/blockInterval), timedBlockCount)
	return ledger.Info{Head: ledger.BlockRef{Height: height}, SignedHead: ledger.CutSignedHeader(c.blocks[height])}, nil
}

func (c timedChain) waitForBlock(ctx context.Context, height uint64) bool {
	return wait.Sleep(ctx, time.Until(c.startTime.Add(time.Duration(height)*blockInterval))) && height <= timedBlockCount
}

// followChain runs a Follower without peers until just before the block after the last would be due.
func (c timedChain) followChain(t *testing.T, keys []*ledger.PrivateKey, endpoints ...ledgerapi.Client) (height uint64, client *Client) {
	genesis := ledger.BlockRef{Hash: require.Value(ledger.DecodeHeader(c.blocks[1])).Parent}
	follower := NewFollower(&Client{endpoints: endpoints, hosts: make([]string, len(endpoints))}, FollowerConfig{
		ChainID: testChainID, Keys: keys, ProbeInterval: time.Second, Logger: slog.New(slog.DiscardHandler),
		Verifier: require.Value(replay.NewVerifier(&protocol.Genesis{ChainID: testChainID, ProducerKey: producerKey.PublicKey()})),
		GetView:  func() delivery.View { return delivery.View{Final: genesis, TimeoutMs: 750} },
		HandleBlock: func(_ context.Context, block *replay.VerifiedBlock, _ uint64) error {
			height = block.Source().Height
			return nil
		},
		HandleHead: func(uint64) {}, HandleConnect: func() {}, HandleReport: func(delivery.Report) {},
	})
	follower.SetView(follower.config.GetView())
	ctx, cancel := context.WithDeadline(t.Context(), c.startTime.Add((timedBlockCount+1)*blockInterval-time.Millisecond))
	defer cancel()
	var running sync.WaitGroup
	running.Go(func() { follower.Run(ctx) })
	running.Go(func() { follower.MonitorEndpoints(ctx) })
	running.Wait()
	return height, follower.client
}

// streamTiming describes the whole-block streams of an endpoint.
type streamTiming struct {
	// startDelay precedes the response, and each frame takes frameDuration.
	startDelay, frameDuration time.Duration
	// slowPeriodBlocks, unless 0, limits frameDuration to the heights that are its multiples.
	slowPeriodBlocks uint64
	// lifetime, unless 0, is the time after which the endpoint closes a stream.
	lifetime time.Duration
	// recoveryDelay, unless 0, is the age of the chain from which new streams have no delay.
	recoveryDelay time.Duration
}

func (c timedChain) newStreamEndpoint(t *testing.T, timing streamTiming) ledgerapi.Client {
	client := require.Value(ledgerhttp.NewClient("http://localhost"))
	client.Transport().(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
		local, remote := net.Pipe()
		go c.serveStream(t.Context(), remote, timing)
		return local, nil
	}
	c.Client = client
	return c
}

func (c timedChain) serveStream(ctx context.Context, connection net.Conn, timing streamTiming) {
	const chunkCount = 50
	defer connection.Close()
	if timing.recoveryDelay != 0 && time.Since(c.startTime) >= timing.recoveryDelay {
		timing = streamTiming{}
	}
	if timing.lifetime != 0 {
		defer time.AfterFunc(timing.lifetime, func() { _ = connection.Close() }).Stop()
	}
	request, err := http.ReadRequest(bufio.NewReader(connection))
	if err != nil || !wait.Sleep(ctx, timing.startDelay) {
		return
	}
	_, _ = io.WriteString(connection, "HTTP/1.0 200 OK\r\n\r\n") // The next write reports a closed connection.
	for height := require.Value(strconv.ParseUint(request.URL.Query().Get("from"), 10, 64)); c.waitForBlock(ctx, height); height++ {
		chunkDelay := timing.frameDuration / chunkCount
		if height%max(timing.slowPeriodBlocks, 1) != 0 {
			chunkDelay = 0
		}
		var frame bytes.Buffer
		_ = ledgerapi.WriteFrame(&frame, ledger.BlockUpdate{Encoded: c.blocks[height]})
		for chunk := range slices.Chunk(frame.Bytes(), frame.Len()/chunkCount+1) {
			if _, err := connection.Write(chunk); err != nil || !wait.Sleep(ctx, chunkDelay) {
				return
			}
		}
	}
}

func TestFollowerKeepsUpIfAnyStreamIsFastEnough(t *testing.T) {
	for name, test := range map[string]struct {
		first, second  streamTiming
		switchCountMax uint64
	}{
		"slow frames that keep up":          {first: streamTiming{frameDuration: 2900 * time.Millisecond}},
		"frames slower than the ledger":     {first: streamTiming{frameDuration: 12 * time.Second}, switchCountMax: 3},
		"stream that closes before a stall": {streamTiming{startDelay: time.Hour, lifetime: 1500 * time.Millisecond}, streamTiming{startDelay: 1400 * time.Millisecond}, 3},
		"stream that closes before a check": {streamTiming{startDelay: time.Hour, lifetime: 1499 * time.Millisecond}, streamTiming{startDelay: 1400 * time.Millisecond}, 3},
		"congestion on both streams":        {streamTiming{startDelay: 3 * time.Second, lifetime: time.Minute}, streamTiming{startDelay: 3 * time.Second}, 8},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := newTimedChain()
				height, client := chain.followChain(t, nil, chain.newStreamEndpoint(t, test.first), chain.newStreamEndpoint(t, test.second))
				if switchCount := client.StreamFailures.Load(); height != timedBlockCount || switchCount > test.switchCountMax {
					t.Errorf("the height is %d after %d switches, expected %d after at most %d", height, switchCount, timedBlockCount, test.switchCountMax)
				}
			})
		})
	}
}

func TestFollowerLeavesAStreamThatDelaysOneBlockAndThenCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newTimedChain()
		delaying := chain.newStreamEndpoint(t, streamTiming{frameDuration: 15 * time.Second, slowPeriodBlocks: 32})
		height, client := chain.followChain(t, nil, delaying, chain.newStreamEndpoint(t, streamTiming{}))
		require.Equal(t, timedBlockCount, height)
		require.Equal(t, 1, client.activeIndex.Load())
	})
}

func TestFollowerReturnsToThePreferredEndpointSoonAfterBriefCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newTimedChain()
		congested := chain.newStreamEndpoint(t, streamTiming{startDelay: time.Hour, recoveryDelay: time.Minute})
		height, client := chain.followChain(t, nil, congested, chain.newStreamEndpoint(t, streamTiming{}))
		require.Equal(t, timedBlockCount, height)
		require.Equal(t, 0, client.activeIndex.Load())
		require.Equal(t, 2, client.StreamFailures.Load())
	})
}

func TestProbeDuringASwitchDoesNotReturnToTheFailedEndpoint(t *testing.T) {
	for range 2000 {
		follower := NewFollower(&Client{endpoints: make([]ledgerapi.Client, 2)}, FollowerConfig{})
		var switching sync.WaitGroup
		switching.Go(func() { follower.abandonEndpoint(0) })
		for follower.client.StreamFailures.Load() == 0 {
			follower.considerFailback(0, 0)
			runtime.Gosched()
		}
		switching.Wait()
		require.Equal(t, 1, follower.client.activeIndex.Load())
	}
}

// shardEndpoint streams only manifests, and takes shardDelay for each requested shard.
type shardEndpoint struct {
	timedChain
	sets       []*shard.Set
	shardDelay time.Duration
}

func (e shardEndpoint) FollowShards(ctx context.Context, height uint64, _ []*ledger.PrivateKey, handle func(shard.Update) error) (err error) {
	for ; err == nil && e.waitForBlock(ctx, height); height++ {
		err = handle(shard.Update{Manifest: e.sets[height].Manifest})
	}
	return err
}

func (e shardEndpoint) FetchShards(ctx context.Context, request shard.Request, _ []*ledger.PrivateKey, handle func(shard.Update) error) error {
	for _, index := range request.Indexes {
		if !wait.Sleep(ctx, e.shardDelay) {
			return ctx.Err()
		}
		if err := handle(e.sets[request.Block.Height].GetUpdate(index)); err != nil {
			return err
		}
	}
	return nil
}

func TestFollowerLeavesAnEndpointThatServesShardsSlowly(t *testing.T) {
	owners := &ledger.Authority{Threshold: 1}
	for index := range byte(100) {
		owners.Keys = append(owners.Keys, ledger.WeightedKey{Key: ledger.PublicKey{index}, Weight: 1})
	}
	var sets []*shard.Set
	for _, encoded := range newTimedChain().blocks {
		sets = append(sets, require.Value(shard.EncodeBlock(testChainID, producerKey, encoded, owners)))
	}
	for shardDelay, expectsSwitch := range map[time.Duration]bool{10 * time.Millisecond: false, 90 * time.Millisecond: true, 4 * time.Second: true, time.Hour: true} {
		t.Run(shardDelay.String(), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				chain := newTimedChain()
				height, client := chain.followChain(t, []*ledger.PrivateKey{senderKey}, shardEndpoint{chain, sets, shardDelay}, shardEndpoint{chain, sets, time.Millisecond})
				require.Equal(t, timedBlockCount, height)
				require.Equal(t, expectsSwitch, client.StreamFailures.Load() > 0)
			})
		})
	}
}

func TestSignerLeavesAStreamThatTricklesOneBlockAsSoonAsASilentOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain := newTimedChain()
		delaying := chain.newStreamEndpoint(t, streamTiming{frameDuration: 5500 * time.Millisecond, slowPeriodBlocks: timedBlockCount - 1})
		height, client := chain.followChain(t, []*ledger.PrivateKey{senderKey}, delaying, chain.newStreamEndpoint(t, streamTiming{}))
		require.Equal(t, timedBlockCount, height)
		require.Equal(t, 1, client.activeIndex.Load())
	})
}

// PUSH-701. A gateway that moves to an equally busy mirror overloads it.
func TestGatewayKeepsItsEndpointIfAllEndpointsDelayTheSameBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chain, timing := newTimedChain(), streamTiming{frameDuration: 5 * time.Second, slowPeriodBlocks: 3}
		_, client := chain.followChain(t, nil, chain.newStreamEndpoint(t, timing), chain.newStreamEndpoint(t, timing))
		require.Equal(t, 0, client.StreamFailures.Load())
	})
}
