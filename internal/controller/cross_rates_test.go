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
	blocks      [][]byte
	lastOrderID uint64
	// configuredPrices applies from the next restart.
	configuredPrices map[protocol.MarketID]uint64
}

func startSoleSigner(t *testing.T) *soleSigner {
	genesis := replaytest.NewGenesis(2, 1) // The smaller bond is the collateral.
	genesis.Operators[1].Bond /= 4
	genesis.Parameters[protocol.BondMin], genesis.Parameters[protocol.WeightMax] = 1, replaytest.Bond
	n := &soleSigner{scriptedNode: scriptedNode{t: t, genesis: genesis, producer: replaytest.NewProducer(genesis)}}
	n.restartNode(controller.SampledCrossRates{}, 0)
	for _, coin := range []protocol.AssetID{replaytest.Coin, replaytest.USD} {
		n.mempool = append(n.mempool, n.producer.NewDeposit(replaytest.TraderAddress(0), coin, 1_000_000_000, ""))
	}
	n.produceBlocks(1)
	return n
}

// restartNode produces downtimeBlocks without the node, which then replays the whole chain.
func (n *soleSigner) restartNode(saved controller.SampledCrossRates, downtimeBlocks int) {
	for range downtimeBlocks {
		n.blocks, n.mempool = append(n.blocks, n.producer.Produce(n.mempool...)), nil
	}
	n.restartFromSnapshot(saved, 0)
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
	n.produceBlocks(2 * pricefeed.WindowBlocks)
	n.requireUSDPrice(expected)
}

func TestRestoreFromBeforeAChangeOfACrossRateMovesNoPrice(t *testing.T) {
	const noBackup = -1
	for _, backupBlocks := range []int{noBackup, 0, 14, 20} {
		for _, downtimeBlocks := range []int{1, 20, 60} {
			t.Run(fmt.Sprintf("backup after %d blocks, downtime of %d", backupBlocks, downtimeBlocks), func(t *testing.T) {
				n := startSoleSigner(t)
				n.replaceQuotes(replaytest.KALCoin, 3_990, 4_010)
				n.replaceQuotes(replaytest.KALUSD, 690, 700)
				var backup controller.SampledCrossRates
				for blockCount := range 32 {
					if blockCount == backupBlocks {
						backup = n.GetCrossRates()
					}
					n.produceBlocks(1)
				}
				n.requireUSDPrice(700)
				n.replaceQuotes(replaytest.KALUSD, 0, 0)
				n.produceBlocks(2)
				n.restartNode(backup, downtimeBlocks)
				n.requireIdleUSDPrice(700)
			})
		}
	}
}

func TestRestoreAfterAGapInTheQuotesKeepsACorrectCrossRate(t *testing.T) {
	for _, blocksAfterGap := range []int{0, 10} {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 0, 4_000)
		n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
		n.produceBlocks(14)
		backup := n.GetCrossRates()
		n.produceBlocks(100)
		n.replaceQuotes(replaytest.KALCoin, 0, 0)
		n.produceBlocks(4)
		n.replaceQuotes(replaytest.KALCoin, 0, 4_000)
		n.produceBlocks(blocksAfterGap)
		n.restartNode(backup, 0)
		n.requireUSDPrice(1_050)
		n.requireIdleUSDPrice(1_000)
	}
}

func TestRestartOrRecentBackupKeepsTheCrossRateOfAPriceThatAnAskHolds(t *testing.T) {
	for _, backupAgeBlocks := range []int{0, 30} {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 4_000, 4_010)
		n.replaceQuotes(replaytest.KALUSD, 0, 970)
		n.produceBlocks(pricefeed.WindowBlocks)
		backup := n.GetCrossRates()
		n.produceBlocks(backupAgeBlocks)
		n.restartNode(backup, 60)
		n.requireUSDPrice(970)
		n.requireIdleUSDPrice(1_000)
	}
}

// restartFromSnapshot is restartNode without downtime, and without a replay of the blocks up to snapshotHeight.
func (n *soleSigner) restartFromSnapshot(saved controller.SampledCrossRates, snapshotHeight int) {
	chain := require.Value(replay.New(n.genesis))
	for _, encoded := range n.blocks[:snapshotHeight] {
		require.Value(chain.Apply(encoded))
	}
	config := controller.Config{Genesis: n.genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(0)}, CrossRates: saved}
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

func TestRecentBackupKeepsItsCrossRateIfASnapshotSkipsFewBlocks(t *testing.T) {
	for _, skippedCount := range []int{1, 10, 15} {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
		n.replaceQuotes(replaytest.KALUSD, 0, 970)
		n.produceBlocks(pricefeed.WindowBlocks)
		backup, backupHeight := n.GetCrossRates(), len(n.blocks)
		n.produceBlocks(15)
		n.restartFromSnapshot(backup, backupHeight+skippedCount)
		n.requireUSDPrice(970)
		n.requireIdleUSDPrice(1_000)
	}
}

func TestCrossRateThatChangedInBlocksThatASnapshotSkipsIsReset(t *testing.T) {
	const quotedBlocks = pricefeed.WindowBlocks/2 + 2 // A quote does not stand in the block that places it.
	for backupBlocks := range quotedBlocks {
		n := startSoleSigner(t)
		n.replaceQuotes(replaytest.KALCoin, 3_990, 4_010)
		n.replaceQuotes(replaytest.KALUSD, 690, 700)
		n.produceBlocks(backupBlocks)
		backup := n.GetCrossRates()
		n.produceBlocks(quotedBlocks - backupBlocks)
		snapshotHeight := len(n.blocks)
		n.replaceQuotes(replaytest.KALUSD, 0, 0)
		n.produceBlocks(12)
		n.requireUSDPrice(700)
		n.restartFromSnapshot(backup, snapshotHeight)
		n.requireIdleUSDPrice(700)
	}
}

func TestPriceStaysIfItsConfigurationEndsDuringARestart(t *testing.T) {
	for _, blocksAfterChange := range []int{2, 8, 30} {
		n := startSoleSigner(t)
		n.configurePrice(replaytest.KALUSD, 1_000)
		n.produceBlocks(45)
		n.configurePrice(replaytest.KALUSD, 700)
		n.produceBlocks(blocksAfterChange)
		n.requireUSDPrice(700)
		n.configuredPrices = nil
		n.restartNode(n.GetCrossRates(), 0)
		n.requireIdleUSDPrice(700)
	}
}

func TestRestoreKeepsACrossRateThatABidAndAConfiguredSourcePriceHide(t *testing.T) {
	n := startSoleSigner(t)
	n.configurePrice(replaytest.KALCoin, 4_000)
	n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
	n.produceBlocks(14)
	backup := n.GetCrossRates()
	n.produceBlocks(100)
	n.restartNode(backup, 0)
	n.requireUSDPrice(1_050)
	n.requireIdleUSDPrice(1_000)
}

func TestResetMovesNoPriceIfAConfiguredPriceIsOutsideItsQuotes(t *testing.T) {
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
				expected := n.Chain().State().Signers().Prices()
				n.restartFromSnapshot(controller.SampledCrossRates{}, len(n.blocks)-replayedCount)
				n.produceBlocks(2 * pricefeed.WindowBlocks)
				require.Equal(t, expected, n.Chain().State().Signers().Prices())
			})
		}
	}
}

// TestRestoreGivesThePricesOfARestart is an expected failure: CORE-95. Each case runs twice with equal quotes.
func TestRestoreGivesThePricesOfARestart(t *testing.T) {
	for name, test := range map[string]struct {
		// runScenario follows the backup, and restarts the node with the result of loadRates.
		runScenario   func(n *soleSigner, loadRates func() controller.SampledCrossRates)
		expectedPrice uint64
	}{
		"an outdated low rate is kept under a bid": {func(n *soleSigner, loadRates func() controller.SampledCrossRates) {
			n.replaceQuotes(replaytest.KALCoin, 3_990, 4_000)
			n.replaceQuotes(replaytest.KALUSD, 1_050, 1_060)
			n.produceBlocks(pricefeed.WindowBlocks)
			n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
			n.produceBlocks(60)
			n.restartNode(loadRates(), 0)
		}, 1_050},
		"the price URL answers after the reset": {func(n *soleSigner, loadRates func() controller.SampledCrossRates) {
			n.configurePrice(replaytest.KALCoin, 4_000)
			n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
			n.produceBlocks(100)
			n.configuredPrices = nil
			n.restartNode(loadRates(), 0)
			n.configurePrice(replaytest.KALCoin, 4_000)
		}, 1_000},
		"a correct rate is reset under an ask": {func(n *soleSigner, loadRates func() controller.SampledCrossRates) {
			n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
			n.replaceQuotes(replaytest.KALUSD, 0, 700)
			n.produceBlocks(60)
			n.restartNode(loadRates(), 0)
		}, 1_000},
		"a snapshot skips a majority of the window": {func(n *soleSigner, loadRates func() controller.SampledCrossRates) {
			n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
			n.replaceQuotes(replaytest.KALUSD, 0, 700)
			n.produceBlocks(35)
			n.restartFromSnapshot(loadRates(), len(n.blocks)-5)
		}, 1_000},
		"a configured price follows its quotes after the reset begins": {func(n *soleSigner, loadRates func() controller.SampledCrossRates) {
			n.configurePrice(replaytest.KALCoin, 4_000)
			n.produceBlocks(60)
			n.replaceQuotes(replaytest.KALCoin, 1_990, 2_000)
			n.produceBlocks(5)
			n.restartFromSnapshot(loadRates(), len(n.blocks)-3)
			n.configurePrice(replaytest.KALCoin, 2_000)
		}, 500},
		"a price was configured and removed after the backup": {func(n *soleSigner, loadRates func() controller.SampledCrossRates) {
			n.configurePrice(replaytest.KALUSD, 700)
			n.produceBlocks(10)
			n.configuredPrices = nil
			n.SetPrices(nil)
			n.produceBlocks(10)
			n.restartNode(loadRates(), 0)
		}, 700},
	} {
		t.Run(name, func(t *testing.T) {
			computeIdlePrice := func(isRestored bool) uint64 {
				n := startSoleSigner(t)
				n.produceBlocks(pricefeed.WindowBlocks)
				backup := n.GetCrossRates()
				test.runScenario(n, func() controller.SampledCrossRates {
					if isRestored {
						return backup
					}
					return n.GetCrossRates()
				})
				n.replaceQuotes(replaytest.KALUSD, 0, 0)
				n.produceBlocks(10 * pricefeed.WindowBlocks)
				return n.Chain().State().Signers().Prices()[replaytest.KALUSD]
			}
			require.Equal(t, test.expectedPrice, computeIdlePrice(false))
			restoredPrice := computeIdlePrice(true)
			if restoredPrice == test.expectedPrice {
				t.Fatal("the restore gave the price of a restart, but CORE-95 is marked as expected to fail")
			}
			t.Logf("KAL/USD is %d after a restore, and %d after a restart", restoredPrice, test.expectedPrice)
		})
	}
}

func TestIdlePriceFollowsAConfiguredSourcePriceThatChangesDuringAReset(t *testing.T) {
	for _, isLaunch := range []bool{true, false} {
		for _, restartsAgain := range []bool{false, true} {
			t.Run(fmt.Sprintf("launch %t, second restart %t", isLaunch, restartsAgain), func(t *testing.T) {
				n, snapshotHeight := startSoleSigner(t), 0
				n.configurePrice(replaytest.KALCoin, 4_000)
				if !isLaunch {
					n.produceBlocks(50)
					snapshotHeight = len(n.blocks) - 3
				}
				n.restartFromSnapshot(controller.SampledCrossRates{}, snapshotHeight)
				n.configurePrice(replaytest.KALCoin, 2_000)
				n.produceBlocks(10)
				if restartsAgain {
					n.restartFromSnapshot(n.GetCrossRates(), len(n.blocks))
				}
				n.requireIdleUSDPrice(500)
			})
		}
	}
}

func TestRestoreDiscardsTheReferencePricesOfAnEarlierReset(t *testing.T) {
	n := startSoleSigner(t)
	n.configurePrice(replaytest.KALCoin, 4_000)
	n.restartNode(controller.SampledCrossRates{}, 0)
	backup := n.GetCrossRates()
	require.Equal(t, true, backup.Rates[replaytest.KALUSD].IsResetPending)
	n.replaceQuotes(replaytest.KALUSD, 690, 700)
	n.produceBlocks(pricefeed.WindowBlocks)
	n.requireIdleUSDPrice(700)
	n.restartFromSnapshot(backup, len(n.blocks)-3)
	n.requireIdleUSDPrice(700)
}

// TestPriceThatIsClearedDuringARestartMovesAsWithoutOne is an expected failure: CORE-97.
func TestPriceThatIsClearedDuringARestartMovesAsWithoutOne(t *testing.T) {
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
				saved := n.GetCrossRates()
				n.configurePrice(replaytest.KALCoin, test.sourcePrice)
				if hasRestart {
					n.restartFromSnapshot(saved, len(n.blocks)-5)
				}
				n.produceBlocks(2 * pricefeed.WindowBlocks)
				return n.Chain().State().Signers().Prices()[replaytest.KALUSD]
			}
			require.Equal(t, test.expectedPrice, computeClearedPrice(false))
			price := computeClearedPrice(true)
			if price == test.expectedPrice {
				t.Fatal("the restart did not change the price, but CORE-97 is marked as expected to fail")
			}
			t.Logf("KAL/USD is %d with a restart, and %d without", price, test.expectedPrice)
		})
	}
}

// This is the expected failure of CORE-111.
func TestLongDowntimeDuringAResetKeepsTheCrossRate(t *testing.T) {
	isRateKept := func(isResetPending bool) bool {
		n := startSoleSigner(t)
		n.configurePrice(replaytest.KALCoin, 4_000)
		n.restartNode(controller.SampledCrossRates{}, 0)
		if !isResetPending {
			n.produceBlocks(30)
		}
		saved := n.GetCrossRates()
		require.Equal(t, isResetPending, saved.Rates[replaytest.KALUSD].IsResetPending)
		// Until the restart, n stands for the other signers.
		n.produceBlocks(30)
		n.configurePrice(replaytest.KALCoin, 2_000)
		n.replaceQuotes(replaytest.KALCoin, 0, 2_100)
		n.produceBlocks(220)
		saved.Height = n.GetCrossRates().Height // Otherwise their reports would make saved an outdated backup.
		n.restartFromSnapshot(saved, 0)
		n.produceBlocks(60)
		rate := n.GetCrossRates().Rates[replaytest.KALUSD]
		t.Logf("isResetPending %t gives %+v", isResetPending, rate)
		return 4*rate.Price == rate.SourcePrice
	}
	require.Equal(t, true, isRateKept(false))
	if isRateKept(true) {
		t.Fatal("the rate was kept, but CORE-111 is marked as expected to fail")
	}
}
