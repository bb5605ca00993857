package ledgerhttp

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const streamIdleTimeout = 5 * ledgerapi.KeepaliveInterval

// ErrStreamIdle is wrapped by the error of FollowBlocks when even the keepalives stop.
var ErrStreamIdle = fmt.Errorf("no data for %s", streamIdleTimeout)

// FollowBlocks implements ledger.Client. The time that handle takes does not count as idle time.
func (c *Client) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(streamIdleTimeout, func() {
		// The pooled connections probably died with the stream's, and each would cost a request its timeout.
		c.httpClient.CloseIdleConnections()
		cancel(ErrStreamIdle)
	})
	defer idleTimer.Stop()
	stream, err := c.openResponse(ctx, http.MethodGet, fmt.Sprintf("/v1/blocks?from=%d", fromHeight), nil)
	if err != nil {
		return err
	}
	defer stream.Close()
	frameBytes := getFrameCounter(ctx)
	input := io.TeeReader(httpclient.NewTimedReader(stream, idleTimer, streamIdleTimeout), frameBytes)
	for {
		update, err := ledgerapi.ReadFrame(input)
		frameBytes.Store(0)
		err = cmp.Or(context.Cause(ctx), err)
		if err != nil {
			stream.recordFailure(err) // A stream has no normal end.
			return fmt.Errorf("read the ledger's block stream: %w", err)
		}
		if len(update.Encoded) == 0 {
			continue
		}
		if err := handle(update); err != nil {
			return err
		}
	}
}

// FollowBlockRange is ledger.FollowBlockRange on c.
func (c *Client) FollowBlockRange(
	ctx context.Context, firstHeight, lastHeight uint64, handle func(header *ledger.Header, encoded []byte) error,
) error {
	return ledger.FollowBlockRange(ctx, c, firstHeight, lastHeight, handle)
}
