package egress

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

var content = make([]byte, 8<<20)

// client receives each write after delay.
type client struct {
	ctx           context.Context
	delay         time.Duration
	receivedBytes atomic.Int64
	result        chan error
}

func (c *client) Write(chunk []byte) (int, error) {
	if c.delay > 0 {
		wait.Sleep(c.ctx, c.delay)
	}
	c.receivedBytes.Add(int64(len(chunk)))
	return len(chunk), c.ctx.Err()
}

func startDownload(ctx context.Context, scheduler *Scheduler, class Class, sizeBytes int, delay time.Duration) *client {
	return startWrite(ctx, scheduler, Client{Class: class}, class, sizeBytes, delay)
}

func startWrite(ctx context.Context, scheduler *Scheduler, recipient Client, class Class, sizeBytes int, delay time.Duration) *client {
	started := &client{ctx: ctx, delay: delay, result: make(chan error, 1)}
	go func() {
		writer := scheduler.NewWriter(ctx, recipient, func() error { return nil })
		defer writer.Close()
		_, err := writer.WrapOutput(class, started).Write(content[:sizeBytes])
		started.result <- err
	}()
	synctest.Wait()
	return started
}

func TestClassesTakeTheWindowInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewScheduler(true)
		var clients []*client
		for _, class := range []Class{ClassPublic, ClassListed, ClassSigner} {
			clients = append(clients, startDownload(t.Context(), scheduler, class, len(content), 0))
		}
		public, listed, signer := clients[0], clients[1], clients[2]
		publicBytes := public.receivedBytes.Load()
		if actual := publicBytes + signer.receivedBytes.Load(); actual/chunkBytes != (windowBytesMin+signerReserveBytes)/chunkBytes+1 {
			t.Errorf("%d bytes left before the first pong, expected the window and the signers' reserve", actual)
		}
		for len(public.result) == 0 {
			if len(signer.result) == 0 && listed.receivedBytes.Load() > 0 || len(listed.result) == 0 && public.receivedBytes.Load() > publicBytes {
				t.Fatal("a class proceeded before a higher one had finished")
			}
			time.Sleep(PingInterval)
			scheduler.RecordPing()(0, 0)
			synctest.Wait()
		}
	})
}

func TestSuspensionEndsAfterItsTimeoutAndSparesSmallWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := NewScheduler(false), time.Now()
		startDownload(t.Context(), scheduler, ClassSigner, len(content), time.Hour)
		require.NoError(t, <-startDownload(t.Context(), scheduler, ClassPublic, bypassBytesMax, 0).result)
		require.Equal(t, 0, time.Since(startTime))
		require.NoError(t, scheduler.ReserveBytes(t.Context(), ClassListed, bypassBytesMax+1))
		require.Equal(t, suspensionTimeout, time.Since(startTime))
	})
}

func TestBlockedWriterSendsKeepalivesUntilItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeoutCause(t.Context(), 10*keepaliveInterval+time.Millisecond, io.ErrClosedPipe)
		defer cancel()
		blocked := startDownload(ctx, NewScheduler(true), ClassPublic, len(content), 0)
		require.Equal(t, true, errors.Is(<-blocked.result, io.ErrClosedPipe))
		require.Equal(t, (windowBytesMin/burstsPerWindow/chunkBytes+1)*chunkBytes+10*keepaliveBytes, blocked.receivedBytes.Load())
	})
}

func TestFewHistoryDownloadsProceedAtOnceAndStalledOnesLoseTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := NewScheduler(false), time.Now()
		for range 2 * historySlotCount {
			startDownload(t.Context(), scheduler, ClassHistory, len(content), time.Hour)
		}
		for range 3 * historySlotCount {
			require.NoError(t, <-startDownload(t.Context(), scheduler, ClassHistory, len(content), 0).result)
			require.Equal(t, 2*historySlotDuration, time.Since(startTime))
		}
	})
}

func TestUnreadSubmissionResultsOfAnUnlistedClientSuspendNoClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := NewScheduler(false), time.Now()
		startWrite(t.Context(), scheduler, Client{Class: ClassPublic}, ClassListed, len(content), time.Hour)
		require.NoError(t, <-startDownload(t.Context(), scheduler, ClassPublic, len(content), 0).result)
		require.Equal(t, 0, time.Since(startTime))
	})
}

func TestOneSignerKeySuspendsTheOtherClassesForAtMostHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sampleCount, sampleInterval = 1000, 100 * time.Millisecond
		scheduler, suspendedCount := NewScheduler(false), 0
		isSuspended := func() bool { return len(startDownload(t.Context(), scheduler, ClassPublic, chunkBytes, 0).result) == 0 }
		for range sampleCount {
			startWrite(t.Context(), scheduler, Client{Key: "stalled"}, ClassSigner, chunkBytes, time.Hour)
			if isSuspended() {
				suspendedCount++
			}
			time.Sleep(sampleInterval)
		}
		if limit := sampleCount/2 + int(quotaBurst/sampleInterval); suspendedCount > limit {
			t.Errorf("ClassPublic was suspended in %d of %d samples, expected at most %d", suspendedCount, sampleCount, limit)
		}
	})
}

func TestSignerWithShortWritesKeepsItsClassBesideAnExhaustedKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quotas := newSignerQuotas()
		for range 1000 {
			quotas.tryBeginWrite("stalled")
			endWrite, isAllowed := quotas.tryBeginWrite("honest")
			require.Equal(t, true, isAllowed)
			time.Sleep(100 * time.Millisecond)
			endWrite()
			time.Sleep(100 * time.Millisecond)
		}
	})
}

func TestSingleReplicaSendsLargeResponsesToFewUnlistedClientsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := NewReplicaScheduler(false), time.Now()
		for range historySlotCount {
			startDownload(t.Context(), scheduler, ClassPublic, len(content), time.Hour)
		}
		require.NoError(t, <-startDownload(t.Context(), scheduler, ClassPublic, chunkBytes, 0).result)
		require.NoError(t, <-startWrite(t.Context(), scheduler, Client{Class: ClassSigner}, ClassPublic, len(content), 0).result)
		require.Equal(t, 0, time.Since(startTime))
		for range 2 * historySlotCount {
			stream := scheduler.NewWriter(t.Context(), Client{Class: ClassPublic}, func() error { return nil })
			require.Value(stream.WrapOutput(ClassPublic, io.Discard).Write(content))
			require.Equal(t, historySlotDuration, time.Since(startTime))
		}
	})
}

func TestClientsTakeTurnsAtTheSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler, startTime := NewReplicaScheduler(false), time.Now()
		for range 20 * historySlotCount {
			startWrite(t.Context(), scheduler, Client{Key: "stalled", Class: ClassPublic}, ClassPublic, len(content), time.Hour)
		}
		require.NoError(t, <-startWrite(t.Context(), scheduler, Client{Key: "mirror", Class: ClassPublic}, ClassPublic, len(content), 0).result)
		require.Equal(t, historySlotDuration, time.Since(startTime))
	})
}

func TestFastReaderPrecedesStalledReadersAtManyAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		scheduler := NewReplicaScheduler(false)
		writeBlock := func() {
			startTime := time.Now()
			require.NoError(t, <-startWrite(t.Context(), scheduler, Client{Key: "mirror", Class: ClassPublic}, ClassPublic, len(content), 0).result)
			require.Equal(t, true, time.Since(startTime) <= historySlotDuration)
		}
		writeBlock()
		for range 10 {
			for index := range 20 * historySlotCount {
				startWrite(t.Context(), scheduler, Client{Key: fmt.Sprint(index), Class: ClassPublic}, ClassPublic, len(content), time.Hour)
			}
			writeBlock()
			time.Sleep(3 * time.Second)
		}
	})
}
