package history

import (
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestVolumeExceeds64Bits(t *testing.T) {
	trades := slices.Repeat([]Trade{{Price: 1, Quantity: protocol.AmountMax}}, 32)
	if actual, expected := summarizeTrades(trades)[0].Volume.Format(3), "36893488147419103.232"; actual != expected {
		t.Errorf("volume is %s, expected %s", actual, expected)
	}
}

func TestExpiredCandlesAreDeleted(t *testing.T) {
	store := New(newHarness(t, 0).options)
	database, err := openDatabase(&store.options, ledger.Hash{}, store.reportFailure)
	if err != nil {
		t.Fatal(err)
	}
	defer database.pebble.Close()
	minutes := []uint64{1, 2, 50, CandlesRetained + 10, CandlesRetained + 11, CandlesRetained + 12}
	var openTimesMs []uint64
	for index, minute := range minutes {
		block := &indexedBlock{candles: summarizeTrades([]Trade{{Sequence: minute, Price: 1, Quantity: 1}})}
		block.Height, block.TimestampMs = uint64(index+1), minute*uint64(Minute)
		if err := database.saveBlock(block); err != nil {
			t.Fatal(err)
		}
		openTimesMs = append(openTimesMs, block.TimestampMs)
	}
	candles, err := loadCandles(database.pebble, CandleQuery{Interval: Minute, BeforeMs: math.MaxUint64, CountMax: 100})
	if actual := slices.Sorted(maps.Keys(candles)); err != nil || !slices.Equal(actual, openTimesMs[2:]) {
		t.Errorf("candles open at %v (error %v), expected %v", actual, err, openTimesMs[2:])
	}
}
