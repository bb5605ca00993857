package background_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/node/background"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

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
