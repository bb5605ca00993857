package ledgerclient

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// pushedChain serves the headers and the blocks of two chains, which are the same in an honest sender.
type pushedChain struct {
	ledgerapi.Client
	headerSource, blockSource [][]byte
}

// signChain returns blocks that all have the same block 0, and otherwise blockTime.
func signChain(key *ledger.PrivateKey, headHeight uint64, blockTime time.Time) (blocks [][]byte) {
	var block ledger.Block
	for height := range headHeight + 1 {
		blocks = append(blocks, block.Sign(testChainID, key))
		block = ledger.Block{Header: ledger.Header{Height: height + 1, Parent: block.ComputeHash(testChainID), TimestampMs: uint64(blockTime.UnixMilli())}}
	}
	return blocks
}

func (c pushedChain) ListHeaders(_ context.Context, firstHeight uint64, count int) (headers [][]byte, _ error) {
	for _, block := range c.headerSource[firstHeight:][:count] {
		headers = append(headers, ledger.CutSignedHeader(block))
	}
	return headers, nil
}

func (c pushedChain) GetHeads(ctx context.Context, _ uint64) (ledgerapi.SignedHeads, error) {
	headers, err := c.ListHeaders(ctx, uint64(len(c.headerSource)-ledgerapi.SignedHeadsMax), ledgerapi.SignedHeadsMax)
	return ledgerapi.SignedHeads{Headers: headers}, err
}

func (c pushedChain) GetBlock(_ context.Context, height uint64) ([]byte, error) {
	return c.blockSource[height], nil
}

// newUnlinkedFollower returns a Follower at block 0 that no endpoint answers.
func newUnlinkedFollower(epochMin uint64) *Follower {
	genesis := ledger.BlockRef{Hash: require.Value(ledger.DecodeHeader(signChain(producerKey, 1, time.Now())[1])).Parent}
	return NewFollower(&Client{}, FollowerConfig{
		ChainID: testChainID, ProbeInterval: time.Second, Logger: slog.New(slog.DiscardHandler),
		Verifier:    require.Value(replay.NewVerifier(&protocol.Genesis{ChainID: testChainID, ProducerKey: producerKey.PublicKey()})),
		GetView:     func() delivery.View { return delivery.View{Final: genesis, TimeoutMs: 750, EpochMin: epochMin} },
		HandleBlock: func(context.Context, *replay.VerifiedBlock, uint64) error { return nil },
		HandleHead:  func(uint64) {}, HandleReport: func(delivery.Report) {},
	})
}

// runPush runs follower until sender has pushed its chain, and returns the heights at that time.
func runPush(t *testing.T, follower *Follower, sender pushedChain) (delivery.Heights, error) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	running.Go(func() { follower.Run(ctx) })
	synctest.Wait()
	local, remote := net.Pipe()
	defer local.Close()
	running.Go(func() { _ = (&Client{endpoints: []ledgerapi.Client{sender}}).PushBlocks(ctx, remote) }) // The recipient may close first.
	err := follower.ReceivePushedBlocks(ctx, local)
	return follower.GetHeights(), err
}

// KNOWN-15.
func TestPushDeliversTheFinalBlocksBelowACurrentHead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const headHeight = ledgerapi.HeaderPageLengthMax + 10
		follower, blocks := newUnlinkedFollower(0), signChain(producerKey, headHeight, time.Now())
		heights, err := runPush(t, follower, pushedChain{headerSource: blocks, blockSource: blocks})
		require.NoError(t, err)
		require.Equal(t, headHeight-ledger.FinalityDepth, heights.Received)
		require.Equal(t, []uint64{0, 0}, []uint64{heights.Stream, heights.Endpoint})
	})
}

func TestPushDeliversNoBlockThatMayBeAbandoned(t *testing.T) {
	const headHeight = 8
	for name, test := range map[string]struct {
		uptime, headAge                                             time.Duration
		epochMin                                                    uint64
		hasOtherSigner, hasOldHeaders, hasOldBlocks, isOnOtherChain bool
		expected                                                    string
	}{
		"head before the start":   {uptime: time.Second, headAge: 2 * time.Second, expected: "head is dated"},
		"old head":                {uptime: time.Hour, headAge: time.Minute, expected: "head is dated"},
		"future head":             {headAge: -time.Minute, expected: "head is dated"},
		"head below epoch_min":    {epochMin: 1, expected: "head has epoch 0"},
		"forged head":             {hasOtherSigner: true, expected: "not signed by producer"},
		"headers of other branch": {hasOldHeaders: true, hasOldBlocks: true, expected: "pushed header does not have"},
		"blocks of other branch":  {hasOldBlocks: true, expected: "pushed block 1 does not have"},
		"other final block":       {isOnOtherChain: true, expected: "pushed block 1 is not stored"},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				follower, key := newUnlinkedFollower(test.epochMin), producerKey
				time.Sleep(test.uptime)
				if test.hasOtherSigner {
					key = senderKey
				}
				if test.isOnOtherChain {
					follower.config.GetView = func() delivery.View {
						return delivery.View{Final: ledger.BlockRef{Hash: ledger.Hash{1}}, TimeoutMs: 750}
					}
				}
				blocks, abandoned := signChain(key, headHeight, time.Now().Add(-test.headAge)), signChain(producerKey, headHeight, time.Now().Add(-time.Hour))
				sender := pushedChain{headerSource: blocks, blockSource: blocks}
				if test.hasOldHeaders {
					sender.headerSource = slices.Concat(abandoned[:headHeight], blocks[headHeight:])
				}
				if test.hasOldBlocks {
					sender.blockSource = abandoned
				}
				heights, err := runPush(t, follower, sender)
				require.ErrorContains(t, err, test.expected)
				require.Equal(t, 0, heights.Signed)
			})
		})
	}
}

func TestPushIsAcceptedOnlyWhileNoEndpointAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := newUnlinkedFollower(0)
		require.Equal(t, false, follower.AcceptsPushedBlocks())
		time.Sleep(time.Minute)
		require.Equal(t, true, follower.AcceptsPushedBlocks())
		follower.recordAnswer()
		require.Equal(t, false, follower.AcceptsPushedBlocks())
	})
}

// This is the expected failure of KNOWN-15.
func TestSilentPushIsExpectedToExcludeOthersUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower := newUnlinkedFollower(0)
		local, remote := net.Pipe()
		defer remote.Close()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		go func() { _ = follower.ReceivePushedBlocks(t.Context(), local) }()
		time.Sleep(pushTimeout - time.Second)
		if follower.AcceptsPushedBlocks() {
			t.Fatal("a second push is accepted, but KNOWN-15 is marked as expected to fail")
		}
		time.Sleep(2 * time.Second)
		require.Equal(t, true, follower.AcceptsPushedBlocks())
	})
}

func FuzzReadPushedHashes(f *testing.F) {
	f.Add([]byte{0, 0, 0, 1, 1})
	f.Add(peer.AppendFrame(nil, ledger.CutSignedHeader(signChain(producerKey, 0, time.Now())[0])))
	f.Fuzz(func(t *testing.T, frames []byte) {
		follower := newUnlinkedFollower(0)
		head := ledger.CutSignedHeader(signChain(producerKey, 2, time.Now().Add(time.Second))[2])
		if hashes, err := follower.readPushedHashes(bytes.NewReader(append(peer.AppendFrame(nil, head), frames...)), 1); err == nil {
			require.Equal(t, 2, len(hashes))
		}
	})
}
