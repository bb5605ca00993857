package workload

import (
	"errors"
	"fmt"
)

// Shape describes a generated trading workload. A share is a fraction from 0 to 1.
type Shape struct {
	Nodes   int
	Traders int
	// FillerAccounts becomes Genesis.FillerAccounts.
	FillerAccounts int
	// Blocks counts the blocks after the setup blocks, which fund traders and place RestingOrders.
	Blocks        int
	RestingOrders int
	// OperationsPerBlock counts orders and cancels, and TransfersPerBlock is the mean number of
	// deposits and withdrawals. Both apply outside bursts.
	OperationsPerBlock int
	TransfersPerBlock  float64
	// BurstShare of the blocks carry BurstFactor times the load.
	BurstShare  float64
	BurstFactor float64
	// ZipfExponent, above 1, sets how much of the activity comes from the busiest traders.
	ZipfExponent float64
	// HotMarketShare of the orders go to KAL/COIN; the others spread evenly over the other markets.
	HotMarketShare float64
	// TakerShare of the orders cross the spread, and SweepShare of those take many price levels.
	TakerShare float64
	SweepShare float64
	// MarketMakerShare of the other orders replace a market maker's quote near the spread; the rest
	// replace an order anywhere in the book.
	MarketMakerShare float64
	// PriceLevelCount, unless 0, concentrates the resting orders in that many ticks on each side of the mid price.
	PriceLevelCount int
	// SweepOrderCount, unless 0, is the mean number of orders that a sweep fills. As many new ones precede it.
	SweepOrderCount int
	// Volatility bounds the natural logarithm of a mid price relative to the genesis price.
	Volatility float64
	// ForkShare of the blocks replace the one or two blocks before them.
	ForkShare float64
}

// NewSteadyShape returns ten minutes of Kaldera Market's load, with forks. With bursts it averages
// 69 orders and 1.7 transfers a block.
func NewSteadyShape() Shape {
	return Shape{
		Nodes: 25, Traders: 40_000, Blocks: 200, RestingOrders: 5_000,
		OperationsPerBlock: 120, TransfersPerBlock: 1.57, BurstShare: 0.05, BurstFactor: 3,
		ZipfExponent: 1.1, HotMarketShare: 0.7, TakerShare: 0.1, SweepShare: 0.01, MarketMakerShare: 0.6,
		Volatility: 0.01, ForkShare: 0.02,
	}
}

// NewDayShape returns a whole day of Kaldera Market: about 2 million orders and 50,000 transfers.
func NewDayShape() Shape {
	shape := NewSteadyShape()
	shape.Blocks, shape.ForkShare = 28_800-shape.CountSetupBlocks(), 0.01
	return shape
}

// NewLargeShape returns a million traders and resting orders, and 30,000 operations a block.
func NewLargeShape() Shape {
	shape := NewSteadyShape()
	shape.Nodes, shape.Traders, shape.RestingOrders = 100, 1_000_000, 1_000_000
	shape.OperationsPerBlock, shape.TransfersPerBlock = 30_000, 100
	shape.TakerShare, shape.ForkShare = 0.05, 0
	return shape
}

// NewDeepShape is the large shape with long queues at few prices, cancels anywhere in them, and sweeps that
// make about one fill for every three operations.
func NewDeepShape() Shape {
	shape := NewLargeShape()
	shape.Blocks = 100
	shape.PriceLevelCount = 10
	shape.SweepOrderCount = 1_000
	shape.TakerShare = 0.001
	shape.SweepShare = 1
	shape.MarketMakerShare = 0.1
	shape.ZipfExponent = 1.001
	shape.Volatility = 0
	return shape
}

// CountSetupBlocks returns the number of blocks that place the resting orders.
func (s Shape) CountSetupBlocks() int {
	return (s.RestingOrders + setupOrdersPerBlock - 1) / setupOrdersPerBlock
}

// Validate returns an error that names each value outside its range.
func (s Shape) Validate() error {
	return errors.Join(
		validateRange("nodes", s.Nodes, 1, NodesMax),
		validateRange("traders", s.Traders, 2, TradersMax),
		validateRange("blocks", s.Blocks, 0, HeightMax/2),
		validateRange("resting orders", s.RestingOrders, 2, 20_000_000),
		validateRange("operations per block", s.OperationsPerBlock, 0, LinesPerBlockMax/2),
		validateRange("operations in a burst block", float64(s.OperationsPerBlock)*s.BurstFactor, 0, LinesPerBlockMax*0.9),
		validateRange("transfers per block", s.TransfersPerBlock, 0, 5_000),
		validateRange("burst share", s.BurstShare, 0, 1),
		validateRange("burst factor", s.BurstFactor, 1, 20),
		validateRange("Zipf exponent", s.ZipfExponent, 1.001, 5),
		validateRange("hot market share", s.HotMarketShare, 0, 1),
		validateRange("taker share", s.TakerShare, 0, 1),
		validateRange("sweep share", s.SweepShare, 0, 1),
		validateRange("market maker share", s.MarketMakerShare, 0, 1),
		validateRange("price level count", s.PriceLevelCount, 0, 50),
		validateRange("sweep order count", s.SweepOrderCount, 0, 50_000),
		validateRange("volatility", s.Volatility, 0, 1),
		validateRange("fork share", s.ForkShare, 0, 1),
	)
}

func validateRange[T int | float64](name string, value, valueMin, valueMax T) error {
	if value >= valueMin && value <= valueMax {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, valueMin, valueMax)
}
