package workload

import (
	"cmp"
	"context"
	"iter"

	"github.com/kaldera-market/kaldera/protocol"
)

// Bounds on a trace.
const (
	NodesMax   = 512
	TradersMax = 20_000_000
	HeightMax  = 10_000_000
	// LinesPerBlockMax exceeds the number of transactions that fit in a ledger block.
	LinesPerBlockMax = 2_000_000
	// DelayMsMax is one hour.
	DelayMsMax = 3_600_000
)

// catalog has the primary assets and markets of every trace.
var catalog = protocol.NewDefaultCatalog()

// Trace is a genesis and the lines that follow it.
type Trace struct {
	Genesis Genesis
	// Blocks yields every height from 1 to that of the last line, empty blocks included, and stops
	// after an error. Each iteration starts from the beginning.
	Blocks iter.Seq2[Block, error]
}

// Block holds the lines of one height, in order.
type Block struct {
	Height uint64
	Lines  []Line
}

// Line is one operation of a trace. Op selects the fields that apply. Amounts are in base units.
//
// A trace may hold operations that the exchange must reject. A symbol or a number that the wire
// format cannot express becomes a value that it can express and that is never valid.
type Line struct {
	Block       uint64
	Op          Op
	Asset       protocol.AssetID
	Market      protocol.MarketID
	Side        protocol.Side
	TimeInForce protocol.TimeInForce
	// Type is protocol.StopOrder for an order with a trigger price, and otherwise protocol.LimitOrder.
	Type         protocol.OrderType
	Trader       int
	Node         int
	ID           uint64
	Amount       uint64
	Price        uint64
	Quantity     uint64
	TriggerPrice uint64
	Memo         string
	// Swap is set exactly for OpSwap.
	Swap *SwapTerms
	// Listing is set exactly for OpListToken.
	Listing *Listing
	// Control is set exactly when Op.IsControl. It is a pointer to keep the other lines small.
	*Control
}

// SwapTerms holds the fields that only a swap has.
type SwapTerms struct {
	Markets []protocol.MarketID
	Minimum uint64
}

// Control holds the fields of a fault or an expectation.
type Control struct {
	Nodes   []int
	Sides   [][]int
	Depth   int
	DelayMs uint64
	Mode    string
	// Count is the number of a filler's accounts, or of downloads.
	Count int
	// Metric, measured over the blocks from FromBlock to the line's block, must be within Min and Max.
	Metric    string
	FromBlock uint64
	Min       *uint64
	Max       *uint64
}

// WithLines returns a trace in which each of lines precedes t's lines of the same block. Lines of
// one block keep their order.
func (t *Trace) WithLines(lines []Line) *Trace {
	linesByHeight := make(map[uint64][]Line)
	var lastHeight uint64
	for _, line := range lines {
		linesByHeight[line.Block] = append(linesByHeight[line.Block], line)
		lastHeight = max(lastHeight, line.Block)
	}
	return &Trace{Genesis: t.Genesis, Blocks: func(yield func(Block, error) bool) {
		var height uint64
		for block, err := range t.Blocks {
			if added := linesByHeight[block.Height]; len(added) > 0 {
				block.Lines = append(added[:len(added):len(added)], block.Lines...)
			}
			if !yield(block, err) || err != nil {
				return
			}
			height = block.Height
		}
		for height++; height <= lastHeight; height++ {
			if !yield(Block{Height: height, Lines: linesByHeight[height]}, nil) {
				return
			}
		}
	}}
}

// WithContext returns a trace that ends with ctx's error once ctx has ended.
func (t *Trace) WithContext(ctx context.Context) *Trace {
	return &Trace{Genesis: t.Genesis, Blocks: func(yield func(Block, error) bool) {
		for block, err := range t.Blocks {
			err = cmp.Or(err, context.Cause(ctx))
			if !yield(block, err) || err != nil {
				return
			}
		}
	}}
}
