package background

import (
	"context"
	"io"
	"log/slog"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// newTestReplayer follows a ledger of 8 blocks whose streams each end after 5.
func newTestReplayer() *Replayer {
	genesis := replaytest.NewGenesis(1, 1)
	producer := replaytest.NewProducer(genesis)
	var blocks [][]byte
	for range 8 {
		blocks = append(blocks, producer.Produce())
	}
	return &Replayer{
		Chain: require.Value(replay.New(genesis)), Logger: slog.New(slog.DiscardHandler),
		FollowBlocks: func(_ context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
			for _, encoded := range blocks[fromHeight-1 : min(8, fromHeight+4)] {
				if err := handle(ledger.BlockUpdate{Encoded: encoded}); err != nil {
					return err
				}
			}
			return io.EOF
		},
	}
}

func TestReplayResumesAfterALostStreamAndEndsAtAnErrorOfItsHandler(t *testing.T) {
	var heights []uint64
	err := newTestReplayer().Run(t.Context(), func(block *event.Block) error {
		if heights = append(heights, block.Height); block.Height == 6 {
			return io.ErrClosedPipe
		}
		return nil
	})
	require.ErrorContains(t, err, io.ErrClosedPipe.Error())
	require.Equal(t, []uint64{1, 2, 3, 4, 5, 6}, heights)
}

func TestPanicOnEitherGoroutineOfReplayIsItsError(t *testing.T) {
	replayer := newTestReplayer()
	require.ErrorContains(t, replayer.Run(t.Context(), func(*event.Block) error { panic("faulty handler") }), "faulty handler")
	replayer.FollowBlocks = func(context.Context, uint64, func(ledger.BlockUpdate) error) error { panic("faulty source") }
	require.ErrorContains(t, replayer.Run(t.Context(), nil), "faulty source")
}
