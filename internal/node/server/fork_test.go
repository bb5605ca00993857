package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestForkRevokesAndResubmitsOnlyTheTransactionsThatItDrops(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		s, first, second, dropped := n.openSession(t), signSellerAsk(0), signSellerAsk(1), signSellerAsk(2)
		n.publishSigned()
		s.submit(0, first, second, dropped)
		time.Sleep(time.Second)
		n.publishSigned(first)
		s.expectStatements("0:included 1:mempool 2:mempool")
		n.publishSigned(second, dropped)
		s.expectStatements("1:included 2:included")

		status := *n.status.Load()
		status.LedgerHeight = n.Height() + 1
		n.status.Store(&status)
		n.Fork(2)
		n.publishSigned(first)
		time.Sleep(100 * time.Millisecond)
		n.publishSigned(second)
		time.Sleep(100 * time.Millisecond)
		n.publishSigned()
		synctest.Wait()
		s.expectStatements("0:included 1:included 2:queued")
		require.Equal(t, 1, n.server.gateway.Forwarder.GetStats().ResubmissionCount)
	})
}
