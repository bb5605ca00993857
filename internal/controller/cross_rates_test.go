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
	lastOrderID uint64
	// configuredPrices applies from the next restart.
	configuredPrices map[protocol.MarketID]uint64
}

func startSoleSigner(t *testing.T) *soleSigner {
	return startVersionedSigner(t, protocol.SupportedRulesVersion)
}

func startVersionedSigner(t *testing.T, rulesVersion uint64) *soleSigner {
	return startSignerWithParameters(t, map[protocol.Parameter]uint64{protocol.RulesVersion: rulesVersion})
}

func startSignerWithParameters(t *testing.T, parameters map[protocol.Parameter]uint64) *soleSigner {
	return startSigner(t, parameters, false)
}

func startSigner(t *testing.T, parameters map[protocol.Parameter]uint64, omitsCrossRates bool) *soleSigner {
	genesis := replaytest.NewGenesis(2, 1) // The smaller bond is the collateral.
	genesis.Operators[1].Bond /= 4
	genesis.Parameters[protocol.NoticeBlocks] = pricefeed.WindowBlocks
	for parameter, value := range parameters {
		genesis.Parameters[parameter] = value
	}
	genesis.Parameters[protocol.BondMin], genesis.Parameters[protocol.WeightMax] = 1, replaytest.Bond
	n := &soleSigner{scriptedNode: scriptedNode{t: t, genesis: genesis, producer: replaytest.NewProducer(genesis), omitsCrossRates: omitsCrossRates}}
	n.restartNode(controller.SampledCrossRates{}, 0)
	for _, coin := range []protocol.AssetID{replaytest.Coin, replaytest.USD} {
		n.mempool = append(n.mempool, n.producer.NewDeposit(replaytest.TraderAddress(0), coin, 1_000_000_000, ""))
	}
	n.produceBlocks(1)
	return n
}

type signerSetup struct {
	rulesVersion    uint64
	omitsCrossRates bool
}

// estimatingSetup has the cross rates only in the node's file, so a restored node must estimate them.
var estimatingSetup = signerSetup{rulesVersion: 3, omitsCrossRates: true}

func (s signerSetup) startSigner(t *testing.T) *soleSigner {
	return startSigner(t, map[protocol.Parameter]uint64{protocol.RulesVersion: s.rulesVersion}, s.omitsCrossRates)
}

// runWithVersions3And4 runs test with the cross rates only in the node's file, also in the blocks, and in the state.
func runWithVersions3And4(t *testing.T, test func(t *testing.T, setup signerSetup)) {
	for _, setup := range []signerSetup{estimatingSetup, {rulesVersion: 3}, {rulesVersion: 4}} {
		t.Run(fmt.Sprintf("%+v", setup), func(t *testing.T) { test(t, setup) })
	}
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
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		const noBackup = -1
		for _, backupBlocks := range []int{noBackup, 0, 14, 20} {
			for _, downtimeBlocks := range []int{1, 20, 60} {
				t.Run(fmt.Sprintf("backup after %d blocks, downtime of %d", backupBlocks, downtimeBlocks), func(t *testing.T) {
					n := setup.startSigner(t)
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
	})
}

func TestRestoreAfterAGapInTheQuotesKeepsACorrectCrossRate(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for _, blocksAfterGap := range []int{0, 10} {
			n := setup.startSigner(t)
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
	})
}

func TestRestartOrRecentBackupKeepsTheCrossRateOfAPriceThatAnAskHolds(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for _, backupAgeBlocks := range []int{0, 30} {
			n := setup.startSigner(t)
			n.replaceQuotes(replaytest.KALCoin, 4_000, 4_010)
			n.replaceQuotes(replaytest.KALUSD, 0, 970)
			n.produceBlocks(pricefeed.WindowBlocks)
			backup := n.GetCrossRates()
			n.produceBlocks(backupAgeBlocks)
			n.restartNode(backup, 60)
			n.requireUSDPrice(970)
			n.requireIdleUSDPrice(1_000)
		}
	})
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
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for _, skippedCount := range []int{1, 10, 15} {
			n := setup.startSigner(t)
			n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
			n.replaceQuotes(replaytest.KALUSD, 0, 970)
			n.produceBlocks(pricefeed.WindowBlocks)
			backup, backupHeight := n.GetCrossRates(), len(n.blocks)
			n.produceBlocks(15)
			n.restartFromSnapshot(backup, backupHeight+skippedCount)
			n.requireUSDPrice(970)
			n.requireIdleUSDPrice(1_000)
		}
	})
}

func TestCrossRateThatChangedInBlocksThatASnapshotSkipsIsReset(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		const quotedBlocks = pricefeed.WindowBlocks/2 + 2 // A quote does not stand in the block that places it.
		for backupBlocks := range quotedBlocks {
			n := setup.startSigner(t)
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
	})
}

func TestPriceStaysIfItsConfigurationEndsDuringARestart(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for _, blocksAfterChange := range []int{2, 8, 30} {
			n := setup.startSigner(t)
			n.configurePrice(replaytest.KALUSD, 1_000)
			n.produceBlocks(45)
			n.configurePrice(replaytest.KALUSD, 700)
			n.produceBlocks(blocksAfterChange)
			n.requireUSDPrice(700)
			n.configuredPrices = nil
			n.restartNode(n.GetCrossRates(), 0)
			n.requireIdleUSDPrice(700)
		}
	})
}

func TestRestoreKeepsACrossRateThatABidAndAConfiguredSourcePriceHide(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		n := setup.startSigner(t)
		n.configurePrice(replaytest.KALCoin, 4_000)
		n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
		n.produceBlocks(14)
		backup := n.GetCrossRates()
		n.produceBlocks(100)
		n.restartNode(backup, 0)
		n.requireUSDPrice(1_050)
		n.requireIdleUSDPrice(1_000)
	})
}

func TestResetMovesNoPriceIfAConfiguredPriceIsOutsideItsQuotes(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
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
					n := setup.startSigner(t)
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
	})
}

func TestRestoreAfterASnapshotLoadKeepsACorrectCrossRate(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for _, replayedCount := range []int{0, 3, 10, 19, 25, 60} {
			n := setup.startSigner(t)
			n.replaceQuotes(replaytest.KALCoin, 0, 4_000)
			n.replaceQuotes(replaytest.KALUSD, 1_050, 0)
			n.produceBlocks(14)
			backup := n.GetCrossRates()
			n.produceBlocks(100)
			n.restartFromSnapshot(backup, len(n.blocks)-replayedCount)
			n.produceBlocks(41)
			n.replaceQuotes(replaytest.KALUSD, 0, 0)
			if price := n.produceUntilStable()[replaytest.KALUSD]; price != 1_000 {
				t.Errorf("replayedCount %d: KAL/USD is %d, expected 1000", replayedCount, price)
			}
		}
	})
}

// restoreUSDRate restarts from a snapshot of the last block but 3, with an old backup whose KAL/USD rate is price to 4,000.
func (n *soleSigner) restoreUSDRate(price uint64) {
	pair := protocol.PricePair{Price: price, SourcePrice: 4_000}
	n.restartFromSnapshot(controller.SampledCrossRates{Rates: pricefeed.CrossRates{replaytest.KALUSD: {PricePair: pair, Quoted: pair}}}, len(n.blocks)-3)
}

func TestResetAfterASnapshotLoadWaitsForAMajorityOfTheWindow(t *testing.T) {
	for expected, bidPrice := range map[uint64]uint64{750: 1_000, 1_000: 900} {
		for _, restartsAgain := range []bool{false, true} {
			n := estimatingSetup.startSigner(t)
			n.produceBlocks(60)
			n.restoreUSDRate(750)
			n.produceBlocks(3)
			if restartsAgain {
				n.restartFromSnapshot(n.GetCrossRates(), len(n.blocks))
			}
			n.replaceQuotes(replaytest.KALCoin, 0, 4_000)
			n.replaceQuotes(replaytest.KALUSD, bidPrice, 0)
			for range pricefeed.WindowBlocks {
				n.produceBlocks(1)
				require.Equal(t, 4_000, n.Chain().State().Signers().Prices()[replaytest.KALCoin])
				n.requireUSDPrice(1_000)
			}
			n.requireIdleUSDPrice(expected)
			require.Equal(t, controller.UnverifiedCrossRate{}, n.GetCrossRates().Unverified[replaytest.KALUSD])
		}
	}
}

func TestIdlePriceFollowsAConfiguredSourcePriceWhileARateIsUnverified(t *testing.T) {
	n := estimatingSetup.startSigner(t)
	n.configurePrice(replaytest.KALCoin, 4_000)
	n.produceBlocks(60)
	n.restoreUSDRate(750)
	n.configurePrice(replaytest.KALCoin, 2_000)
	n.requireIdleUSDPrice(500)
}

func TestAskThatLowersAPriceAfterARestoreVerifiesNoOutdatedRate(t *testing.T) {
	n := estimatingSetup.startSigner(t)
	n.produceBlocks(30) // The backup, of height 0, is recent.
	n.restoreUSDRate(1_400)
	n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
	n.replaceQuotes(replaytest.KALUSD, 0, 970)
	n.produceBlocks(60)
	n.replaceQuotes(replaytest.KALUSD, 0, 0)
	require.Equal(t, 1_000, n.produceUntilStable()[replaytest.KALUSD])
}

// Each case runs twice with equal quotes.
func TestRestoreGivesThePricesOfARestart(t *testing.T) {
	runWithVersions3And4(t, compareRestoreWithRestart)
}

func compareRestoreWithRestart(t *testing.T, setup signerSetup) {
	// These are expected failures of CORE-95: the wrong price after a restore that must estimate the rates.
	estimateFailures := map[string]uint64{
		"a snapshot skips a majority of the window": 700,
		"an outdated low rate is kept under a bid":  1_000,
		"the price URL answers after the reset":     1_050,
		"a correct rate is reset under an ask":      700,
	}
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
				n := setup.startSigner(t)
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
			if wrongPrice, isExpectedToFail := estimateFailures[name]; isExpectedToFail && setup == estimatingSetup {
				require.Equal(t, wrongPrice, computeIdlePrice(true))
				return
			}
			require.Equal(t, test.expectedPrice, computeIdlePrice(true))
		})
	}
}

func TestIdlePriceFollowsAConfiguredSourcePriceThatChangesDuringAReset(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for _, isLaunch := range []bool{true, false} {
			for _, restartsAgain := range []bool{false, true} {
				t.Run(fmt.Sprintf("launch %t, second restart %t", isLaunch, restartsAgain), func(t *testing.T) {
					n, snapshotHeight := setup.startSigner(t), 0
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
	})
}

func TestRestoreDiscardsTheReferencePricesOfAnEarlierReset(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		n := setup.startSigner(t)
		n.configurePrice(replaytest.KALCoin, 4_000)
		n.restartNode(controller.SampledCrossRates{}, 0)
		backup := n.GetCrossRates()
		n.replaceQuotes(replaytest.KALUSD, 690, 700)
		n.produceBlocks(pricefeed.WindowBlocks)
		n.requireIdleUSDPrice(700)
		n.restartFromSnapshot(backup, len(n.blocks)-3)
		n.requireIdleUSDPrice(700)
	})
}

func TestPriceThatIsClearedDuringARestartMovesAsWithoutOne(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for name, test := range map[string]struct {
			sourcePrice, bidPrice, askPrice, expectedPrice uint64
		}{
			"source price below its bid": {3_000, 4_000, 0, 1_000},
			"source price above its ask": {5_000, 0, 4_000, 1_000},
		} {
			t.Run(name, func(t *testing.T) {
				computeClearedPrice := func(hasRestart bool) uint64 {
					n := setup.startSigner(t)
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
				require.Equal(t, test.expectedPrice, computeClearedPrice(true))
			})
		}
	})
}

func TestLongDowntimeAfterALaunchKeepsTheCrossRate(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for _, blocksBeforeStop := range []int{0, 30} {
			n := setup.startSigner(t)
			n.configurePrice(replaytest.KALCoin, 4_000)
			n.restartNode(controller.SampledCrossRates{}, 0)
			n.produceBlocks(blocksBeforeStop)
			saved := n.GetCrossRates()
			// Until the restart, n stands for the other signers.
			n.produceBlocks(30)
			n.configurePrice(replaytest.KALCoin, 2_000)
			n.replaceQuotes(replaytest.KALCoin, 0, 2_100)
			n.produceBlocks(220)
			saved.Height = n.GetCrossRates().Height // Otherwise their reports would make saved an outdated backup.
			n.restartFromSnapshot(saved, 0)
			n.requireIdleUSDPrice(500)
		}
	})
}

func TestClearedPriceIgnoresAnEarlierChangeOfTheConfiguredSourcePrice(t *testing.T) {
	runWithVersions3And4(t, func(t *testing.T, setup signerSetup) {
		for _, hasRestart := range []bool{false, true} {
			n := setup.startSigner(t)
			n.SetPrices(map[protocol.MarketID]uint64{replaytest.KALCoin: 4_000, replaytest.KALUSD: 1_000})
			n.produceBlocks(50)
			n.SetPrices(map[protocol.MarketID]uint64{replaytest.KALCoin: 2_000, replaytest.KALUSD: 1_000})
			n.produceBlocks(8)
			n.configurePrice(replaytest.KALCoin, 2_000)
			if hasRestart {
				n.restartFromSnapshot(n.GetCrossRates(), len(n.blocks)-5)
			}
			n.requireIdleUSDPrice(1_000)
		}
	})
}

func TestActivationOfVersion4PutsTheCrossRatesOnTheChain(t *testing.T) {
	const activationHeight = 3 * pricefeed.WindowBlocks
	n := startVersionedSigner(t, 3)
	n.replaceQuotes(replaytest.KALCoin, 3_990, 4_010)
	n.replaceQuotes(replaytest.KALUSD, 790, 800)
	for _, operator := range n.genesis.Operators {
		vote := protocol.Vote{Parameter: protocol.RulesVersion, Value: 4, ActivationHeight: activationHeight}
		n.mempool = append(n.mempool, n.producer.NewOperations(operator.Owner, vote))
	}
	n.produceBlocks(pricefeed.WindowBlocks)
	n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
	n.replaceQuotes(replaytest.KALUSD, 0, 700)
	n.produceBlocks(activationHeight)
	require.Equal(t, 4, n.Chain().State().Signers().Parameters()[protocol.RulesVersion])
	n.restartFromSnapshot(controller.SampledCrossRates{}, len(n.blocks))
	n.requireUSDPrice(700)
	n.replaceQuotes(replaytest.KALUSD, 0, 0)
	require.Equal(t, 800, n.produceUntilStable()[replaytest.KALUSD])
}

func TestStandingAskLowersThePriceWithinAHeartbeatIntervalOfItsMajority(t *testing.T) {
	for _, intervalBlocks := range []int{50, 100} {
		for offsetBlocks := 0; offsetBlocks < intervalBlocks; offsetBlocks += 25 {
			n := startSignerWithParameters(t, map[protocol.Parameter]uint64{
				protocol.HeartbeatIntervalBlocks: uint64(intervalBlocks), protocol.FeedFreshBlocks: 250,
			})
			n.produceBlocks(offsetBlocks)
			n.replaceQuotes(replaytest.KALUSD, 0, 800)
			n.produceBlocks(pricefeed.WindowBlocks/2 + 2 + intervalBlocks)
			n.requireUSDPrice(800)
		}
	}
}
