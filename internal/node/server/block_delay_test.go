package server

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

// STREAM-5: an idle trader never learned that its gateway was slow.
func TestOnlyARepeatedlyLateNodeAsksAnIdleSessionToCompare(t *testing.T) {
	runWithSteppedNode(t, func(t *testing.T, n *steppedNode) {
		const interval = 3 * time.Second
		s := n.openSession(t)
		time.Sleep(interval - time.Second)
		// publishLateBlocks delays every other block, and reports whether the session was asked meanwhile.
		publishLateBlocks := func(delay time.Duration) (isAsked bool) {
			for range 10 {
				n.publishSigned()
				time.Sleep(interval + delay)
				n.publishSigned()
				time.Sleep(interval - delay)
			}
			for synctest.Wait(); len(s.updates) > 0; {
				isAsked = bytes.Contains(<-s.updates, []byte(`"slow":true`)) || isAsked
			}
			return isAsked
		}
		for _, delay := range []time.Duration{0, interval / 5, interval / 3} {
			isAsked, status := publishLateBlocks(delay), readNext[api.Status](n.startRequest("/v1/status", nil))
			if isAsked != (delay == interval/3) || *status.BlockDelayMs != uint64(delay.Milliseconds()) {
				t.Errorf("at a delay of %s, isAsked is %t and block_delay_ms %d", delay, isAsked, *status.BlockDelayMs)
			}
		}
	})
}
