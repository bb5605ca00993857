package protocol_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDepositLostHasTheNumberThatTheTypeScriptClientCompares(t *testing.T) {
	require.Equal(t, 65, protocol.ReasonDepositLost)
}

func TestClosingNeedsThirtyDaysOfNoticeAndItsCancellationNone(t *testing.T) {
	defaults := protocol.NewDefaultParameters()
	require.Equal(t, "864000 blocks (30d)", protocol.FormatPeriod(protocol.VenueClosed.ComputeNoticeBlocks(1, &defaults, &defaults), ledger.ProfileStandard))
	require.Equal(t, 1, protocol.VenueClosed.ComputeNoticeBlocks(0, &defaults, &defaults))
}
