package egress

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSignersThatTakeTurnsDoNotSuspendListedClientsAllTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(false)
		go func() {
			for range time.Minute / (suspensionTimeout / 2) {
				scheduler.SuspendBelow(ClassSigner)
				time.Sleep(suspensionTimeout / 2)
			}
		}()
		time.Sleep(2 * quotaBurst)
		startTime := time.Now()
		err := scheduler.ReserveBytes(t.Context(), ClassListed, chunkBytes)
		if delay := time.Since(startTime); err != nil || delay > 2*suspensionTimeout {
			t.Errorf("the listed client waited for %s (error: %v), expected at most %s", delay, err, 2*suspensionTimeout)
		}
		time.Sleep(time.Minute)
	})
}
