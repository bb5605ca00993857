package snapshot

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

// startPeer returns a node of the chain whose deposits have depositAmount.
func startPeer(t *testing.T, blockCount, depositAmount uint64) *testNode {
	node := openNode(t, t.TempDir())
	node.applyBlocks(produceSettledBlocks(blockCount, blockCount, depositAmount), 0)
	return node
}

// getSource serves n over in-memory connections.
func (n *testNode) getSource() Source {
	return NewPeerSource("peer", func(ctx context.Context, _ string) (net.Conn, error) {
		client, server := net.Pipe()
		context.AfterFunc(ctx, func() { _ = client.Close() })
		go func() {
			defer server.Close()
			n.ServeStream(ledger.PublicKey{}, server)
		}()
		return client, nil
	})
}

// replacePart returns a source that serves part with open, and the rest like s.
func (s Source) replacePart(part Part, open func(context.Context, Resource) (io.ReadCloser, error)) Source {
	return Source{open: func(ctx context.Context, resource Resource) (io.ReadCloser, error) {
		if resource.Part == part {
			return open(ctx, resource)
		}
		return s.open(ctx, resource)
	}}
}

// delayedReader waits before each read.
type delayedReader struct {
	io.ReadCloser
	ctx   context.Context
	delay time.Duration
}

func (r delayedReader) Read(buffer []byte) (int, error) {
	if !wait.Sleep(r.ctx, r.delay) {
		return 0, r.ctx.Err()
	}
	return r.ReadCloser.Read(buffer)
}

func newFetchRequest(heightMin uint64, sources ...Source) FetchRequest {
	return FetchRequest{Sources: sources, RestoreLock: new(sync.Mutex), GetHeightMin: func() uint64 { return heightMin }}
}

func (n *testNode) fetchFrom(heightMin uint64, sources ...Source) (*replay.Chain, error) {
	return n.FetchChain(n.t.Context(), newFetchRequest(heightMin, sources...))
}

func TestFetchPrefersTheNewestCertifiedSnapshotAndServesItAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stale, current := startPeer(t, 14, 1), startPeer(t, 33, 1) // The checkpoint of height 30 is not final.
		empty := openNode(t, t.TempDir())
		if _, err := empty.fetchFrom(21, stale.getSource(), current.getSource()); !errors.Is(err, ErrUnavailable) {
			t.Errorf("fetch above the certified height returned %v", err)
		}
		expected, _ := current.chain.GetCheckpoint(20)
		require.Equal(t, expected, require.Value(empty.fetchFrom(1, stale.getSource(), current.getSource())).Head())
		empty.saveQueued()
		restarted := openNode(t, empty.store.directory)
		require.Equal(t, expected, require.Value(openNode(t, t.TempDir()).fetchFrom(1, restarted.getSource())).Head())
	})
}

func TestFetchRefusesAStateOrACertificateOfAnotherCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		newer, other, honest := startPeer(t, 24, 1).getSource(), startPeer(t, 24, 2).getSource(), startPeer(t, 14, 1)
		empty := openNode(t, t.TempDir())
		chain, err := empty.fetchFrom(1,
			newer.replacePart(PartState, other.open), newer.replacePart(PartCertificate, other.open), honest.getSource())
		require.NoError(t, err)
		require.Equal(t, honest.store.ListCheckpoints()[0], chain.Head())
		require.Equal(t, 2, empty.Counters.FetchFailures.Load())
	})
}

func TestLyingSourceWithTheNewestOfferCostsLittleTimeAndMemory(t *testing.T) {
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
				newer, honest := startPeer(t, 24, 1), startPeer(t, 14, 1).getSource()
				offers, filler := newer.ListSnapshots(), bytes.NewReader(make([]byte, 2*ChunkBytes))
				offers.Items[0].StateBytes = test.stateBytes
				faultySource := newer.getSource().replacePart(partList, func(context.Context, Resource) (io.ReadCloser, error) {
					return io.NopCloser(bytes.NewReader(require.Value(json.Marshal(offers)))), nil
				}).replacePart(PartState, func(ctx context.Context, _ Resource) (io.ReadCloser, error) {
					wait.Sleep(ctx, test.requestDelay)
					return delayedReader{io.NopCloser(filler), ctx, test.chunkDelay}, ctx.Err()
				})
				distant := honest.replacePart(partList, func(ctx context.Context, resource Resource) (io.ReadCloser, error) {
					time.Sleep(time.Second)
					return honest.open(ctx, resource)
				})
				start := time.Now()
				_, err := openNode(t, t.TempDir()).fetchFrom(1, faultySource, distant)
				if elapsed := time.Since(start); err != nil || elapsed > 6*time.Second || filler.Len() < ChunkBytes {
					t.Errorf("fetch returned %v after %s, and the faulty source has %d unsent bytes", err, elapsed, filler.Len())
				}
			})
		})
	}
}

func TestFetchAcceptsALowerRateWhenNoSourceIsFaster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 200 << 10
		server, empty := startPeer(t, 14, 1), openNode(t, t.TempDir())
		transferTime := time.Duration(server.ListSnapshots().Items[0].StateBytes) * time.Second / bytesPerSecond
		slow := server.getSource().replacePart(PartState, func(ctx context.Context, resource Resource) (io.ReadCloser, error) {
			time.Sleep(downloadSetupTime - time.Nanosecond)
			input, err := server.getSource().open(ctx, resource)
			return delayedReader{input, ctx, transferTime}, err
		})
		if _, err := empty.fetchFrom(1, slow); err != nil || empty.Counters.FetchFailures.Load() != 2 {
			t.Errorf("fetch returned %v after %d failures, expected 2", err, empty.Counters.FetchFailures.Load())
		}
	})
}

func TestNeitherOnePeerNorThePublicCanTakeEveryDownloadSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server, state := startPeer(t, 14, 1), Resource{PartState, 10}
		for index := range concurrentDownloadsMax {
			client, stream := net.Pipe()
			defer client.Close()
			go server.ServeStream(ledger.PublicKey{1}, stream)
			require.Value(client.Write(peer.AppendFrame(nil, state.encodeRequest())))
			go func() {
				_ = server.ServePublic(string(rune(index)), state, func(io.Reader, uint64) error {
					<-t.Context().Done()
					return nil
				})
			}()
		}
		synctest.Wait()
		if err := server.ServePublic("another client", state, nil); !errors.Is(err, ErrBusy) {
			t.Errorf("a fifth public download returned %v", err)
		}
		require.Value(openNode(t, t.TempDir()).fetchFrom(1, server.getSource()))
	})
}

func TestHonestOfferIsTriedAfterAMajorityOfSmallFalseOnes(t *testing.T) {
	const excessBytesMax = 16 // The honest state counts as oversized.
	synctest.Test(t, func(t *testing.T) {
		honest := startPeer(t, 14, 1)
		offers := honest.ListSnapshots()
		offers.Items[0].StateBytes = 1
		// A separate peer, because an abandoned download briefly keeps its source busy.
		faultySource := startPeer(t, 14, 1).getSource().replacePart(partList, func(context.Context, Resource) (io.ReadCloser, error) {
			return io.NopCloser(bytes.NewReader(require.Value(json.Marshal(offers)))), nil
		})
		empty := openNode(t, t.TempDir())
		chain, err := empty.fetchChain(t.Context(), newFetchRequest(1, faultySource, faultySource, honest.getSource()), excessBytesMax)
		require.NoError(t, err)
		require.Equal(t, honest.store.ListCheckpoints()[0], chain.Head())
		require.Equal(t, 2, empty.Counters.FetchFailures.Load())
	})
}

func TestCandidatesCannotTakeTheDownloadSlotsOfSigners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := startPeer(t, 14, 1)
		server.isElected = func(key ledger.PublicKey) bool { return key[31] != 0xCA }
		for index := range byte(concurrentDownloadsMax) {
			client, stream := net.Pipe()
			defer client.Close()
			go server.ServeStream(ledger.PublicKey{0: index, 31: 0xCA}, stream)
			require.Value(client.Write(peer.AppendFrame(nil, Resource{PartState, 10}.encodeRequest())))
		}
		synctest.Wait()
		require.Value(openNode(t, t.TempDir()).fetchFrom(1, server.getSource()))
	})
}

func TestOversizedOfferIsNotFetchedBesideAnOlderPlausibleOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		liar := Source{open: func(_ context.Context, resource Resource) (io.ReadCloser, error) {
			if resource.Part != partList {
				t.Error("the oversized offer was requested")
				return nil, io.EOF
			}
			offer := api.Snapshot{StateBytes: 500 << 20}
			offer.Height = 100
			return io.NopCloser(bytes.NewReader(require.Value(json.Marshal(api.Snapshots{Items: []api.Snapshot{offer}})))), nil
		}}
		_, err := openNode(t, t.TempDir()).fetchFrom(50, startPeer(t, 14, 1).getSource(), liar)
		require.Equal(t, true, errors.Is(err, ErrUnavailable))
	})
}
