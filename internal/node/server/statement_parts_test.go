package server

import (
	"context"
	"errors"
	"slices"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

// ARCHIVE-2: only the first snapshot's size decided whether the parts were replayed at once.
func TestOnlyOnePartOfAStatementHasALargeState(t *testing.T) {
	n := startArchivedNetwork(t)
	server, chain := n.complete.server, require.Value(replay.New(n.complete.Genesis))
	part := require.Value(readHistory(newClientContext(t, testClientKey), server, 0, (&statementInput{AddressInput: AddressInput{buyer}, TimeInput: TimeInput{ToMs: timeMsMax}}).resolvePeriod))
	// The withdrawal of block oldHeight makes the state large.
	lock := largeStateLock{semaphore.NewWeighted(1), chain.State().CountRecords()}
	var wasHeld []bool
	require.Value(server.replayPart(t.Context(), part, chain, lock, func() {
		isFree := lock.TryAcquire(1)
		if wasHeld = append(wasHeld, !isFree); isFree {
			lock.Release(1)
		}
	}))
	require.Equal(t, []bool{false, true}, slices.Compact(wasHeld))

	require.Equal(t, true, lock.TryAcquire(1))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := new(Server).replayPart(ctx, part, nil, lock, nil) // This server would panic in loading a snapshot.
	require.Equal(t, true, errors.Is(err, context.Canceled))
}
