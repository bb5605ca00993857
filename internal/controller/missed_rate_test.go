package controller_test

import (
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
func (n *soleSigner) startMinoritySigner() *scriptedNode {
	chain := require.Value(replay.New(n.genesis))
	for _, encoded := range n.blocks {
		require.Value(chain.Apply(encoded))
	}
	config := controller.Config{Genesis: n.genesis, Keys: []*ledger.PrivateKey{replaytest.SigningKey(1)}}
	minority := &scriptedNode{Controller: controller.New(config, chain), t: n.t, genesis: n.genesis}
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
func computeRateAfterDowntime(t *testing.T, hasAsk bool) uint64 {
	n := startSoleSigner(t)
	n.produceBlocks(5)
	n.startMinoritySigner()
	n.replaceQuotes(replaytest.KALCoin, 4_000, 4_010)
	n.replaceQuotes(replaytest.KALUSD, 790, 800)
	n.produceBlocks(pricefeed.WindowSamples)
	n.requireIdleUSDPrice(800)
	if hasAsk {
		n.replaceQuotes(replaytest.KALUSD, 0, 700)
		n.produceBlocks(pricefeed.WindowSamples)
		n.requireUSDPrice(700)
	}
	minority := n.startMinoritySigner()
	for range 2*n.genesis.Parameters[protocol.HeartbeatIntervalBlocks] + 1 {
		n.produceBlocks(1)
		require.NoError(t, minority.applyEncoded(n.blocks[len(n.blocks)-1]))
		n.collectSubmissions(minority)
	}
	operator, _ := n.Chain().State().Signers().FindOperator(n.genesis.Operators[1].Owner)
	rate := operator.CrossRates[replaytest.KALUSD]
	return protocol.MulDivFloor(4_000, rate.Price, rate.SourcePrice)
}

func TestSignerAdoptsACrossRateThatChangedDuringItsDowntime(t *testing.T) {
	for _, hasAsk := range []bool{false, true} {
		require.Equal(t, 800, computeRateAfterDowntime(t, hasAsk))
	}
}
