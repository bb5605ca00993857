package wait

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestSignalsCoalesceAndWaitsEndWithContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		signal := NewSignal()
		signal.Send()
		signal.Send()
		if !Sleep(ctx, time.Second) || !signal.Receive(ctx) {
			t.Error("a wait failed before the context ended")
		}
		if signal.Receive(ctx) || Sleep(ctx, time.Hour) {
			t.Error("a wait succeeded without a signal or its full duration")
		}
	})
}
