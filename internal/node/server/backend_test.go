package server

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestNodeThatFellBehindStaysStaleUntilItHasCaughtUp(t *testing.T) {
	status := NodeStatus{State: api.StateLive}
	for _, step := range []struct {
		lagBlocks           uint64
		endsOutage, isStale bool
	}{{3, false, false}, {4, false, true}, {3, false, true}, {2, false, true}, {1, false, false}, {2, true, true}, {1, false, false}} {
		status.LedgerHeight, status.IsLedgerUnreachable = step.lagBlocks, step.endsOutage
		status.UpdateCatchingUp()
		status.IsLedgerUnreachable = false
		require.Equal(t, step.isStale, status.isStale())
	}
}
