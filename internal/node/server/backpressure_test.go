package server

import (
	"math"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/wait/waittest"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLateBatchLimitsOrders(t *testing.T) {
	n := startTestNode(t)
	n.publishBlock(n.NewDeposit(buyer, replaytest.Coin, 5_000, ""), n.NewOperations(buyer, protocol.Withdraw{Amount: 5_000, To: buyer}))
	for range 4 {
		n.publishBlock()
	}
	waittest.WaitUntil(t, "orders are limited", func() bool { return !math.IsInf(n.server.policy.GetOrderLimit(), 1) })
}
