package scenario

import (
	"math/rand/v2"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Ids in protocol.NewDefaultCatalog.
const (
	assetCoin protocol.AssetID = 0

	marketKALCoin protocol.MarketID = 0
	marketKALUSD  protocol.MarketID = 1
	marketORECoin protocol.MarketID = 2
)

const unit = workload.Unit

// builder collects the lines of a built-in scenario, in any order of blocks.
type builder struct {
	shape  workload.Shape
	random *rand.Rand
	// base holds the genesis and the background trading, if any.
	base  *workload.Trace
	lines []workload.Line

	// nodes lists all nodes in an order that the seed selects.
	nodes []int
	// spareCount is how many nodes can fail while the others still reach the threshold: 29 of 100.
	spareCount int
}

func newBuilder(shape workload.Shape, seed uint64) *builder {
	random := rand.New(rand.NewPCG(seed, 0))
	return &builder{
		shape: shape, random: random, nodes: random.Perm(shape.Nodes),
		spareCount: countSpareNodes(shape.Nodes),
		base: &workload.Trace{
			Genesis: workload.NewGenesis(shape.Traders, 10_000_000*unit, shape.Nodes, 5_000*unit),
			Blocks:  func(func(workload.Block, error) bool) {},
		},
	}
}

func countSpareNodes(nodeCount int) int {
	thresholdBasisPoints := int(protocol.NewDefaultParameters()[protocol.ThresholdBasisPoints])
	return nodeCount - nodeCount*thresholdBasisPoints/protocol.BasisPointsPerUnit - 1
}

// selectGroup returns spareCount nodes. Consecutive groups are disjoint and wrap around.
func (b *builder) selectGroup(groupIndex int) []int {
	group := make([]int, b.spareCount)
	for offset := range group {
		group[offset] = b.nodes[(groupIndex*b.spareCount+offset)%len(b.nodes)]
	}
	return group
}

// selectBlockingGroup returns group 0 and one more node: the fewest whose failure stops payouts.
func (b *builder) selectBlockingGroup() []int { return b.nodes[:b.spareCount+1] }

// selectLastNode returns a node that is in neither the blocking group nor the first three groups.
func (b *builder) selectLastNode() int { return b.nodes[len(b.nodes)-1] }

func (b *builder) addLine(block int, line workload.Line) {
	line.Block = uint64(block)
	b.lines = append(b.lines, line)
}

func (b *builder) addControl(block int, op workload.Op, control workload.Control) {
	b.addLine(block, workload.Line{Op: op, Control: &control})
}

func (b *builder) addFault(block int, op workload.Op, nodes ...int) {
	b.addControl(block, op, workload.Control{Nodes: nodes})
}

func (b *builder) addFork(block, depth int, mode string) {
	b.addControl(block, workload.OpFork, workload.Control{Depth: depth, Mode: mode})
}

// addTransfer adds a deposit or a withdrawal of COIN.
func (b *builder) addTransfer(block int, op workload.Op, trader int, amount uint64) {
	b.addLine(block, workload.Line{Op: op, Trader: trader, Asset: assetCoin, Amount: amount})
}

// addOrder adds a GTC order with a new id.
func (b *builder) addOrder(block, trader int, market protocol.MarketID, side protocol.Side, price, quantity uint64) {
	b.addLine(block, workload.Line{
		Op: workload.OpOrder, Trader: trader, ID: uint64(len(b.lines)),
		Market: market, Side: side, Price: price, Quantity: quantity,
	})
}

// expect requires metric to equal value over the blocks from first to last.
func (b *builder) expect(metric string, first, last, value int) {
	b.addExpectation(metric, first, last, new(uint64(value)), new(uint64(value)))
}

func (b *builder) expectAt(metric string, block, value int) { b.expect(metric, block, block, value) }

func (b *builder) expectAtMost(metric string, first, last, valueMax int) {
	b.addExpectation(metric, first, last, nil, new(uint64(valueMax)))
}

func (b *builder) expectAtLeast(metric string, first, last, valueMin int) {
	b.addExpectation(metric, first, last, new(uint64(valueMin)), nil)
}

func (b *builder) addExpectation(metric string, first, last int, valueMin, valueMax *uint64) {
	b.addControl(last, workload.OpExpect, workload.Control{
		Metric: metric, FromBlock: uint64(first), Min: valueMin, Max: valueMax,
	})
}

// countBlocks returns how many blocks transferCount transfers fill.
func countBlocks(transferCount int) int {
	return (transferCount + ledger.TransfersPerBlockMax - 1) / ledger.TransfersPerBlockMax
}
