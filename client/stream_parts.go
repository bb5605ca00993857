package client

import (
	"context"
	"errors"
	"fmt"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
)

// ErrUpdateTooLarge ends a subscription whose next message exceeds the client's limits on every node. Nodes of earlier
// releases send a block's update as one message of any size.
var ErrUpdateTooLarge = errors.New("a stream message is too large")

// readWholeMessage returns the next message, and joins the parts of an update, which no other message separates.
func readWholeMessage(ctx context.Context, connection *websocket.Conn) (*api.StreamMessage, error) {
	var earlier *api.StreamMessage
	for range api.StreamUpdatePartsMax {
		message := new(api.StreamMessage)
		if err := wsjson.Read(ctx, connection, message); errors.Is(err, websocket.ErrMessageTooBig) {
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
