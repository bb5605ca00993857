package controller_test

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// startSignerBelowItsRate returns a signer whose KAL/USD rate gives 1,000, while an ask holds the price at 700.
func startSignerBelowItsRate(t *testing.T, rulesVersion uint64) *soleSigner {
	n := startVersionedSigner(t, rulesVersion)
	n.replaceQuotes(replaytest.KALCoin, 4_000, 0)
	n.replaceQuotes(replaytest.KALUSD, 0, 700)
	n.produceBlocks(60)
	n.requireUSDPrice(700)
	return n
}

func (n *soleSigner) computeIdleUSDPrice() uint64 {
	n.replaceQuotes(replaytest.KALUSD, 0, 0)
	return n.produceUntilStable()[replaytest.KALUSD]
}

func TestReportBlockIsQueriedOnlyIfNothingElseHasTheCrossRates(t *testing.T) {
	for name, test := range map[string]struct {
		rulesVersion                      uint64
		hasFile                           bool
		replayedCount, expectedQueryCount int
	}{
		"lost file":                 {3, false, 0, 1},
		"lost file under version 2": {2, false, 0, 1},
		"current file":              {3, true, 0, 0},
		"replayed report":           {3, false, 11, 0},
		"cross rates in the state":  {4, false, 0, 0},
	} {
		t.Run(name, func(t *testing.T) {
			n := startSignerBelowItsRate(t, test.rulesVersion)
			var saved controller.SampledCrossRates
			if test.hasFile {
				saved = n.GetCrossRates()
			}
			n.restartFromSnapshot(saved, len(n.blocks)-test.replayedCount)
			require.Equal(t, 1_000, n.computeIdleUSDPrice())
			require.Equal(t, test.expectedQueryCount, n.reportQueryCount)
		})
	}
}

func TestLostFileIsNoticedAfterAReportOfTheFirstBlocks(t *testing.T) {
	n := startVersionedSigner(t, 3)
	n.configureUSDPrice(960)
	n.produceBlocks(2)
	n.restartFromSnapshot(controller.SampledCrossRates{}, len(n.blocks))
	require.Equal(t, protocol.PricePair{Price: 1_000, SourcePrice: 4_000}, n.GetCrossRates().Rates[replaytest.KALUSD].Quoted)
}

func TestReportQueryIsRepeatedAfterALedgerOutage(t *testing.T) {
	n := startSignerBelowItsRate(t, 3)
	n.areQueriesLost, n.areReportQueriesLost = true, true
	n.restartFromSnapshot(controller.SampledCrossRates{}, len(n.blocks))
	n.produceBlocks(4)
	n.areQueriesLost, n.areReportQueriesLost = false, false
	require.Equal(t, 1_000, n.computeIdleUSDPrice())
}

func TestTwoFailedReportQueriesChangeNoPrice(t *testing.T) {
	n := startSignerBelowItsRate(t, 3)
	n.areReportQueriesLost = true
	n.restartFromSnapshot(controller.SampledCrossRates{}, len(n.blocks))
	n.produceBlocks(1)
	n.areReportQueriesLost = false
	require.Equal(t, 1_000, n.computeIdleUSDPrice())
	require.Equal(t, 3, n.reportQueryCount)
}

func TestCrossRatesOfAnotherSenderOrReportAreIgnored(t *testing.T) {
	n := startSignerBelowItsRate(t, 3)
	operator, _ := n.Chain().State().Signers().FindOperatorByKey(getSignerKey(0))
	rates, otherPrices := n.GetCrossRates().Rates, make([]uint64, len(operator.Feed))
	ownReport := protocol.SetCrossRates{Rates: append([]protocol.CrossRate(nil), rates[:len(operator.Feed)]...)}
	pair := protocol.PricePair{Price: 900, SourcePrice: 4_000}
	rates[replaytest.KALUSD].PricePair, rates[replaytest.KALUSD].Quoted = pair, pair
	otherReport, ownAddress := protocol.SetCrossRates{Rates: rates[:len(operator.Feed)]}, replaytest.SigningKey(0).Address()
	n.mempool = []ledger.IncludedTransaction{
		n.producer.NewOperations(ownAddress, protocol.PriceFeed{Prices: operator.Feed}, ownReport),
		n.producer.NewOperations(ownAddress, protocol.PriceFeed{Prices: otherPrices[1:]}, otherReport),
		n.producer.NewOperations(replaytest.TraderAddress(0), protocol.PriceFeed{Prices: operator.Feed}, otherReport),
	}
	n.restartNode(controller.SampledCrossRates{}, 1)
	require.Equal(t, 1_000, n.computeIdleUSDPrice())
}

func TestFirstHeartbeatWaitsForTheReportBlock(t *testing.T) {
	n := startSignerBelowItsRate(t, 3)
	chain := require.Value(replay.New(n.genesis))
	for _, encoded := range n.blocks {
		require.Value(chain.Apply(encoded))
	}
	n.Controller = controller.New(controller.Config{Genesis: n.genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(0)}}, chain)
	n.ObserveLedgerHeight(chain.Head().Height)
	operator, _ := chain.State().Signers().FindOperatorByKey(getSignerKey(0))
	require.Equal(t, operator.FeedHeight, n.TakeOutput().ReportQueryHeight)
	output := n.TakeOutput()
	require.Equal(t, []int{0, 0}, []int{int(output.ReportQueryHeight), len(output.AccountQueries)})
	n.HandleReportBlock(require.Value(ledger.DecodeBlock(n.blocks[operator.FeedHeight-1])))
	require.Equal(t, 1, len(n.TakeOutput().AccountQueries))
}

func TestFirstHeartbeatWaitsTwoBlocksForAnUnavailableReportBlock(t *testing.T) {
	n := startSignerBelowItsRate(t, 3)
	n.areReportQueriesLost, n.mempool = true, nil
	n.restartFromSnapshot(controller.SampledCrossRates{}, len(n.blocks))
	for _, expectedHeartbeatCount := range []int{0, 1} {
		n.produceBlocks(1)
		require.Equal(t, expectedHeartbeatCount, len(n.mempool))
	}
}

// This is the expected failure of CORE-95.
func TestLostCrossRatesAreExpectedToChangeAPriceWithoutTheReportBlock(t *testing.T) {
	n := startSignerBelowItsRate(t, 3)
	n.areReportQueriesLost = true
	n.restartFromSnapshot(controller.SampledCrossRates{}, len(n.blocks))
	if n.computeIdleUSDPrice() == 1_000 {
		t.Fatal("the lost file changed no price, but CORE-95 is marked as expected to fail without the report's block")
	}
}
