package exchange_test

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// drawBlockV3 returns prices, orders and, in some blocks, custody's batches, a burst of refunded deposits and a vote on a minimum.
func drawBlockV3(network *testNetwork, source *rand.PCG) (transactions []ledger.IncludedTransaction) {
	draw := func(end uint64) uint64 { return source.Uint64() % end }
	if freeSlots := ledger.TransfersPerBlockMax; network.Height()%16 < 10 {
		for _, batch := range network.chain.State().Payouts().Outstanding() {
			if freeSlots -= len(batch.Payouts); freeSlots >= 0 {
				transactions = append(transactions, replaytest.IncludeBatch(batch))
			}
		}
	}
	transactions = append(transactions, network.newPriceFeeds(replaytest.KALCoin, 1_500+draw(3_000))...)
	for range 100 {
		sender := network.genesis.Allocations[draw(5)].Owner
		transactions = append(transactions, network.NewOperations(sender, drawOperationV2(source, network.Height()+1)))
	}
	if draw(3) == 0 {
		for range draw(1_500) {
			transactions = append(transactions, network.NewDeposit(ledger.Address{1, byte(draw(200))}, replaytest.Coin, 1+draw(900), "unreadable"))
		}
	}
	if draw(10) == 0 {
		rules := network.chain.State().Signers().GetMarketRules(replaytest.KALCoin)
		rules.OrderValueMin = 1 + draw(500)
		vote := protocol.MarketVote{Market: replaytest.KALCoin, Rules: rules, ActivationHeight: network.Height() + 2}
		transactions = append(transactions, network.newVotes(vote)...)
	}
	return transactions
}

// Release c6e7c95 computed the hash. The chains fill the book, the limit and the outstanding batches.
func TestGeneratedVersion3ChainsKeepTheirHashes(t *testing.T) {
	t.Parallel()
	digest, reasons := sha256.New(), map[protocol.Reason]bool{}
	for seed := range uint64(12) {
		genesis := setCollateral(newFundedGenesis(5, replaytest.TraderAddress), 4*unit)
		genesis.Markets, genesis.Parameters[protocol.RulesVersion] = genesis.Markets[:3], 3
		genesis.Parameters[protocol.OrdersMax], genesis.Parameters[protocol.AccountShareBasisPoints] = 60+10*seed, 9_000
		network, source := newTestNetwork(t, genesis), rand.NewPCG(seed, 0)
		for range 40 {
			block := network.applyUnchecked(drawBlockV3(network, source)...)
			digest.Write(block.StateHash[:])
			for _, order := range block.Orders {
				reasons[order.Reason] = true
			}
			for _, rejection := range block.Rejections {
				reasons[rejection.Reason] = true
				digest.Write([]byte{byte(rejection.Reason)})
			}
		}
		digest.Write(network.chain.State().EncodeSnapshot())
	}
	for _, reason := range []protocol.Reason{
		protocol.ReasonBelowMinimum, protocol.ReasonDisplaced, protocol.ReasonEvicted, protocol.ReasonBookFull,
		protocol.ReasonScheduledCancel, protocol.ReasonExpired, protocol.ReasonSelfTrade,
	} {
		if !reasons[reason] {
			t.Errorf("no order was closed or rejected with the reason %s", reason)
		}
	}
	require.Equal(t, "ce6fbcac6a28253ac4b39cac3440fca8513d83e47a53ce4bfbf82f4296d466db", hex.EncodeToString(digest.Sum(nil)))
}
