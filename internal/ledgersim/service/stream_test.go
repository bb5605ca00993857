package service_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/ledgertest"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// followChain reads a stream that starts at block 0 until lastHeight and returns that block's hash.
// Each block must extend the chain so far, or replace blocks that are not final.
func followChain(s *servicetest.Subscription, lastHeight uint64) ledger.Hash {
	s.T.Helper()
	var hashes []ledger.Hash
	var finalHeight uint64
	for update := range s.Updates {
		block := require.Value(ledger.DecodeBlock(update.Encoded))
		if len(hashes) > 0 && (block.Height <= finalHeight || block.Parent != hashes[block.Height-1]) {
			s.T.Fatalf("block %d replaces final block %d or does not follow its parent", block.Height, finalHeight)
		}
		hashes = append(hashes[:block.Height], block.ComputeHash(ledgertest.ChainID))
		finalHeight = max(finalHeight, ledger.ComputeFinalHeight(block.Height))
		if block.Height == lastHeight {
			return hashes[lastHeight]
		}
	}
	s.T.Fatalf("the stream ended after %d blocks", len(hashes))
	return ledger.Hash{}
}

func TestStreamContinuesFromFirstReplacedHeight(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{EnableAdmin: true})
	f.ProduceBlocks(6)
	current, future := servicetest.SubscribeToBlocks(t, f.Client, 2), servicetest.SubscribeToBlocks(t, f.Client, 9)
	current.ExpectBlocks(0, 6, 2, 3, 4, 5, 6)
	require.Value(f.Client.Fork(t.Context(), 2, ledgerapi.ForkReorder))
	current.ExpectBlocks(1, 7, 5, 6, 7)
	require.Value(f.Client.Step(t.Context()))
	current.ExpectBlocks(1, 8, 8)
	f.ProduceBlocks(1)
	future.ExpectBlocks(1, 9, 9)
	if _, err := f.Client.GetBlock(t.Context(), 10); !errors.Is(err, ledgerhttp.ErrNotFound) {
		t.Errorf("error for a future block is %v, expected ErrNotFound", err)
	}
}

func TestStalledSubscriberDelaysNoBlockAndLosesNone(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{})
	stalled := servicetest.SubscribeToBlocks(t, f.Client, 0)
	// Together the blocks exceed the socket buffers, so the server's write to the subscriber stalls.
	operations := slices.Repeat(ledgertest.NewData(strings.Repeat("x", ledger.DataBytesMax)), 60)
	for sequence := range uint64(48) {
		f.SubmitTransactions(f.Client, ledgertest.SignOperations(f.Keys[1], 0, sequence, operations))
		f.ProduceBlocks(1)
		if sequence%4 == 3 {
			require.Value(f.Fork(2, ledgerapi.ForkReorder))
		}
	}
	if head := f.ProduceBlocks(1); followChain(stalled, head.Height) != head.Hash {
		t.Error("the subscriber ended on another branch")
	}
}

func TestTimedProductionForksAtRandom(t *testing.T) {
	f := servicetest.NewFixture(t, 2, service.Config{BlockInterval: time.Millisecond, ForkProbability: 0.5})
	running := f.StartMirror(t.TempDir(), f.URL)
	running.WaitForBlock(0)
	direct, mirrored := servicetest.SubscribeToBlocks(t, f.Client, 0), servicetest.SubscribeToBlocks(t, running.Client, 0)
	ctx, cancel := context.WithCancel(t.Context())
	runErrors := make(chan error)
	go func() { runErrors <- f.Run(ctx) }()
	followChain(mirrored, 100)
	followChain(direct, 100)
	cancel()
	require.NoError(f.T, <-runErrors)
	countsByDepth := map[int]int{}
	for _, fork := range require.Value(f.Client.ListForks(t.Context())) {
		if fork.TipHeight <= 100 {
			countsByDepth[fork.Depth]++
		}
	}
	if len(countsByDepth) != 2 || min(countsByDepth[1], countsByDepth[2]) < 15 ||
		max(countsByDepth[1], countsByDepth[2]) > 35 {
		t.Errorf("100 blocks had these forks by depth: %v, expected about 25 each of depth 1 and 2", countsByDepth)
	}
}
