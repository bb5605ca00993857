package service_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/ledgersim/servicetest"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func TestReplacementArrivesAsADifferenceAndItsShardsFollowTheNewHead(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	signers := rotateCustody(f)
	f.ProduceBlocks(1)
	f.SubmitLargeTransaction(0)
	height := f.ProduceBlocks(1).Height
	orphan := require.Value(f.Client.GetBlock(t.Context(), height))
	// The signer owns two shards of each large block.
	var updates []shard.Update
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute) // Without the difference, the sixth update never arrives.
	defer cancel()
	err := f.Client.FollowShards(ctx, height, signers[:1], func(update shard.Update) (err error) {
		switch updates = append(updates, update); len(updates) {
		case 2:
			_, err = f.Fork(1, ledgerapi.ForkReorder)
		case 6:
			err = io.ErrClosedPipe
		}
		return err
	})
	require.Equal(t, true, errors.Is(err, io.ErrClosedPipe))
	first, head, deferred := updates[2], updates[3], updates[4]
	require.Equal(t, true, first.Difference.CountBytes() < 256)
	rebuilt := require.Value(first.Difference.RebuildBlock(first.Manifest.BlockBytes, orphan))
	require.Equal(t, true, bytes.Equal(require.Value(f.Client.GetBlock(t.Context(), height)), rebuilt))
	require.Equal(t, true, bytes.Equal(require.Value(f.Client.GetBlock(t.Context(), height+1)), head.Block))
	require.NoError(t, first.Manifest.VerifyShard(deferred.Shard))
}

func TestWholeReplacementsArriveAsDifferencesOnlyInAStreamThatHadTheirOrphans(t *testing.T) {
	f := servicetest.NewFixture(t, 3, service.Config{})
	for sequence := range uint64(2) {
		f.SubmitLargeTransaction(sequence)
		f.ProduceBlocks(1)
	}
	type followedStream struct {
		ledgerapi.StreamDecoder
		input io.Reader
	}
	readBlocks := func(stream *followedStream, heights ...uint64) (kinds []ledgerapi.FrameKind) {
		for len(kinds) < len(heights) {
			if frame := require.Value(ledgerapi.DecodeFrame(stream.input)); len(frame.Payload) > 0 {
				expected := require.Value(f.Client.GetBlock(t.Context(), heights[len(kinds)]))
				require.Equal(t, true, bytes.Equal(expected, require.Value(stream.DecodeBlock(frame)).Encoded))
				kinds = append(kinds, frame.Kind)
			}
		}
		return kinds
	}
	openStream := func(query string, heights ...uint64) *followedStream {
		input := require.Value(httpclient.OpenURL(t.Context(), http.DefaultClient, f.URL+"/v1/blocks?format=compressed&"+query))
		t.Cleanup(func() { _ = input.Close() })
		stream := &followedStream{input: input}
		readBlocks(stream, heights...)
		return stream
	}
	current := openStream("from=1&whole_differences", 1, 2)
	earlierRelease := openStream("from=1&differences", 1, 2)
	partial := openStream("from=2&whole_differences", 2)
	require.Value(f.Fork(2, ledgerapi.ForkReorder))
	require.Equal(t, []ledgerapi.FrameKind{ledgerapi.FrameDifference, ledgerapi.FrameDifference}, readBlocks(current, 1, 2, 3)[:2])
	require.Equal(t, false, slices.Contains(readBlocks(earlierRelease, 1, 2, 3), ledgerapi.FrameDifference))
	readBlocks(partial, 1, 2, 3)
}
