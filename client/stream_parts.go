package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/nodepool"
)

// ErrUpdateTooLarge ends a subscription whose next message exceeds the client's limits on every node. Nodes of earlier
// releases send a block's update as one message of any size.
var ErrUpdateTooLarge = errors.New("a stream message is too large")

// streamReader reads the messages of one connection. Only readWholeMessage is not safe for concurrent use.
type streamReader struct {
	connection *websocket.Conn
	// partialReadTime is when bytes of an incomplete message or update last arrived, or nil.
	partialReadTime atomic.Pointer[time.Time]
}

// isConnected reports whether a message is arriving, or else whether the node answers a ping within timeout. On a slow
// link a pong waits behind megabytes of a large update, and a new connection would start that update again.
func (r *streamReader) isConnected(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return r.isReceiving() || r.connection.Ping(ctx) == nil || r.isReceiving()
}

func (r *streamReader) isReceiving() bool {
	readTime := r.partialReadTime.Load()
	return readTime != nil && time.Since(*readTime) < nodepool.RequestTimeout
}

// Write records the arrival of content.
func (r *streamReader) Write(content []byte) (int, error) {
	r.partialReadTime.Store(new(time.Now()))
	return len(content), nil
}

func (r *streamReader) readPart(ctx context.Context, part *api.StreamMessage) error {
	_, reader, err := r.connection.Reader(ctx)
	if err != nil {
		return err
	}
	encoded, err := io.ReadAll(io.TeeReader(reader, r))
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, part)
}

// readWholeMessage returns the next message, and joins the parts of an update, which no other message separates.
func (r *streamReader) readWholeMessage(ctx context.Context) (*api.StreamMessage, error) {
	defer r.partialReadTime.Store(nil)
	var earlier *api.StreamMessage
	for range api.StreamUpdatePartsMax {
		message := new(api.StreamMessage)
		if err := r.readPart(ctx, message); errors.Is(err, websocket.ErrMessageTooBig) {
			return nil, fmt.Errorf("%w: %w", ErrUpdateTooLarge, err)
		} else if err != nil {
			return nil, err
		}
		if earlier != nil {
			if message.Type != api.MessageUpdate || message.Topic != earlier.Topic || message.Height != earlier.Height {
				return nil, fmt.Errorf("the update of topic %s at block %d lacks its last part", earlier.Topic, earlier.Height)
			}
			prependRecords(message, earlier)
		}
		if !message.Continues {
			return message, nil
		}
		earlier = message
	}
	return nil, fmt.Errorf("%w: an update has more than %d parts", ErrUpdateTooLarge, api.StreamUpdatePartsMax)
}

func prependRecords(message, earlier *api.StreamMessage) {
	message.Trades = append(earlier.Trades, message.Trades...)
	if events, later := earlier.Account, message.Account; events != nil && later != nil {
		later.Orders = append(events.Orders, later.Orders...)
		later.Fills = append(events.Fills, later.Fills...)
		later.Deposits = append(events.Deposits, later.Deposits...)
		later.TokenTransfers = append(events.TokenTransfers, later.TokenTransfers...)
		later.Payouts = append(events.Payouts, later.Payouts...)
		later.Rejections = append(events.Rejections, later.Rejections...)
	}
}
