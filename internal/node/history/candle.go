package history

import (
	"encoding/binary"
	"maps"
	"math/big"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

// Interval is the length of a candle in milliseconds.
type Interval uint64

// The shortest and the longest Interval.
const (
	Minute Interval = 60_000
	Day             = 1440 * Minute
)

// candlesRetained is the number of past intervals of each length whose candles the store keeps.
const candlesRetained = 100_000

// Intervals holds the stored intervals by name.
var Intervals = map[string]Interval{
	"1m": Minute, "5m": 5 * Minute, "15m": 15 * Minute, "1h": 60 * Minute, "4h": 240 * Minute, "1d": Day,
}

var intervalLengths = slices.Sorted(maps.Values(Intervals))

// GetOpenTimeMs returns the start of the interval that holds timestampMs.
func (i Interval) GetOpenTimeMs(timestampMs uint64) uint64 {
	return timestampMs - timestampMs%uint64(i)
}

// Volume is a sum of amounts. It has 128 bits because the same units can trade any number of times.
type Volume struct{ high, low uint64 }

func (v *Volume) add(other Volume) {
	var carry uint64
	v.low, carry = bits.Add64(v.low, other.low, 0)
	v.high += other.high + carry
}

// Format returns v as decimal text, like protocol.FormatAmount.
func (v Volume) Format(decimals uint8) string {
	units := new(big.Int).SetBytes(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, v.high), v.low))
	return new(big.Rat).SetFrac(units, new(big.Int).SetUint64(protocol.ComputeScale(decimals))).FloatString(int(decimals))
}

// Candle summarizes trades of one market. The zero value summarizes none.
type Candle struct {
	OpenTimeMs             uint64
	Open, High, Low, Close uint64
	Volume, CoinVolume     Volume
	TradeCount             uint64
	// The sequence numbers of the trades that set Open and Close make Merge commutative.
	openSequence, closeSequence uint64
}

func (c *Candle) codeFields(coder *coder) {
	coder.codeUints(&c.OpenTimeMs, &c.Open, &c.High, &c.Low, &c.Close, &c.Volume.high, &c.Volume.low,
		&c.CoinVolume.high, &c.CoinVolume.low, &c.TradeCount, &c.openSequence, &c.closeSequence)
}

// Merge adds the trades of other, which has at least one and none in common with c.
func (c *Candle) Merge(other Candle) {
	isEmpty := c.TradeCount == 0
	if isEmpty || other.openSequence < c.openSequence {
		c.Open, c.openSequence = other.Open, other.openSequence
	}
	if isEmpty || other.closeSequence > c.closeSequence {
		c.Close, c.closeSequence = other.Close, other.closeSequence
	}
	if isEmpty || other.Low < c.Low {
		c.Low = other.Low
	}
	c.High = max(c.High, other.High)
	c.Volume.add(other.Volume)
	c.CoinVolume.add(other.CoinVolume)
	c.TradeCount += other.TradeCount
}

// summarizeTrades returns a candle for each market up to the highest one that has a trade.
func summarizeTrades(trades []Trade) (candles []Candle) {
	for index := range trades {
		trade := &trades[index]
		for len(candles) <= int(trade.Market) {
			candles = append(candles, Candle{})
		}
		candles[trade.Market].Merge(Candle{
			Open: trade.Price, High: trade.Price, Low: trade.Price, Close: trade.Price, TradeCount: 1,
			Volume: Volume{low: trade.Quantity}, CoinVolume: Volume{low: trade.Value},
			openSequence: trade.Sequence, closeSequence: trade.Sequence,
		})
	}
	return candles
}

// CandleQuery selects the newest, or the oldest, CountMax candles with FromMs <= OpenTimeMs < BeforeMs.
type CandleQuery struct {
	Market           protocol.MarketID
	Interval         Interval
	FromMs, BeforeMs uint64
	CountMax         int
	IsAscending      bool
}

// GetCandleCoverage says for which blocks the view has the candles of interval.
func (v *View) GetCandleCoverage(interval Interval) api.Coverage {
	coverage := v.GetCoverage()
	if nowMs, retainedMs := v.Head().TimestampMs, candlesRetained*uint64(interval); nowMs > retainedMs {
		if height := v.FindFirstHeightAt(ClassBlocks, nowMs-retainedMs); height > coverage.RetainedFrom {
			coverage.Pruned, coverage.RetainedFrom = true, height
		}
	}
	return coverage
}
