package ingress

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
)

const (
	bytesPerSecond = 6_000_000
	runSeconds     = 60
)

// startUploads keeps connectionCount copies of upload waiting, and returns the counter of their admitted bytes.
func startUploads(ctx context.Context, queue *Queue, connectionCount int, upload Upload, afterAdmission func()) *atomic.Int64 {
	admittedBytes := new(atomic.Int64)
	for range connectionCount {
		go func() {
			for ctx.Err() == nil {
				if queue.WaitForAdmission(ctx, upload) == nil {
					admittedBytes.Add(int64(upload.BodyBytes))
					afterAdmission()
				}
			}
		}()
	}
	return admittedBytes
}

func expectShare(t *testing.T, admittedBytes int64, shareMin, shareMax float64) {
	t.Helper()
	if share := float64(admittedBytes) / (runSeconds * bytesPerSecond); share < shareMin || share > shareMax {
		t.Errorf("the share of the rate is %.3f, expected %g to %g", share, shareMin, shareMax)
	}
}

func TestConnectionsBuyNoShareAndASmallUploadOvertakesThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(bytesPerSecond)
		filler := startUploads(t.Context(), queue, 100, Upload{ClientKey: "filler", BodyBytes: 100_000}, func() {})
		other := startUploads(t.Context(), queue, 2, Upload{ClientKey: "other", BodyBytes: 50_000}, func() {})
		for range runSeconds {
			startTime := time.Now()
			require.NoError(t, queue.WaitForAdmission(t.Context(), Upload{ClientKey: "filler", BodyBytes: 200}))
			if delay := time.Since(startTime); delay > 100*time.Millisecond {
				t.Errorf("a small upload waited %s", delay)
			}
			time.Sleep(time.Second - time.Since(startTime))
		}
		expectShare(t, other.Load(), 0.45, 0.55)
		expectShare(t, filler.Load()+other.Load(), 0.99, 1.01)
	})
}

func TestListedClientHasALargerShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewQueue(bytesPerSecond)
		startUploads(t.Context(), queue, 4, Upload{ClientKey: "filler", BodyBytes: 100_000}, func() {})
		listed := startUploads(t.Context(), queue, 4, Upload{ClientKey: "gateway", IsListed: true, BodyBytes: 100_000}, func() {})
		time.Sleep(runSeconds * time.Second)
		expectShare(t, listed.Load(), 0.92, 0.96)
	})
}

func TestFullQueueRefusesItsLastUploadAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, large, startTime := NewQueue(1000), Upload{BodyBytes: BodyBytesMax}, time.Now()
		results := make(chan error, queueLengthMax+2)
		for range cap(results) {
			go func() { results <- queue.WaitForAdmission(t.Context(), large) }()
			synctest.Wait()
		}
		require.NoError(t, <-results)
		require.Equal(t, true, errors.Is(<-results, ErrOverloaded))
		require.Equal(t, 0, time.Since(startTime))
		require.NoError(t, queue.WaitForAdmission(t.Context(), Upload{BodyBytes: 200}))
	})
}

func TestBusyReplicasTogetherUseTheLeadersRate(t *testing.T) {
	for busyCount := 1; busyCount <= 3; busyCount++ {
		t.Run(fmt.Sprint(busyCount), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				shares, upload := NewShares(bytesPerSecond, func() int { return 3 }), Upload{BodyBytes: 100_000}
				var counters []*atomic.Int64
				for index := range busyCount {
					queue := NewQueue(bytesPerSecond)
					counters = append(counters, startUploads(t.Context(), queue, 4, upload, func() {
						queue.SetRate(shares.RecordUpload(index, upload.BodyBytes))
					}))
				}
				time.Sleep(runSeconds * time.Second)
				var totalBytes int64
				for _, counter := range counters {
					expectShare(t, counter.Load(), 0.33, 1.02)
					totalBytes += counter.Load()
				}
				expectShare(t, totalBytes, 0.98, 1.03)
			})
		})
	}
}
