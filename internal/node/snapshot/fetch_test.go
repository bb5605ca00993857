package snapshot

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/replica"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// startPeers returns one node for each key index. All have applied blocks and received each other's announcements.
func startPeers(t *testing.T, blocks [][]byte, keyIndexes ...int) (peers []*testNode) {
	t.Helper()
	for range keyIndexes {
		peers = append(peers, openNode(t, t.TempDir()))
		peers[len(peers)-1].applyBlocks(blocks, 0)
	}
	for index, sender := range peers {
		key := replaytest.SigningKey(keyIndexes[index])
		for _, receiver := range peers {
			if err := receiver.HandleAnnouncement(key.PublicKey(), sender.SignAnnouncement(key)); err != nil {
				t.Fatal(err)
			}
		}
	}
	return peers
}

// fetchFrom runs FetchChain over in-memory connections. Tests call it under synctest's virtual clock.
func (n *testNode) fetchFrom(heightMin uint64, peers ...*testNode) (*replay.Chain, error) {
	var servers []streamServer
	for _, peer := range peers {
		servers = append(servers, peer.ServeStream)
	}
	return n.fetchFromServers(heightMin, servers...)
}

type streamServer func(requester ledger.PublicKey, stream net.Conn)

func (n *testNode) fetchFromServers(heightMin uint64, peers ...streamServer) (*replay.Chain, error) {
	request := FetchRequest{
		RestoreLock:  new(sync.Mutex),
		GetHeightMin: func() uint64 { return heightMin },
		VerifyAttestations: func(checkpoint protocol.Checkpoint, attestations []protocol.Attestation) error {
			return replica.VerifyMajority(testGenesis.ChainID, checkpoint, &registry.NewGenesisSet(testGenesis).Authority, attestations)
		},
		OpenStream: func(ctx context.Context, endpoint string) (net.Conn, error) {
			index, err := strconv.Atoi(endpoint)
			client, server := net.Pipe()
			context.AfterFunc(ctx, func() { _ = client.Close() })
			go func() {
				defer server.Close()
				peers[index](ledger.PublicKey{}, server)
			}()
			return client, err
		},
	}
	for index := range peers {
		request.Endpoints = append(request.Endpoints, strconv.Itoa(index))
	}
	return n.FetchChain(n.t.Context(), request)
}

func TestFetchPrefersTheNewestAttestedSnapshotAndSavesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		blocks := produceBlocks(replaytest.NewProducer(testGenesis), 32, 1)
		stale, current := startPeers(t, blocks[:12], 0, 1, 2)[0], startPeers(t, blocks[:22], 0, 1, 2)[0]
		current.applyBlocks(blocks[22:], 0) // Nobody has attested height 30.
		empty := openNode(t, t.TempDir())
		if _, err := empty.fetchFrom(21, stale, current); !errors.Is(err, ErrUnavailable) {
			t.Errorf("fetch above the attested height returned %v", err)
		}
		chain, err := empty.fetchFrom(1, stale, current)
		if expected, _ := current.chain.GetCheckpoint(20); err != nil || chain.Head() != expected {
			t.Fatalf("fetch returned %v, expected the checkpoint %+v", err, expected)
		}
		empty.saveSnapshot(<-empty.unsaved)
		openNode(t, empty.store.directory).expectHeights(20)
	})
}

func TestFetchRefusesAStateThatOnlyAMinorityAttests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		minority := startPeers(t, produceBlocks(replaytest.NewProducer(testGenesis), 22, 3), 3, 4)
		forged := minority[0].attestations.listAttestations()[0]
		forged.Key = replaytest.SigningKey(0).PublicKey()
		message := encodeAttestations([]protocol.Attestation{forged})
		if err := minority[0].HandleAnnouncement(replaytest.SigningKey(4).PublicKey(), message); err == nil {
			t.Error("an announcement in another key's name was accepted")
		}
		minority[0].attestations.addAttestations([]protocol.Attestation{forged})
		if _, err := openNode(t, t.TempDir()).fetchFrom(1, minority...); !errors.Is(err, ErrUnavailable) {
			t.Errorf("fetch returned %v, expected %v", err, ErrUnavailable)
		}
	})
}

func TestFetchTriesAnotherPeerAfterCorruptContentAndAfterAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := startPeers(t, produceBlocks(replaytest.NewProducer(testGenesis), 12, 1), 0, 1, 2)
		var downloadCount atomic.Int32
		for _, peer := range peers {
			peer.options.FilterChunk = func(chunk []byte) {
				switch downloadCount.Add(1) {
				case 1:
					chunk[len(chunk)/2] ^= 1
				case 2:
					<-t.Context().Done()
				}
			}
		}
		empty := openNode(t, t.TempDir())
		chain, err := empty.fetchFrom(1, peers...)
		if expected, _ := peers[0].chain.GetCheckpoint(10); err != nil || chain.Head() != expected {
			t.Fatalf("fetch returned %v, expected the checkpoint %+v", err, expected)
		}
		if actual := empty.Counters.FetchFailures.Load(); actual != 2 {
			t.Errorf("%d downloads were rejected, expected 2", actual)
		}
	})
}

func TestOneRestartedPeerServesAllAttestations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		survivor := startPeers(t, produceBlocks(replaytest.NewProducer(testGenesis), 12, 1), 0, 1, 2)[0]
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		survivor.Run(ctx)
		if _, err := openNode(t, t.TempDir()).fetchFrom(1, openNode(t, survivor.store.directory)); err != nil {
			t.Error(err)
		}
	})
}

// forgeOffer returns a server that offers n's newest snapshot with stateBytes as its size, and passes the
// streams of downloads to serveDownload without reading them.
func (n *testNode) forgeOffer(stateBytes uint64, serveDownload func(net.Conn)) streamServer {
	checkpoint := n.store.ListCheckpoints()[0]
	offers := encodeOffers([]offer{{checkpoint, stateBytes, n.attestations.findAttestations(checkpoint)}})
	var hasOffered atomic.Bool
	return func(_ ledger.PublicKey, stream net.Conn) {
		if hasOffered.Swap(true) {
			serveDownload(stream)
		} else if _, err := peer.ReadFrame(stream, requestBytesMax); err == nil {
			_, _ = stream.Write(peer.AppendFrame(nil, offers))
		}
	}
}

func TestLyingPeerWithTheNewestOfferCostsLittleTimeAndMemory(t *testing.T) {
	for name, test := range map[string]struct {
		stateBytes               uint64
		requestDelay, chunkDelay time.Duration
	}{
		"never reads the request": {stateBytes: 1_000, requestDelay: time.Hour},
		"sends slowly":            {stateBytes: 56 << 20, chunkDelay: 4 * time.Second},
		"inflates the size":       {stateBytes: stateBytesMax},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				blocks := produceBlocks(replaytest.NewProducer(testGenesis), 22, 1)
				var sentChunkCount atomic.Int32
				liar := startPeers(t, blocks, 0, 1, 2)[0].forgeOffer(test.stateBytes, func(stream net.Conn) {
					wait.Sleep(t.Context(), test.requestDelay)
					_, err := peer.ReadFrame(stream, requestBytesMax)
					for chunk := make([]byte, chunkBytes); err == nil && wait.Sleep(t.Context(), test.chunkDelay); {
						_, err = stream.Write(chunk)
						sentChunkCount.Add(1)
					}
				})
				honest, start := startPeers(t, blocks[:12], 0, 1, 2)[0], time.Now()
				distant := func(requester ledger.PublicKey, stream net.Conn) {
					time.Sleep(time.Second)
					honest.ServeStream(requester, stream)
				}
				_, err := openNode(t, t.TempDir()).fetchFromServers(1, liar, distant)
				if elapsed := time.Since(start); err != nil || elapsed > 6*time.Second || sentChunkCount.Load() > 1 {
					t.Errorf("fetch returned %v after %s and %d chunks from the liar", err, elapsed, sentChunkCount.Load())
				}
			})
		})
	}
}

func TestFetchAcceptsALowerRateWhenNoPeerIsFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := startPeers(t, produceBlocks(replaytest.NewProducer(testGenesis), 12, 1), 0, 1, 2)[0]
		const bytesPerSecond = 200 << 10
		transferTime := time.Duration(slow.store.listHeaders()[0].StateBytes) * time.Second / bytesPerSecond
		server := slow.forgeOffer(slow.store.listHeaders()[0].StateBytes, func(stream net.Conn) {
			time.Sleep(downloadSetupTime - time.Nanosecond)
			slow.ServeStream(ledger.PublicKey{}, stream)
		})
		slow.options.FilterChunk = func([]byte) { time.Sleep(transferTime) }
		empty := openNode(t, t.TempDir())
		if _, err := empty.fetchFromServers(1, server); err != nil || empty.Counters.FetchFailures.Load() != 2 {
			t.Errorf("fetch returned %v after %d failures, expected 2", err, empty.Counters.FetchFailures.Load())
		}
	})
}

func TestOneRequesterCannotTakeEveryDownloadSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPeers(t, produceBlocks(replaytest.NewProducer(testGenesis), 12, 1), 0, 1, 2)[0]
		for range concurrentDownloadsMax {
			client, stream := net.Pipe()
			defer client.Close()
			go server.ServeStream(ledger.PublicKey{1}, stream)
			if _, err := client.Write(peer.AppendFrame(nil, encodeRequest(10))); err != nil {
				t.Fatal(err)
			}
		}
		synctest.Wait()
		if _, err := openNode(t, t.TempDir()).fetchFrom(1, server); err != nil {
			t.Error(err)
		}
	})
}
