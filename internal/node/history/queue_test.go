package history

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestWaitForBlockEndsWithNextBlockOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, block, startTime := &blockQueue{pushed: wait.NewSignal()}, &event.Block{Source: new(ledger.Block)}, time.Now()
		queue.push(block)
		queue.pop() // The signal of this block remains and must not end the wait.
		time.AfterFunc(90*time.Second, func() { queue.push(block) })
		for _, expected := range []time.Duration{time.Minute, 90 * time.Second} {
			queue.waitForBlock(t.Context(), time.Minute)
			if time.Since(startTime) != expected {
				t.Errorf("the wait ended at %s of simulated time, expected %s", time.Since(startTime), expected)
			}
		}
	})
}
