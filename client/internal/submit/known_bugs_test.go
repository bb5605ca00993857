package submit

import (
	"testing"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// Without ReasonNoHistory, the call that the no-op replaces waits. A node also drops a transaction that is behind a gap.
func TestExpectedFailureDroppedNoOpWithoutALaterFinalNumberLacksHistory(t *testing.T) {
	machine := New(Config{
		NodeCount: 1, AddJitter: func(delay time.Duration) time.Duration { return delay }, GetResponseTime: func(int) time.Duration { return time.Second },
	})
	id := ledger.Hash{1}
	machine.Add(Delivery{ID: id, Kind: KindNoOp, Deadline: Never})
	machine.Tick()
	machine.ApplyFailure(0, []ledger.Hash{id}, Failure{Code: CodeDropped})
	require.Equal(t, true, machine.entries[id].mayBeAccepted)
	require.ExpectedFailure(t, "PACE-700", machine.entries[id].unconfirmedReason != ReasonNoHistory)
}
