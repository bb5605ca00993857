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
	// paddingDelay lets the pings measure the round trip. Below paddingRoundTripThreshold, slow start costs too little.
	paddingDelay              = time.Second
	paddingRoundTripThreshold = 10 * time.Millisecond
)

// writePadding sends a block's worth of zeros on a new connection. TCP's windows grow only with the data that has
// arrived, so the first large blocks would otherwise take several more round trips. A connection from
// Membership.DialContext gets none, because its round trip is no effect of a TCP path.
func (l *link) writePadding(ctx context.Context, connection *websocket.Conn) error {
	if l.peers.DialContext != nil || !wait.Sleep(ctx, paddingDelay) || time.Duration(l.roundTripMin.Load()) < paddingRoundTripThreshold {
		return nil
	}
	padding := frame{kind: kindPadding, data: make([]byte, chunkBytes)}.encode()
	for range ledger.DefaultBlockBytesMax / chunkBytes {
		if err := l.scheduler.ReserveBytes(ctx, egress.ClassPublic, len(padding)); err != nil {
			return err
		}
		if err := writeBinary(ctx, connection, padding); err != nil {
			return err
		}
	}
	return nil
}
