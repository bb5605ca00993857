package ledgerclient

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// fixedHeightEndpoint answers every probe with height.
type fixedHeightEndpoint struct {
	ledgerapi.Client
	height uint64
}

func (e fixedHeightEndpoint) GetInfo(context.Context) (ledger.Info, error) {
	return ledger.Info{Head: ledger.BlockRef{Height: e.height}}, nil
}

func TestOnlyAnEndpointOneBlockBehindGetsTheReplicationLag(t *testing.T) {
	const headHeight = 9
	for height, expectedLag := range map[uint64]time.Duration{7: 0, 8: replicationLagMax, 9: 0} {
		synctest.Test(t, func(t *testing.T) {
			follower := NewFollower(&Client{endpoints: []ledgerapi.Client{fixedHeightEndpoint{height: height}}}, FollowerConfig{})
			follower.raiseHeadHeight(headHeight)
			follower.queue.receivedHeight.Store(min(height, headHeight-1))
			startTime := time.Now()
			follower.waitForReplication(t.Context(), headHeight, stallTimeoutInitial)
			require.Equal(t, stallTimeoutInitial+expectedLag, time.Since(startTime))
		})
	}
}

// serveSlowFrame answers one request with a frame, of which it sends chunkBytes every 110 ms.
func serveSlowFrame(ctx context.Context, connection net.Conn, frameBytes, chunkBytes int) {
	var frame bytes.Buffer
	_ = ledgerapi.WriteFrame(&frame, ledger.BlockUpdate{Encoded: make([]byte, frameBytes)})
	_, _ = http.ReadRequest(bufio.NewReader(connection))
	_, _ = io.WriteString(connection, "HTTP/1.0 200 OK\r\n\r\n")
	for chunk := range slices.Chunk(frame.Bytes(), chunkBytes) {
		_, _ = connection.Write(chunk) // It fails only after the test.
		wait.Sleep(ctx, 110*time.Millisecond)
	}
}

func TestStallDetectionWaitsOnlyForAFrameThatArrivesFastEnough(t *testing.T) {
	for name, test := range map[string]struct {
		frameBytes, chunkBytes int
		expectedWait           time.Duration
	}{
		"slow":      {frameBytes: 470_000, chunkBytes: 30_000, expectedWait: 2 * time.Second},
		"too slow":  {frameBytes: 470_000, chunkBytes: 1000, expectedWait: stallTimeoutInitial},
		"too large": {frameBytes: 9_000_000, chunkBytes: 30_000, expectedWait: frameProgressChecksMax * stallTimeoutInitial},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				endpoint := require.Value(ledgerhttp.NewClient("http://localhost"))
				endpoint.Transport().(*http.Transport).DialContext = func(context.Context, string, string) (net.Conn, error) {
					local, remote := net.Pipe()
					go serveSlowFrame(t.Context(), remote, test.frameBytes, test.chunkBytes)
					return local, nil
				}
				var follower Follower
				go func() {
					ctx := ledgerhttp.WithFrameProgress(t.Context(), &follower.frameProgress)
					_ = endpoint.FollowBlocks(ctx, 0, func(ledger.BlockUpdate) error { return nil })
				}()
				synctest.Wait()
				startTime := time.Now()
				follower.waitForFrame(t.Context())
				require.Equal(t, test.expectedWait, time.Since(startTime))
			})
		})
	}
}
