package traderload

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	slowGatewaySpeed = 0.4
	// slowGatewayRunDuration is short beside a block's work, so that the pauses act like a slower processor.
	slowGatewayRunDuration = 4 * time.Millisecond
)

// slowGateway lets the first gateway run for only slowGatewaySpeed of the time, until the load ends.
func (n *localNetwork) slowGateway(ctx context.Context) error {
	ctx, cancel := context.WithDeadline(ctx, n.endTime)
	defer cancel()
	gateway := n.gateways[0]
	for isRunning := true; isRunning; {
		resumeTime := time.Now()
		wait.Sleep(ctx, slowGatewayRunDuration)
		gateway.Pause()
		isRunning = wait.Sleep(ctx, time.Duration(float64(time.Since(resumeTime))*(1/slowGatewaySpeed-1)))
		gateway.Resume()
	}
	return nil
}
