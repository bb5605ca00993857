package replication

import (
	"context"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// A receiver ignores the messages of paddingMessageType. They are small, so that an entry can pass them.
	paddingMessageType  = websocket.MessageText
	paddingMessageBytes = 64 << 10
	// paddingDelay lets the pings measure the round trip. Below paddingRoundTripThreshold, slow start costs too little.
	paddingDelay              = time.Second
	paddingRoundTripThreshold = 10 * time.Millisecond
)

// writePadding sends a block's worth of zeros on a new connection. TCP's windows grow only with the data that has
// arrived, so the first large blocks would otherwise take several more round trips.
func (l *link) writePadding(ctx context.Context, connection *websocket.Conn) error {
	if connection.Subprotocol() != compressedProtocol || !wait.Sleep(ctx, paddingDelay) ||
		time.Duration(l.roundTripMin.Load()) < paddingRoundTripThreshold {
		return nil
	}
	padding := make([]byte, paddingMessageBytes)
	for range ledger.DefaultBlockBytesMax / paddingMessageBytes {
		if err := l.scheduler.ReserveBytes(ctx, egress.ClassPublic, len(padding)); err != nil {
			return err
		}
		if err := connection.Write(ctx, paddingMessageType, padding); err != nil {
			return err
		}
	}
	return nil
}
