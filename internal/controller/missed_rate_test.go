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

// startMinoritySigner starts operator 1 from a snapshot of n's head, and adds its first heartbeat to n's mempool.
func (n *soleSigner) startMinoritySigner(saved controller.SampledCrossRates) *scriptedNode {
	chain := require.Value(replay.New(n.genesis))
	for _, encoded := range n.blocks {
		require.Value(chain.Apply(encoded))
	}
	config := controller.Config{Genesis: n.genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(1)}, CrossRates: saved}
	minority := &scriptedNode{Controller: controller.New(config, chain), t: n.t, genesis: n.genesis, blocks: n.blocks}
	minority.ObserveLedgerHeight(chain.Head().Height)
	n.collectSubmissions(minority)
	return minority
}

func (n *soleSigner) collectSubmissions(minority *scriptedNode) {
	minority.runAt(0)
	n.mempool, minority.mempool = append(n.mempool, minority.mempool...), nil
}

// computeRateAfterDowntime returns the KAL/USD price that operator 1's rate gives, two heartbeat intervals after its return.
// During its downtime, narrow quotes change that price from 1,000 to 800. With hasAsk, an ask then holds the reference price at 700.
func computeRateAfterDowntime(t *testing.T, setup signerSetup, hasFile, hasAsk bool) uint64 {
	n := setup.startSigner(t)
	n.produceBlocks(5)
	saved := n.startMinoritySigner(controller.SampledCrossRates{}).GetCrossRates()
	n.replaceQuotes(replaytest.KALCoin, 4_000, 4_010)
	n.replaceQuotes(replaytest.KALUSD, 790, 800)
	n.produceBlocks(pricefeed.WindowBlocks)
	n.requireIdleUSDPrice(800)
	if hasAsk {
		n.replaceQuotes(replaytest.KALUSD, 0, 700)
		n.produceBlocks(pricefeed.WindowBlocks)
		n.requireUSDPrice(700)
	}
	if !hasFile {
		saved = controller.SampledCrossRates{}
	}
	minority := n.startMinoritySigner(saved)
	for range 2*n.genesis.Parameters[protocol.HeartbeatIntervalBlocks] + 1 {
		n.produceBlocks(1)
		require.NoError(t, minority.applyEncoded(n.blocks[len(n.blocks)-1]))
		n.collectSubmissions(minority)
	}
	rate := minority.GetCrossRates().Rates[replaytest.KALUSD]
	return protocol.MulDivFloor(4_000, rate.Price, rate.SourcePrice)
}

func TestSignerAdoptsACrossRateThatChangedDuringItsDowntime(t *testing.T) {
	for _, rulesVersion := range []uint64{3, 4} {
		for _, hasFile := range []bool{false, true} {
			for _, hasAsk := range []bool{false, true} {
				t.Run(fmt.Sprintf("version %d, file %t, ask %t", rulesVersion, hasFile, hasAsk), func(t *testing.T) {
					require.Equal(t, 800, computeRateAfterDowntime(t, signerSetup{rulesVersion: rulesVersion}, hasFile, hasAsk))
				})
			}
		}
	}
}

func TestLastReportBeforeADowntimeIsCheckedIfNoQuorumSendsCrossRates(t *testing.T) {
	require.Equal(t, 800, computeRateAfterDowntime(t, estimatingSetup, false, false))
}

func TestLastReportBeforeADowntimeIsIgnoredIfABidHoldsThePrice(t *testing.T) {
	n := estimatingSetup.startSigner(t)
	n.produceBlocks(5)
	n.startMinoritySigner(controller.SampledCrossRates{})
	n.replaceQuotes(replaytest.KALCoin, 3_990, 4_000)
	n.replaceQuotes(replaytest.KALUSD, 1_060, 1_070)
	n.produceBlocks(3 * pricefeed.WindowBlocks)
	n.replaceQuotes(replaytest.KALUSD, 1_060, 0)
	n.produceBlocks(pricefeed.WindowBlocks)
	n.requireUSDPrice(1_060)
	minority := n.startMinoritySigner(controller.SampledCrossRates{})
	for range 2 * pricefeed.WindowBlocks {
		n.produceBlocks(1)
		require.NoError(t, minority.applyEncoded(n.blocks[len(n.blocks)-1]))
		n.collectSubmissions(minority)
	}
	rate := minority.GetCrossRates().Rates[replaytest.KALUSD]
	require.Equal(t, 1_060, protocol.MulDivFloor(4_000, rate.Price, rate.SourcePrice))
}

// This is the expected failure of CORE-163.
func TestSavedCrossRateIsExpectedToOutlastADowntimeIfNoQuorumSendsCrossRates(t *testing.T) {
	if computeRateAfterDowntime(t, estimatingSetup, true, false) == 800 {
		t.Fatal("the signer adopted the changed rate, but CORE-163 is marked as expected to fail")
	}
}
