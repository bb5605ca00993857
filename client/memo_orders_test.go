package client

import (
	"errors"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// The fixture's nodes show no order, so one of the cancel's own block counts as open.
func TestCallBehindAMemoOrderIsSignedOnceAndReportsThatOrder(t *testing.T) {
	for name, test := range map[string]struct {
		operation  protocol.Operation
		blockCount int
		isReported bool
	}{
		"cancel of all markets": {protocol.CancelAll{Market: protocol.AllMarkets}, 0, true},
		"empty ladder":          {protocol.ReplaceLadder{FirstID: 1}, 0, true},
		"ladder with a quote":   {protocol.ReplaceLadder{FirstID: 1, Asks: []protocol.Quote{{Price: 1, Quantity: 1}}}, 0, true},
		"other market":          {protocol.CancelAll{Market: 1}, 0, false},
		"earlier block":         {protocol.CancelAll{Market: protocol.AllMarkets}, 1, false},
	} {
		for _, confirmation := range []Confirmation{ConfirmSubmitted, ConfirmIncluded, ConfirmFinal} {
			t.Run(name, func(t *testing.T) {
				runWithTrader(t, TraderOptions{Confirmation: confirmation}, func(t *testing.T, f *traderFixture) {
					f.startCall(func() (*api.TransactionLookup, error) {
						return f.Deposit(t.Context(), Funds{"0.5", "COIN"}, "buy 1 KAL @ 0.25")
					})
					f.base.produceBlocks(test.blockCount)
					getError := f.startOperation(test.operation)
					f.base.produceBlocks(finalBlocks)
					err := getError()
					if confirmation == ConfirmSubmitted {
						require.NoError(t, err)
						err = f.sender.takeLateFailures()
					}
					require.Equal(t, test.isReported, errors.Is(err, ErrPartiallyExecuted))
					require.Equal(t, 2, len(f.base.executed))
				})
			})
		}
	}
}
