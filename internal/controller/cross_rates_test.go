package controller_test

import (
	"fmt"
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// soleSigner is a node whose reports alone set the reference prices, initially 4,000 for KAL/COIN and 1,000 for KAL/USD.
type soleSigner struct {
	scriptedNode
	// blocks starts at height 1.
	blocks      [][]byte
	lastOrderID uint64
	// configuredPrices applies from the next restart.
	configuredPrices map[protocol.MarketID]uint64
}

func startSoleSigner(t *testing.T) *soleSigner {
	return startSignerWithParameters(t, nil)
}

func startSignerWithParameters(t *testing.T, parameters map[protocol.Parameter]uint64) *soleSigner {
	genesis := replaytest.NewGenesis(2, 1) // The smaller bond is the collateral.
	genesis.Operators[1].Bond /= 4
	genesis.Allocations[0].Balances[replaytest.Coin], genesis.Allocations[0].Balances[replaytest.USD] = 1_000_000_000, 1_000_000_000
	genesis.Parameters[protocol.NoticeBlocks] = pricefeed.WindowSamples
	for parameter, value := range parameters {
		genesis.Parameters[parameter] = value
	}
	genesis.Parameters[protocol.BondMin], genesis.Parameters[protocol.WeightMax] = 1, replaytest.Bond
	n := &soleSigner{scriptedNode: scriptedNode{t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}}
	n.restartNode(0)
	n.produceBlocks(1)
	return n
}

// restartNode produces downtimeBlocks without the node, which then replays the whole chain.
func (n *soleSigner) restartNode(downtimeBlocks int) {
	for range downtimeBlocks {
		n.blocks, n.mempool = append(n.blocks, n.producer.Produce(n.mempool...)), nil
	}
	n.restartFromSnapshot(0)
}

func (n *soleSigner) produceBlocks(count int) {
	for range count {
		n.blocks = append(n.blocks, n.applyBlock())
		n.runAt(0)
	}
}

// replaceQuotes takes effect in the next block. A price of 0 omits that side.
func (n *soleSigner) replaceQuotes(market protocol.MarketID, bidPrice, askPrice uint64) {
	operations := []protocol.Operation{protocol.CancelAll{Market: market}}
	for side, price := range []uint64{protocol.Buy: bidPrice, protocol.Sell: askPrice} {
		if price != 0 {
			n.lastOrderID++
			operations = append(operations, protocol.PlaceOrder{ID: n.lastOrderID, Market: market, Side: protocol.Side(side), Price: price, Quantity: 20_000})
		}
	}
	n.mempool = append(n.mempool, n.producer.NewOperations(replaytest.TraderAddress(0), operations...))
}

func (n *soleSigner) requireUSDPrice(expected uint64) {
	n.t.Helper()
	require.Equal(n.t, expected, n.Chain().State().Signers().Prices()[replaytest.KALUSD])
}

func (n *soleSigner) requireIdleUSDPrice(expected uint64) {
	n.t.Helper()
	n.replaceQuotes(replaytest.KALUSD, 0, 0)
	n.produceBlocks(2 * pricefeed.WindowSamples)
	n.requireUSDPrice(expected)
}

func TestRestartAfterAChangeOfACrossRateMovesNoPrice(t *testing.T) {
	t.Parallel()
	for _, downtimeBlocks := range []int{1, 20, 60} {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 3_990, 4_010)
		n.replaceQuotes(replaytest.KALUSD, 690, 700)
		n.produceBlocks(32)
		n.requireUSDPrice(700)
		n.replaceQuotes(replaytest.KALUSD, 0, 0)
		n.produceBlocks(2)
		n.restartNode(downtimeBlocks)
		n.requireIdleUSDPrice(700)
	}
}

func TestRestartAfterAGapInTheQuotesKeepsACorrectCrossRate(t *testing.T) {
	t.Parallel()
	for _, blocksAfterGap := range []int{0, 10} {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 0, 4_000)
		n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
		n.produceBlocks(114)
		n.replaceQuotes(replaytest.KALCoin, 0, 0)
		n.produceBlocks(4)
		n.replaceQuotes(replaytest.KALCoin, 0, 4_000)
		n.produceBlocks(blocksAfterGap)
		n.restartNode(0)
		n.requireUSDPrice(1_050)
		n.requireIdleUSDPrice(1_000)
	}
}

func TestRestartKeepsTheCrossRateOfAPriceThatAnAskHolds(t *testing.T) {
	t.Parallel()
	for _, extraBlocks := range []int{0, 30} {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 4_000, 4_010)
		n.replaceQuotes(replaytest.KALUSD, 0, 970)
		n.produceBlocks(pricefeed.WindowSamples)
		n.produceBlocks(extraBlocks)
		n.restartNode(60)
		n.requireUSDPrice(970)
		n.requireIdleUSDPrice(1_000)
	}
}

// restartFromSnapshot is restartNode without downtime, and without a replay of the blocks up to snapshotHeight.
func (n *soleSigner) restartFromSnapshot(snapshotHeight int) {
	chain := require.Value(replay.New(n.genesis))
	for _, encoded := range n.blocks[:snapshotHeight] {
		require.Value(chain.Apply(encoded))
	}
	config := controller.Config{Genesis: n.genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(0)}}
	n.Controller = controller.New(config, chain)
	n.SetPrices(n.configuredPrices)
	n.ObserveLedgerHeight(uint64(len(n.blocks)))
	for _, encoded := range n.blocks[snapshotHeight:] {
		n.runAt(0)
		require.NoError(n.t, n.applyEncoded(encoded))
	}
	n.runAt(0)
}

func (n *soleSigner) configurePrice(market protocol.MarketID, price uint64) {
	n.configuredPrices = map[protocol.MarketID]uint64{market: price}
	n.SetPrices(n.configuredPrices)
}

func TestRestartKeepsTheCrossRateIfASnapshotSkipsFewBlocks(t *testing.T) {
	t.Parallel()
	for _, skippedCount := range []int{1, 10, 15} {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
		n.replaceQuotes(replaytest.KALUSD, 0, 970)
		n.produceBlocks(pricefeed.WindowSamples)
		startHeight := len(n.blocks)
		n.produceBlocks(15)
		n.restartFromSnapshot(startHeight + skippedCount)
		n.requireUSDPrice(970)
		n.requireIdleUSDPrice(1_000)
	}
}

func TestCrossRateThatChangedInBlocksThatASnapshotSkipsIsKept(t *testing.T) {
	t.Parallel()
	const quotedBlocks = pricefeed.WindowSamples/2 + 2 // A quote does not stand in the block that places it.
	n := startSoleSigner(t)
	n.replaceQuotes(replaytest.KALCoin, 3_990, 4_010)
	n.replaceQuotes(replaytest.KALUSD, 690, 700)
	n.produceBlocks(quotedBlocks)
	snapshotHeight := len(n.blocks)
	n.replaceQuotes(replaytest.KALUSD, 0, 0)
	n.produceBlocks(12)
	n.requireUSDPrice(700)
	n.restartFromSnapshot(snapshotHeight)
	n.requireIdleUSDPrice(700)
}

func TestPriceStaysIfItsConfigurationEndsDuringARestart(t *testing.T) {
	t.Parallel()
	for _, blocksAfterChange := range []int{2, 8, 30} {
		n := startSoleSigner(t)
		n.configurePrice(replaytest.KALUSD, 1_000)
		n.produceBlocks(45)
		n.configurePrice(replaytest.KALUSD, 700)
		n.produceBlocks(blocksAfterChange)
		n.requireUSDPrice(700)
		n.configuredPrices = nil
		n.restartNode(0)
		n.requireIdleUSDPrice(700)
	}
}

func TestRestartKeepsACrossRateThatABidAndAConfiguredSourcePriceHide(t *testing.T) {
	t.Parallel()
	n := startSoleSigner(t)
	n.configurePrice(replaytest.KALCoin, 4_000)
	n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
	n.produceBlocks(114)
	n.restartNode(0)
	n.requireUSDPrice(1_050)
	n.requireIdleUSDPrice(1_000)
}

func TestRestartMovesNoPriceIfAConfiguredPriceIsOutsideItsQuotes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		market                    protocol.MarketID
		price, bidPrice, askPrice uint64
	}{
		{replaytest.KALCoin, 3_000, 4_000, 4_010},
		{replaytest.KALCoin, 5_000, 3_990, 4_000},
		{replaytest.KALUSD, 1_000, 0, 700},
		{replaytest.KALUSD, 1_000, 1_020, 0},
	} {
		for _, replayedCount := range []int{0, 3, 60} {
			t.Run(fmt.Sprint(test, replayedCount), func(t *testing.T) {
				n := startSoleSigner(t)
				n.replaceQuotes(test.market, test.bidPrice, test.askPrice)
				n.configurePrice(test.market, test.price)
				n.produceBlocks(100)
				expected := *n.Chain().State().Signers().Prices()
				n.restartFromSnapshot(len(n.blocks) - replayedCount)
				n.produceBlocks(2 * pricefeed.WindowSamples)
				require.Equal(t, expected, *n.Chain().State().Signers().Prices())
			})
		}
	}
}

func TestRestartAfterASnapshotLoadKeepsACorrectCrossRate(t *testing.T) {
	t.Parallel()
	for _, replayedCount := range []int{0, 3, 10, 19, 25, 60} {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 0, 4_000)
		n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
		n.produceBlocks(114)
		n.restartFromSnapshot(len(n.blocks) - replayedCount)
		n.produceBlocks(41)
		n.replaceQuotes(replaytest.KALUSD, 0, 0)
		if price := n.produceUntilStable()[replaytest.KALUSD]; price != 1_000 {
			t.Errorf("replayedCount %d: KAL/USD is %d, expected 1000", replayedCount, price)
		}
	}
}

func TestRestartKeepsTheCrossRates(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		runScenario   func(n *soleSigner)
		expectedPrice uint64
	}{
		"a bid holds the price": {func(n *soleSigner) {
			n.replaceQuotes(replaytest.KALCoin, 3_990, 4_000)
			n.replaceQuotes(replaytest.KALUSD, 1_050, 1_060)
			n.produceBlocks(pricefeed.WindowSamples)
			n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
			n.produceBlocks(60)
			n.restartNode(0)
		}, 1_050},
		"the price URL answers after the restart": {func(n *soleSigner) {
			n.configurePrice(replaytest.KALCoin, 4_000)
			n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
			n.produceBlocks(100)
			n.configuredPrices = nil
			n.restartNode(0)
			n.configurePrice(replaytest.KALCoin, 4_000)
		}, 1_000},
		"an ask holds the price": {func(n *soleSigner) {
			n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
			n.replaceQuotes(replaytest.KALUSD, 0, 700)
			n.produceBlocks(60)
			n.restartNode(0)
		}, 1_000},
		"a snapshot skips a majority of the window": {func(n *soleSigner) {
			n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
			n.replaceQuotes(replaytest.KALUSD, 0, 700)
			n.produceBlocks(35)
			n.restartFromSnapshot(len(n.blocks) - 5)
		}, 1_000},
		"a configured price follows its quotes after the restart": {func(n *soleSigner) {
			n.configurePrice(replaytest.KALCoin, 4_000)
			n.produceBlocks(60)
			n.replaceQuotes(replaytest.KALCoin, 1_990, 2_000)
			n.produceBlocks(5)
			n.restartFromSnapshot(len(n.blocks) - 3)
			n.configurePrice(replaytest.KALCoin, 2_000)
		}, 500},
		"a price was configured and removed": {func(n *soleSigner) {
			n.configurePrice(replaytest.KALUSD, 700)
			n.produceBlocks(10)
			n.configuredPrices = nil
			n.SetPrices(nil)
			n.produceBlocks(10)
			n.restartNode(0)
		}, 700},
	} {
		t.Run(name, func(t *testing.T) {
			n := startSoleSigner(t)
			n.produceBlocks(pricefeed.WindowSamples)
			test.runScenario(n)
			n.replaceQuotes(replaytest.KALUSD, 0, 0)
			n.produceBlocks(10 * pricefeed.WindowSamples)
			n.requireUSDPrice(test.expectedPrice)
		})
	}
}

func TestIdlePriceFollowsAConfiguredSourcePriceThatChangesDuringARestart(t *testing.T) {
	t.Parallel()
	for _, isLaunch := range []bool{true, false} {
		for _, restartsAgain := range []bool{false, true} {
			t.Run(fmt.Sprintf("launch %t, second restart %t", isLaunch, restartsAgain), func(t *testing.T) {
				n, snapshotHeight := startSoleSigner(t), 0
				n.configurePrice(replaytest.KALCoin, 4_000)
				if !isLaunch {
					n.produceBlocks(50)
					snapshotHeight = len(n.blocks) - 3
				}
				n.restartFromSnapshot(snapshotHeight)
				n.configurePrice(replaytest.KALCoin, 2_000)
				n.produceBlocks(10)
				if restartsAgain {
					n.restartFromSnapshot(len(n.blocks))
				}
				n.requireIdleUSDPrice(500)
			})
		}
	}
}

func TestSecondRestartKeepsAChangedCrossRate(t *testing.T) {
	t.Parallel()
	n := startSoleSigner(t)
	n.configurePrice(replaytest.KALCoin, 4_000)
	n.restartNode(0)
	n.replaceQuotes(replaytest.KALUSD, 690, 700)
	n.produceBlocks(pricefeed.WindowSamples)
	n.requireIdleUSDPrice(700)
	n.restartFromSnapshot(len(n.blocks) - 3)
	n.requireIdleUSDPrice(700)
}

func TestPriceThatIsClearedDuringARestartMovesAsWithoutOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		sourcePrice, bidPrice, askPrice, expectedPrice uint64
	}{
		"source price below its bid": {3_000, 4_000, 0, 1_000},
		"source price above its ask": {5_000, 0, 4_000, 1_000},
	} {
		t.Run(name, func(t *testing.T) {
			computeClearedPrice := func(hasRestart bool) uint64 {
				n := startSoleSigner(t)
				n.replaceQuotes(replaytest.KALCoin, test.bidPrice, test.askPrice)
				n.SetPrices(map[protocol.MarketID]uint64{replaytest.KALCoin: test.sourcePrice, replaytest.KALUSD: 1_000})
				n.produceBlocks(50)
				n.configurePrice(replaytest.KALCoin, test.sourcePrice)
				if hasRestart {
					n.restartFromSnapshot(len(n.blocks) - 5)
				}
				n.produceBlocks(2 * pricefeed.WindowSamples)
				return n.Chain().State().Signers().Prices()[replaytest.KALUSD]
			}
			require.Equal(t, test.expectedPrice, computeClearedPrice(false))
			require.Equal(t, test.expectedPrice, computeClearedPrice(true))
		})
	}
}

func TestLongDowntimeAfterALaunchKeepsTheCrossRate(t *testing.T) {
	t.Parallel()
	for _, blocksBeforeStop := range []int{0, 30} {
		n := startSoleSigner(t)
		n.configurePrice(replaytest.KALCoin, 4_000)
		n.restartNode(0)
		n.produceBlocks(blocksBeforeStop)
		n.produceBlocks(30)
		n.configurePrice(replaytest.KALCoin, 2_000)
		n.replaceQuotes(replaytest.KALCoin, 0, 2_100)
		n.produceBlocks(220)
		n.restartFromSnapshot(0)
		n.requireIdleUSDPrice(500)
	}
}

func TestClearedPriceIgnoresAnEarlierChangeOfTheConfiguredSourcePrice(t *testing.T) {
	t.Parallel()
	for _, hasRestart := range []bool{false, true} {
		n := startSoleSigner(t)
		n.SetPrices(map[protocol.MarketID]uint64{replaytest.KALCoin: 4_000, replaytest.KALUSD: 1_000})
		n.produceBlocks(50)
		n.SetPrices(map[protocol.MarketID]uint64{replaytest.KALCoin: 2_000, replaytest.KALUSD: 1_000})
		n.produceBlocks(8)
		n.configurePrice(replaytest.KALCoin, 2_000)
		if hasRestart {
			n.restartFromSnapshot(len(n.blocks) - 5)
		}
		n.requireIdleUSDPrice(1_000)
	}
}

func TestStandingAskLowersThePriceWithinAHeartbeatIntervalOfItsMajority(t *testing.T) {
	for _, intervalBlocks := range []int{50, 100} {
		for offsetBlocks := 0; offsetBlocks < intervalBlocks; offsetBlocks += 25 {
			n := startSignerWithParameters(t, map[protocol.Parameter]uint64{
				protocol.HeartbeatIntervalBlocks: uint64(intervalBlocks), protocol.FeedFreshBlocks: 250,
			})
			n.produceBlocks(offsetBlocks)
			n.replaceQuotes(replaytest.KALUSD, 0, 800)
			n.produceBlocks(pricefeed.WindowSamples/2 + 2 + intervalBlocks)
			n.requireUSDPrice(800)
		}
	}
}
