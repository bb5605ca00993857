package workload

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/ledgersim"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newSmallShape() Shape {
	shape := NewSteadyShape()
	shape.Nodes, shape.Traders, shape.Blocks, shape.RestingOrders = 4, 2_000, 100, 2_000
	return shape
}

// replayTrace runs trace through an in-memory ledger and the exchange. The ledger must accept every line.
func replayTrace(t *testing.T, trace *Trace, inspect func(*event.Block)) (*Network, *replay.Chain) {
	t.Helper()
	network, err := NewNetwork(trace.Genesis, 1)
	if err != nil {
		t.Fatal(err)
	}
	base, err := ledgersim.New(network.Ledger, network.Producer, ledgersim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	chain, err := replay.New(network.Exchange)
	if err != nil {
		t.Fatal(err)
	}
	translator, sequences := NewTranslator(network), make(map[ledger.Address]uint64)
	for block, err := range trace.WithLines(network.CandidateBonds).Blocks {
		if err != nil {
			t.Fatal(err)
		}
		for _, request := range translator.TranslateLines(block.Lines) {
			sender := request.Key.Address()
			result := base.SubmitTrusted(&ledger.SignedTransaction{
				ChainID: network.ChainID,
				Transaction: ledger.Transaction{
					Sender: sender, Lane: request.Lane, Sequence: sequences[sender], Operations: request.Operations,
				},
				Signatures: []ledger.KeySignature{{Key: request.Key.PublicKey()}},
			})[0]
			sequences[sender]++
			if !result.IsPending() {
				t.Fatalf("block %d: the ledger refused a transaction: %+v", block.Height, result)
			}
		}
		events, err := chain.Apply(base.ProduceBlock(block.Height).Encoded)
		if err != nil {
			t.Fatal(err)
		}
		inspect(events)
	}
	return network, chain
}

func TestGeneratedOperationsAreMostlyValid(t *testing.T) {
	var operationCount, tradeCount, payoutCount, rejectionCount int
	replayTrace(t, GenerateTrading(newSmallShape(), 5), func(block *event.Block) {
		operationCount += block.OperationCount
		tradeCount += len(block.Trades)
		payoutCount += len(block.Queued)
		rejectionCount += len(block.Rejections)
		for _, rejection := range block.Rejections {
			if reason := rejection.Reason; reason == protocol.ReasonInsufficientBalance ||
				reason == protocol.ReasonCustodyLimit {
				t.Fatalf("block %d rejects an operation with %s", block.Height, reason)
			}
		}
	})
	if rejectionCount*20 > operationCount || tradeCount*50 < operationCount || payoutCount < 50 {
		t.Errorf("%d operations gave %d rejections, %d trades and %d payouts",
			operationCount, rejectionCount, tradeCount, payoutCount)
	}
}

func TestSteadyShapeHasKalderaLoad(t *testing.T) {
	shape := NewSteadyShape()
	shape.Blocks = 1_200
	blocks, _ := collectBlocks(GenerateTrading(shape, 1))
	counts, linesByTrader := make(map[Op]int), make([]int, shape.Traders)
	var hotOrderCount, burstCount int
	for _, block := range blocks[shape.CountSetupBlocks():] {
		if len(block.Lines) >= 3*shape.OperationsPerBlock {
			burstCount++
		}
		for _, line := range block.Lines {
			counts[line.Op]++
			linesByTrader[line.Trader]++
			if line.Op == OpOrder && line.Market == 0 {
				hotOrderCount++
			}
		}
	}
	const hoursPerDay = 24
	for name, pair := range map[string][2]int{
		"orders a day":    {counts[OpOrder] * hoursPerDay, 2_000_000},
		"transfers a day": {(counts[OpDeposit] + counts[OpRawDeposit] + counts[OpWithdraw]) * hoursPerDay, 50_000},
		"hot orders":      {hotOrderCount, counts[OpOrder] * 7 / 10},
		"burst blocks":    {burstCount, 60},
		"forks":           {counts[OpFork], 24},
	} {
		if actual, expected := pair[0], pair[1]; actual < expected*95/100 || actual > expected*105/100 {
			t.Errorf("%s: %d, expected about %d", name, actual, expected)
		}
	}
	others := slices.Sorted(slices.Values(linesByTrader[marketMakerCount:]))
	if busiest, percentile90 := others[len(others)-1], others[len(others)*9/10]; percentile90 == 0 ||
		busiest < 50*percentile90 {
		t.Errorf("the busiest trader has %d lines and the 90th percentile %d, expected a long-tailed skew",
			busiest, percentile90)
	}
}

func TestSeedDeterminesTheTrace(t *testing.T) {
	generate := func(seed uint64) []Block {
		blocks, _ := collectBlocks(GenerateTrading(newSmallShape(), seed))
		return blocks
	}
	if first := generate(1); !reflect.DeepEqual(first, generate(1)) || reflect.DeepEqual(first, generate(2)) {
		t.Error("expected equal traces for equal seeds only")
	}
}

func TestShapeBounds(t *testing.T) {
	smallest := Shape{Nodes: 1, Traders: 2, Blocks: 20, RestingOrders: 2, OperationsPerBlock: 9, TransfersPerBlock: 2,
		BurstShare: 1, BurstFactor: 1, ZipfExponent: 5, Volatility: 1, ForkShare: 1, MarketMakerShare: 0.5}
	if err := smallest.Validate(); err != nil {
		t.Fatal(err)
	}
	replayTrace(t, GenerateTrading(smallest, 1), func(*event.Block) {})
	smallest.ZipfExponent = 1
	if err := smallest.Validate(); err == nil || !strings.Contains(err.Error(), "Zipf exponent is 1") {
		t.Errorf("error is %v", err)
	}
}
