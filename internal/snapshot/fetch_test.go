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

	"github.com/kaldera-market/kaldera/internal/replay"
	"github.com/kaldera-market/kaldera/internal/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/replica"
	"github.com/kaldera-market/kaldera/internal/signers"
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
	request := FetchRequest{
		RestoreLock:  new(sync.Mutex),
		GetHeightMin: func() uint64 { return heightMin },
		VerifyAttestations: func(checkpoint protocol.Checkpoint, attestations []protocol.Attestation) error {
			return replica.VerifyMajority(testGenesis.ChainID, checkpoint, &signers.NewGenesisSet(testGenesis).Authority, attestations)
		},
		OpenStream: func(ctx context.Context, endpoint string) (net.Conn, error) {
			index, err := strconv.Atoi(endpoint)
			client, server := net.Pipe()
			context.AfterFunc(ctx, func() { _ = client.Close() })
			go func() {
				defer server.Close()
				peers[index].ServeStream(ledger.PublicKey{}, server)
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
