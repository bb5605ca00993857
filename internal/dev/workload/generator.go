package workload

import (
	"math"
	"math/rand/v2"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	setupOrdersPerBlock   = 25_000
	setupDepositsPerBlock = ledger.TransfersPerBlockMax
	burstLengthBlocks     = 3
	// zipfOffset flattens the head of the distribution, so that no trader exceeds one account's share of the limit.
	zipfOffset = 10
	// generatedBalance is large enough that the busiest trader does not exhaust an asset.
	generatedBalance = 20_000_000 * Unit
	// collateralPerOrder keeps the generated bids at about half of the limit.
	collateralPerOrder = 20 * Unit
	generatedBondMin   = 5_000 * Unit
	// ordersMaxFactor leaves room for the remainders of takers, which rest beyond Shape.RestingOrders.
	ordersMaxFactor = 3
)

// GenerateTrading returns the trace that seed selects for a valid shape.
func GenerateTrading(shape Shape, seed uint64) *Trace {
	bond := max(generatedBondMin, Amount(shape.RestingOrders*collateralPerOrder/max(shape.Nodes/2, 1)))
	genesis := NewGenesis(shape.Traders, generatedBalance, shape.Nodes, bond)
	if ordersMax := uint64(ordersMaxFactor * shape.RestingOrders); ordersMax > protocol.NewDefaultParameters()[protocol.OrdersMax] {
		genesis.Parameters = map[string]uint64{protocol.OrdersMax.String(): ordersMax}
	}
	return &Trace{Genesis: genesis, Blocks: func(yield func(Block, error) bool) {
		generator := NewGenerator(shape, seed, 1)
		for height := range uint64(shape.CountSetupBlocks() + shape.Blocks) {
			if !yield(generator.GenerateBlock(height+1), nil) {
				return
			}
		}
	}}
}

// Generator produces a trading workload one block at a time. It runs no matching engine, so it
// sometimes cancels an order that has been filled, as real traders do.
type Generator struct {
	shape  Shape
	seed   uint64
	random *rand.Rand
	zipf   *rand.Zipf

	// quotes holds the market makers' open orders, and orders all others.
	quotes, orders []openOrder
	nextOrderID    uint64
	depositors     depositors
	bursts, forks  schedule

	block     Block
	midPrices [protocol.MarketsMax]float64
}

// NewGenerator returns a generator for a valid shape. Its order ids ascend from firstOrderID.
func NewGenerator(shape Shape, seed, firstOrderID uint64) *Generator {
	random := rand.New(rand.NewPCG(seed, firstOrderID))
	return &Generator{
		shape: shape, seed: seed, random: random, nextOrderID: firstOrderID,
		zipf:       rand.NewZipf(random, shape.ZipfExponent, zipfOffset, uint64(shape.Traders-1)),
		depositors: newDepositors(shape.Traders),
		bursts:     schedule{share: shape.BurstShare, length: burstLengthBlocks},
		forks:      schedule{share: shape.ForkShare, length: 1},
	}
}

// GenerateBlock returns the next block of the workload with the given height.
func (g *Generator) GenerateBlock(height uint64) Block {
	g.block = Block{Height: height, Lines: make([]Line, 0, g.shape.OperationsPerBlock+int(g.shape.TransfersPerBlock)+2)}
	for market := range catalog.Markets {
		g.midPrices[market] = computeMidPrice(g.seed, market, height, g.shape.Volatility)
	}
	if missing := g.shape.RestingOrders - len(g.quotes) - len(g.orders); missing > 0 {
		g.addSetupDeposits()
		g.addSetupOrders(min(missing, setupOrdersPerBlock))
		return g.block
	}
	if g.forks.advance(g.random) {
		depth := min(1+g.random.Uint64N(ledger.FinalityDepth), height-1)
		g.addLine(Line{Op: OpFork, Control: &Control{Depth: int(depth)}})
	}
	factor := 1.0
	if g.bursts.advance(g.random) {
		factor = g.shape.BurstFactor
	}
	for range int(g.shape.TransfersPerBlock*factor + g.random.Float64()) {
		g.addTransfer()
	}
	for end := len(g.block.Lines) + int(float64(g.shape.OperationsPerBlock)*factor); len(g.block.Lines) < end; {
		g.addTradingAction()
	}
	return g.block
}

func (g *Generator) addLine(line Line) {
	line.Block = g.block.Height
	g.block.Lines = append(g.block.Lines, line)
}

func (g *Generator) drawBool(probability float64) bool { return g.random.Float64() < probability }

// schedule selects a share of the blocks: one run of length blocks at a random offset in each
// period. Independent draws could leave a short trace with no burst or fork at all.
type schedule struct {
	share           float64
	length          int
	position, start int
}

// advance reports whether the next block is selected.
func (s *schedule) advance(random *rand.Rand) bool {
	if s.share == 0 {
		return false
	}
	period := int(math.Round(min(float64(s.length)/s.share, HeightMax)))
	s.position %= period
	if s.position == 0 {
		s.start = random.IntN(period - s.length + 1)
	}
	s.position++
	return s.position > s.start && s.position <= s.start+s.length
}
