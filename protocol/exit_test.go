package protocol_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestOnlyCancelsAndWithdrawalsAreExits(t *testing.T) {
	quotes, deadline := []protocol.Quote{{Price: 1, Quantity: 1}}, protocol.Deadline{TimeMs: 1, DurationMs: 1}
	for isExpected, operations := range map[bool][]protocol.Operation{
		true: {protocol.ReplaceLadder{}, protocol.ScheduleCancelAll{Deadline: deadline}, protocol.NoOp{Nonce: 1}, protocol.RevokeTradeKey{}},
		false: {
			protocol.PlaceOrder{Type: protocol.StopOrder, Stop: protocol.Stop{TriggerPrice: 300}}, protocol.ReplaceLadder{Asks: quotes},
			protocol.Swap{Amount: 2, Minimum: 1, Markets: []protocol.MarketID{1}}, protocol.DelistingVote{}, protocol.IssueToken{Amount: 1},
		},
	} {
		for _, wrapped := range protocol.WrapOperations(operations...) {
			operation := require.Value(protocol.DecodeOperation(wrapped.Data))
			if isExit, _ := protocol.InspectOperation(wrapped.Data); isExit != isExpected {
				t.Errorf("isExit of %#v is %t, expected %t", operation, isExit, isExpected)
			}
		}
	}
}
