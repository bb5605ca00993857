package pricefeed

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	unit          = 1_000
	operatorCount = 10
	traderCount   = 4
	// The collateral is 25,000 KAL.
	askDepth = 62_500
	bidDepth = 250_000

	kalCoin = replaytest.KALCoin
	kalUSD  = replaytest.KALUSD
)

// stepBlocks is that of the standard profile.
const stepBlocks = stepMs / ledger.DefaultIntervalMs

// testNetwork is the state machine and operators that report the default feed, each once in a step and when a step is due.
type testNetwork struct {
	testing.TB
	*replaytest.Producer
	chain       *replay.Chain
	feed        *Feed
	head        *event.Block
	pending     []ledger.IncludedTransaction
	lastOrderID uint64
	isStepDue   bool
	// configuredPrices overrides the feed in the reports of all operators but the last unconfiguredCount.
	configuredPrices  map[protocol.MarketID]uint64
	unconfiguredCount int
	// isDown is indexed by operator.
	isDown map[int]bool
}

func startNetwork(t testing.TB, genesis *protocol.Genesis) *testNetwork {
	chain, err := replay.New(genesis)
	if err != nil {
		t.Fatal(err)
	}
	return &testNetwork{TB: t, Producer: replaytest.NewProducer(genesis), chain: chain, feed: New(genesis)}
}

func startFundedNetwork(t testing.TB) *testNetwork {
	return startProfileNetwork(t, ledger.ProfileStandard)
}

func startProfileNetwork(t testing.TB, profile ledger.Profile) *testNetwork {
	genesis := replaytest.NewGenesis(operatorCount, traderCount)
	replaytest.SetProfile(genesis, profile)
	n := startNetwork(t, genesis)
	for trader := range traderCount {
		for _, coin := range []protocol.AssetID{replaytest.Coin, replaytest.USD} {
			n.pending = append(n.pending, n.NewDeposit(replaytest.TraderAddress(trader), coin, 10_000_000*unit, ""))
		}
	}
	n.produceBlocks(1)
	return n
}

// sendTransaction uses several transactions only if operations do not fit in one.
func (n *testNetwork) sendTransaction(trader int, operations ...protocol.Operation) {
	for chunk := range slices.Chunk(operations, ledger.OperationsMax) {
		n.pending = append(n.pending, n.NewOperations(replaytest.TraderAddress(trader), chunk...))
	}
}

func (n *testNetwork) newOrder(market protocol.MarketID, side protocol.Side, price, quantity uint64) protocol.PlaceOrder {
	n.lastOrderID++
	return protocol.PlaceOrder{ID: n.lastOrderID, Market: market, Side: side, Price: price, Quantity: quantity}
}

// replaceQuotes replaces trader 0's quotes in one transaction. A price of 0 omits that side.
func (n *testNetwork) replaceQuotes(market protocol.MarketID, bidPrice, askPrice uint64) {
	operations := []protocol.Operation{protocol.CancelAll{Market: market}}
	if bidPrice != 0 {
		operations = append(operations, n.newOrder(market, protocol.Buy, bidPrice, bidDepth))
	}
	if askPrice != 0 {
		operations = append(operations, n.newOrder(market, protocol.Sell, askPrice, askDepth))
	}
	n.sendTransaction(0, operations...)
}

func (n *testNetwork) produceBlocks(count int) {
	for range count {
		operators, final := n.chain.Genesis().Operators, n.chain.Final()
		for index := range operators {
			if n.isDown[index] || (uint64(index)*n.feed.window.blocksPerSample%n.feed.stepBlocks != n.Height()%n.feed.stepBlocks && !n.isStepDue) {
				continue
			}
			operator, rates := n.computeCrossRates(index)
			prices := n.feed.ComputePrices(&rates, n.chain.State().GetExposure().Prices, operator.FeedHeight)
			for market, price := range n.getConfiguredPrices(index) {
				prices[market] = price
			}
			operations := []protocol.Operation{protocol.Heartbeat{FinalHeight: final.Height, StateHash: final.StateHash}, protocol.PriceFeed{Prices: prices}}
			operations = append(operations, protocol.SetCrossRates{Rates: rates[:len(prices)]})
			n.pending = append(n.pending, n.NewOperations(operators[index].SigningKey.Address(), operations...))
		}
		_, rates := n.computeCrossRates(0)
		n.isStepDue = n.feed.IsStepDue(&rates, n.chain.State().GetExposure().Prices, n.configuredPrices, 1)
		// An unpaid batch of a deposit's receipt would freeze custody.
		if outstanding := n.chain.State().Payouts().Outstanding(); len(outstanding) > 0 && outstanding[0].IsCheckpointOnly() {
			n.pending = append(n.pending, replaytest.IncludeBatch(outstanding[0]))
		}
		var err error
		n.head, err = n.chain.Apply(n.Produce(n.pending...))
		if err != nil {
			n.Fatal(err)
		}
		n.pending = nil
		n.feed.AddBlock(n.head, n.chain.State())
	}
}

func (n *testNetwork) getConfiguredPrices(index int) map[protocol.MarketID]uint64 {
	if index >= len(n.chain.Genesis().Operators)-n.unconfiguredCount {
		return nil
	}
	return n.configuredPrices
}

func (n *testNetwork) computeCrossRates(index int) (*registry.Operator, CrossRates) {
	signers := n.chain.State().Signers()
	operator, _ := signers.FindOperatorByKey(n.chain.Genesis().Operators[index].SigningKey)
	return operator, n.feed.ComputeCrossRates(signers, operator, n.getConfiguredPrices(index))
}

func (n *testNetwork) getBondPrices() [2]uint64 { return [2]uint64(n.head.Exposure.Prices[:2]) }

func (n *testNetwork) expectPrices(coinPrice, usdPrice uint64) {
	n.Helper()
	if expected := [2]uint64{coinPrice, usdPrice}; n.getBondPrices() != expected {
		n.Fatalf("the reference prices at height %d are %v, expected %v", n.Height(), n.getBondPrices(), expected)
	}
}
