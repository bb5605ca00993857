package replication

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// orderedBytesMin takes 20 ms at 100 Mbit/s. Ordering smaller messages gains nothing.
	orderedBytesMin = 256 << 10
	// orderTimeout bounds what a slow or silent follower costs the others. A full block takes 340 ms at 100 Mbit/s.
	orderTimeout      = 350 * time.Millisecond
	orderPollInterval = 2 * time.Millisecond
)

// waitForNearerLinks delays a large message while the nearest followers that complete a majority receive theirs.
// Copies that share the leader's network link all arrive late, and the commit needs only those.
func (l *link) waitForNearerLinks(ctx context.Context, messageBytes int) {
	if messageBytes < orderedBytesMin {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, orderTimeout)
	defer cancel()
	for ctx.Err() == nil && l.isNearerMajorityWriting() {
		wait.Sleep(ctx, orderPollInterval)
	}
}

func (l *link) isNearerMajorityWriting() bool {
	nearerCount, isWriting := 0, false
	for _, other := range l.allLinks {
		if other != nil && other.isConnected.Load() && other.roundTripMin.Load() < l.roundTripMin.Load() {
			nearerCount++
			isWriting = isWriting || other.isWritingEntries.Load()
		}
	}
	return isWriting && nearerCount >= len(l.allLinks)/2
}
