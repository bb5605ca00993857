package background_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const urgentWaitTimeout = 3 * time.Second

func TestOrdinaryReplaysRunInTurnWithoutPreemption(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slot, start, results := background.NewSlot(nil), time.Now(), make(chan error)
		for range 3 {
			go func() {
				results <- slot.RunReplay(t.Context(), func(ctx context.Context) error {
					wait.Sleep(ctx, time.Minute)
					return ctx.Err()
				})
			}()
		}
		for index := range 3 {
			require.NoError(t, <-results)
			require.Equal(t, time.Duration(index+1)*time.Minute, time.Since(start))
		}
	})
}

func TestUrgentReplayPreemptsOthersAndWaitsForThemOnlyUntilItsTimeout(t *testing.T) {
	for stopDelay, expectedDelay := range map[time.Duration]time.Duration{
		time.Second: 1100 * time.Millisecond, time.Minute: 3 * time.Second, 2 * time.Hour: 3 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			slot, startTime, results := background.NewSlot(nil), time.Now(), make(chan error, 2)
			go func() {
				results <- slot.RunReplay(t.Context(), func(ctx context.Context) error {
					<-ctx.Done()
					time.Sleep(stopDelay)
					return ctx.Err()
				})
				results <- slot.RunReplay(t.Context(), func(context.Context) error { return nil })
			}()
			synctest.Wait()
			slot.RunUrgentReplay(urgentWaitTimeout, func() {
				require.Equal(t, expectedDelay, time.Since(startTime))
				time.Sleep(time.Hour)
				require.Equal(t, true, len(results) < 2)
			})
			require.Equal(t, true, errors.Is(<-results, background.ErrPreempted))
			require.NoError(t, <-results)
		})
	}
}
