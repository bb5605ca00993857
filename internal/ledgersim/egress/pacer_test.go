package egress

import (
	"context"
	"crypto/rand"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const pacingBytesPerSecondMin = 10_000_000

// shortQueueLink drops what arrives while its queue holds 80 ms.
type shortQueueLink struct {
	bytesPerSecond          int
	mutex                   sync.Mutex
	idleTime                time.Time
	sentBytes, droppedBytes int
}

func (l *shortQueueLink) sendBytes(count int) (queueDelay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if queueDelay = max(0, time.Until(l.idleTime)); queueDelay > 80*time.Millisecond {
		l.droppedBytes += count
		return queueDelay
	}
	l.sentBytes += count
	l.idleTime = time.Now().Add(queueDelay + time.Duration(count)*time.Second/time.Duration(l.bytesPerSecond))
	return queueDelay
}

func TestPacingFillsALinkWithAShortQueueAndLosesNothing(t *testing.T) {
	const runSeconds = 40
	for _, test := range []struct {
		class          Class
		bytesPerSecond int
		roundTrip      time.Duration
	}{
		{ClassSigner, 12_500_000, 80 * time.Millisecond},
		{ClassPublic, 12_500_000, 150 * time.Millisecond},
		{ClassPublic, 40_000_000, 80 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				scheduler, link := NewScheduler(true), &shortQueueLink{bytesPerSecond: test.bytesPerSecond}
				scheduler.StartPacing(pacingBytesPerSecondMin)
				ctx, cancel := context.WithTimeout(t.Context(), runSeconds*time.Second)
				defer cancel()
				go func() {
					for wait.Sleep(ctx, PingInterval) {
						recordPong, roundTrip := scheduler.RecordPing(), test.roundTrip+link.sendBytes(0)
						time.AfterFunc(roundTrip, func() { recordPong(roundTrip, test.roundTrip) })
					}
				}()
				for ctx.Err() == nil && scheduler.ReserveBytes(ctx, test.class, chunkBytes) == nil {
					link.sendBytes(chunkBytes)
				}
				synctest.Wait()
				require.Equal(t, 0, link.droppedBytes)
				if percent := 100 * link.sentBytes / (runSeconds * test.bytesPerSecond); percent < 80 {
					t.Errorf("the link was busy for %d%% of the time, expected at least 80%%", percent)
				}
			})
		})
	}
}

func TestRaftPrecedesTheSignersAndNeedsNoSpaceInTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := NewScheduler(true), time.Now()
		scheduler.StartPacing(pacingBytesPerSecondMin)
		scheduler.RecordRaftBytes(pacingBytesPerSecondMin)
		signer, _ := scheduler.enqueueWaiter(ClassSigner, "", chunkBytes)
		for range 2 {
			require.NoError(t, scheduler.ReserveBytes(t.Context(), ClassRaft, pacingBytesPerSecondMin))
		}
		<-signer.granted
		require.Equal(t, 3*time.Second-burstDuration, time.Since(startTime))
	})
}

func TestStalledSignersDelayNoOtherClientOfAPacedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const stalledCount, shardCount, blockBytes = 35, 30, 20 * chunkBytes
		scheduler, startTime := NewScheduler(true), time.Now()
		scheduler.StartPacing(pacingBytesPerSecondMin)
		go func() {
			for wait.Sleep(t.Context(), PingInterval) {
				scheduler.RecordPing()(0, 0)
			}
		}()
		for range stalledCount {
			startWrite(t.Context(), scheduler, Client{Key: rand.Text(), Class: ClassSigner}, ClassSigner, blockBytes, time.Hour)
		}
		healthy := startDownload(t.Context(), scheduler, ClassSigner, shardCount*chunkBytes, 0)
		mirror := startDownload(t.Context(), scheduler, ClassListed, blockBytes, 0)
		require.NoError(t, <-healthy.result)
		require.Equal(t, 0, mirror.receivedBytes.Load())
		require.NoError(t, <-mirror.result)
		if limit := ((stalledCount+shardCount)*chunkBytes + blockBytes) * time.Second / pacingBytesPerSecondMin; time.Since(startTime) > limit {
			t.Errorf("the mirror had its block after %s, expected at most %s", time.Since(startTime), limit)
		}
	})
}
