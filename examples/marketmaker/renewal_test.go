package main

import (
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// CLIENT-197: the height in one node's controls postponed the switch.
func TestRenewalCountsFromTheComparedHeight(t *testing.T) {
	var q quoter
	q.cancelAfterBlocks = 20
	controls := &api.Controls{AsOf: api.AsOf{Height: 1_000_100}, CancelAllHeight: 105}
	renewal := require.Value(q.planRenewal(controls, func() (uint64, error) { return 100, nil }))
	require.Equal(t, []protocol.Operation{protocol.ScheduleCancelAll{Height: 120}}, renewal)
}
