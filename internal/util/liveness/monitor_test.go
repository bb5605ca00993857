package liveness

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	interval  = 250 * time.Millisecond
	faultTime = 10 * time.Second
	silent    = time.Hour
)

// The clock is simulated, so the durations are exact.
func TestMonitorReplacesOnlyASilentServerWithAnOverdueStream(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		// Server 0 has initialRoundTrip until faultTime. The stream then ends, unless keepsStreaming.
		initialRoundTrip time.Duration
		roundTrips       []time.Duration
		keepsStreaming   bool
		expectedIndexes  []int
		expectedDelayMax time.Duration
	}{
		"stopped":                      {roundTrips: []time.Duration{silent, 220 * ms, ms}, expectedIndexes: []int{1}, expectedDelayMax: time.Second},
		"two are stopped":              {roundTrips: []time.Duration{silent, silent, 80 * ms}, expectedIndexes: []int{2}, expectedDelayMax: time.Second},
		"the other is distant":         {roundTrips: []time.Duration{silent, 900 * ms}, expectedIndexes: []int{1}, expectedDelayMax: 1700 * ms},
		"all are stopped":              {roundTrips: []time.Duration{silent, silent}},
		"election":                     {roundTrips: []time.Duration{ms, ms}},
		"loaded":                       {roundTrips: []time.Duration{490 * ms, ms}},
		"distant":                      {initialRoundTrip: 400 * ms, roundTrips: []time.Duration{1500 * ms, ms}},
		"streaming without any answer": {roundTrips: []time.Duration{silent, ms}, keepsStreaming: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				startTime, activeIndex := time.Now(), 0
				var indexes []int
				Monitor{
					ServerCount: len(test.roundTrips), Interval: interval, GetActiveIndex: func() int { return activeIndex },
					GetProgress: func() Progress {
						if test.keepsStreaming {
							return Progress{PartialBytes: int64(time.Since(startTime))}
						}
						return Progress{ItemCount: uint64(min(time.Since(startTime), faultTime) / interval)}
					},
					Ping: func(ctx context.Context, index int) error {
						if time.Since(startTime) < faultTime {
							wait.Sleep(ctx, test.initialRoundTrip)
						} else {
							wait.Sleep(ctx, test.roundTrips[index])
						}
						return ctx.Err()
					},
					Replace: func(_, newIndex int) {
						if delay := time.Since(startTime) - faultTime; delay > test.expectedDelayMax {
							t.Errorf("the server was replaced after %s, expected at most %s", delay, test.expectedDelayMax)
						}
						activeIndex, indexes = newIndex, append(indexes, newIndex)
					},
				}.Run(ctx)
				require.Equal(t, test.expectedIndexes, indexes)
			})
		})
	}
}

func TestServerThatOnlyAnswersPingsDisplacesASlowOneOnceForEachItem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 3*faultTime)
		defer cancel()
		startTime, replacementCount := time.Now(), 0
		Monitor{
			ServerCount: 2, Interval: interval, GetActiveIndex: func() int { return 0 }, // The caller returns to the slow server.
			GetProgress: func() Progress { return Progress{ItemCount: uint64(time.Since(startTime) / faultTime)} },
			Ping: func(ctx context.Context, index int) error {
				wait.Sleep(ctx, time.Duration(1-index)*silent)
				return ctx.Err()
			},
			Replace: func(int, int) { replacementCount++ },
		}.Run(ctx)
		require.Equal(t, 3, replacementCount)
	})
}
