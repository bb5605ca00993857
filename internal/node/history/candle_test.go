package history

import (
	"math"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestVolumeExceeds64Bits(t *testing.T) {
	trades := slices.Repeat([]Trade{{Price: 1, Quantity: protocol.AmountMax}}, 32)
	if actual, expected := summarizeTrades(trades)[0].Volume.Format(3), "36893488147419103.232"; actual != expected {
		t.Errorf("volume is %s, expected %s", actual, expected)
	}
}

func TestExpiredCandlesAreDeletedAndDisclosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t, 0)
		h.options.BytesMax = 16 << 10 // Each block closes a segment.
		h.startStore()
		var openTimesMs []uint64
		const later = candlesRetained + 3*candlesPerFile
		for _, minute := range []uint64{1, 2, 4 * candlesPerFile, later, later + 1, later + 2, later + 3} {
			block := h.ApplyBlock()
			block.Source.TimestampMs, block.Trades = minute*uint64(Minute), []event.Trade{{Cause: event.NoCause, Sequence: minute}}
			h.store.indexEvents(block)
			openTimesMs = slices.Insert(openTimesMs, 0, block.Source.TimestampMs)
		}
		h.waitUntilSaved()
		h.readView(func(view *View) {
			candles := view.ListCandles(CandleQuery{Interval: Minute, BeforeMs: math.MaxUint64, CountMax: 100})
			hasOpenTime := func(candle Candle, openTimeMs uint64) bool { return candle.OpenTimeMs == openTimeMs }
			if !slices.EqualFunc(candles, openTimesMs[:5], hasOpenTime) {
				t.Errorf("candles are %+v, expected open times %v", candles, openTimesMs[:5])
			}
			minutes, hours := view.GetCandleCoverage(Minute), view.GetCandleCoverage(60*Minute)
			if !minutes.Pruned || minutes.RetainedFrom != 3 || hours.Pruned {
				t.Errorf("coverage is %+v for minutes and %+v for hours, expected only minutes to start at block 3", minutes, hours)
			}
		})
	})
}
