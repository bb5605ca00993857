package ledgerhttp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const streamIdleTimeout = 5 * ledgerapi.KeepaliveInterval

// ErrStreamIdle is wrapped by the error of FollowBlocks when even the keepalives stop.
var ErrStreamIdle = fmt.Errorf("no data for %s", streamIdleTimeout)

var errLastBlockReached = errors.New("last block reached")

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
	for {
		update, err := ledgerapi.ReadFrame(timedReader{stream, idleTimer})
		if err = cmp.Or(context.Cause(ctx), err); err != nil {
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

// FollowBlockRange is FollowBlocks up to the first block at lastHeight, after which it returns nil.
func (c *Client) FollowBlockRange(
	ctx context.Context, firstHeight, lastHeight uint64, handle func(header *ledger.Header, encoded []byte) error,
) error {
	if firstHeight > lastHeight {
		return nil
	}
	err := c.FollowBlocks(ctx, firstHeight, func(update ledger.BlockUpdate) error {
		header, err := ledger.DecodeHeader(update.Encoded)
		if err != nil {
			return err
		}
		if err := handle(&header, update.Encoded); err != nil || header.Height < lastHeight {
			return err
		}
		return errLastBlockReached
	})
	if errors.Is(err, errLastBlockReached) {
		return nil
	}
	return err
}

// timedReader runs idleTimer during each read only.
type timedReader struct {
	input     io.Reader
	idleTimer *time.Timer
}

func (r timedReader) Read(buffer []byte) (int, error) {
	r.idleTimer.Reset(streamIdleTimeout)
	defer r.idleTimer.Stop()
	return r.input.Read(buffer)
}
