package ledgerhttp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const streamIdleTimeout = 5 * ledgerapi.KeepaliveInterval

// ErrStreamIdle is wrapped by the error of a block download when even the keepalives stop.
var ErrStreamIdle = fmt.Errorf("no data for %s", streamIdleTimeout)

// ErrInvalidBlock makes the Client move to its next URL if the error of a stream's handler wraps it.
var ErrInvalidBlock = errors.New("the endpoint sent an unusable block")

// download is a response that may take any time, as long as it is never silent for streamIdleTimeout. The time
// between two reads does not count.
type download struct {
	ctx      context.Context
	response *attempt
	input    io.Reader
	// frameBytes counts the bytes of the incomplete frame.
	frameBytes *byteCounter
	// known is set for a stream that may start after a block.
	known knownBlock
}

// runDownload requests path and passes a successful response to read.
func (c *Client) runDownload(ctx context.Context, path string, read func(*download) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	idleTimer := time.AfterFunc(streamIdleTimeout, func() {
		// The pooled connections probably died with this one, and each would cost a request its timeout.
		c.httpClient.CloseIdleConnections()
		cancel(ErrStreamIdle)
	})
	defer idleTimer.Stop()
	response, err := c.openResponse(ctx, http.MethodGet, path, nil)
	if err != nil {
		return err
	}
	defer response.Close()
	frameBytes := getFrameCounter(ctx)
	defer frameBytes.Store(0)
	input := io.TeeReader(httpclient.NewTimedReader(response, idleTimer, streamIdleTimeout), frameBytes)
	return read(&download{ctx: ctx, response: response, input: input, frameBytes: frameBytes})
}

// readFrames calls handle with each decoded frame that is not a keepalive. It returns nil if the response ends
// between two frames.
func readFrames[Update any](source *download, decode func(ledgerapi.Frame) (Update, error), handle func(Update) error) error {
	for {
		var update Update
		frame, err := ledgerapi.DecodeFrame(source.input)
		if errors.Is(err, io.EOF) {
			return context.Cause(source.ctx)
		}
		if err == nil {
			update, err = decode(frame)
		}
		source.frameBytes.Store(0)
		if err := cmp.Or(context.Cause(source.ctx), err); err != nil {
			source.response.recordFailure(err)
			return fmt.Errorf("read the ledger's block stream: %w", err)
		}
		if len(frame.Payload) == 0 {
			if frame.HeadHeight == ledgerapi.LeaderChangedHeight {
				return ErrLeaderChanged
			}
			if source.known.handleResume != nil && frame.HeadHeight >= source.known.Height {
				source.known.handleResume()
			}
			continue
		}
		if err := handle(update); err != nil {
			if errors.Is(err, ErrInvalidBlock) {
				source.response.recordFailure(err)
			}
			return err
		}
	}
}

// followStream is readFrames on a block stream, which has no normal end.
func followStream[Update any](
	ctx context.Context, client *Client, path string, decode func(ledgerapi.Frame) (Update, error), handle func(Update) error,
) error {
	known, hasKnown := ctx.Value(knownBlockKey{}).(knownBlock)
	if hasKnown {
		path += "&after=" + known.Hash.String()
	}
	return client.runDownload(ctx, path+"&"+ledgerapi.LeaderChangedParameter+"&"+ledgerapi.HeaderV2Parameter, func(source *download) error {
		source.known = known
		if err := readFrames(source, decode, handle); err != nil {
			return err
		}
		// After an election the same replica is still the nearest, and the next one may be the lost leader.
		if source.response.Trailer.Get(ledgerapi.LeaderChangedTrailer) == "" {
			source.response.recordFailure(io.EOF)
			return fmt.Errorf("read the ledger's block stream: %w", io.EOF)
		}
		return ErrLeaderChanged
	})
}

// ErrLeaderChanged is the error of a block stream that a working replica or mirror ended for a failover. The
// caller follows the same endpoint again, and resubmits its pending transactions.
var ErrLeaderChanged = fmt.Errorf("the ledger's leader or the mirror's upstream changed: %w", io.EOF)
