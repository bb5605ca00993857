package exchange_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// drawBlockV4 adds to drawBlockV3 the replaces that keep terms, bids of uneven sizes, halts, departures and bursts of withdrawals.
func drawBlockV4(network *testNetwork, source *rand.PCG) []ledger.IncludedTransaction {
	draw := func(end uint64) uint64 { return source.Uint64() % end }
	transactions := append(drawBlockV3(network, source), network.newHeartbeats()...)
	for order := range network.chain.State().Orders() {
		if draw(6) == 0 {
			transactions = append(transactions, network.NewOperations(order.Owner, protocol.ReplaceOrder{ID: order.ID, Order: protocol.PlaceOrder{
				ID: order.ID, Market: order.Market, Side: order.Side, Price: draw(2) * order.Price, Quantity: draw(2) * order.Quantity,
			}}))
		}
	}
	for range 30 {
		bid := protocol.PlaceOrder{ID: 100 + draw(200), Market: protocol.MarketID(draw(uint64(len(network.genesis.Markets)))), Price: 300 + draw(650), Quantity: 1 + draw(1<<(6+draw(8)))}
		transactions = append(transactions, network.NewOperations(network.genesis.Allocations[draw(5)].Owner, bid))
	}
	switch sender := network.genesis.Allocations[draw(5)].Owner; draw(12) {
	case 0:
		transactions = append(transactions, network.newVotes(protocol.NewHaltVote(replaytest.ORECoin, draw(2) == 0, network.Height()+2))...)
	case 1:
		transactions = append(transactions, network.NewOperations(network.genesis.Operators[draw(2)].Owner, protocol.Unbond{}))
	case 2, 3:
		transactions = append(transactions, network.repeatOperations(sender, int(draw(3_000)), func(index uint64) protocol.Operation {
			return protocol.Withdraw{Amount: 1 + index%7, To: sender}
		})...)
	}
	return transactions
}

// recordBlockResults writes block's state hash, order events and rejections to digest, and adds their reasons to reasons.
func recordBlockResults(digest hash.Hash, reasons map[protocol.Reason]bool, block *event.Block) {
	digest.Write(block.StateHash[:])
	for _, order := range block.Orders {
		reasons[order.Reason] = true
		digest.Write(fmt.Append(nil, order.Sequence, order.Status, order.Reason, order.ReducedQuantity))
	}
	for _, rejection := range block.Rejections {
		reasons[rejection.Reason] = true
		digest.Write([]byte{byte(rejection.Reason)})
	}
}

// Release 5461ec3 computed the hash. The chains fill the book, the limit, the account table, the payout queue and the
// outstanding batches, and exhaust the budget of failed visits.
func TestGeneratedVersion4ChainsKeepTheirHashes(t *testing.T) {
	t.Parallel()
	digest, reasons := sha256.New(), map[protocol.Reason]bool{}
	for seed := range uint64(12) {
		genesis := newFundedGenesis(5, replaytest.TraderAddress)
		genesis.Operators = setCollateral(replaytest.NewGenesis(5, 0), 2*unit).Operators
		genesis.Markets, genesis.Parameters[protocol.RulesVersion] = genesis.Markets[:3+seed%4], 4
		genesis.Parameters[protocol.OrdersMax], genesis.Parameters[protocol.AccountShareBasisPoints] = 60+10*seed, 9_000
		if seed%3 == 0 {
			genesis.Parameters[protocol.AccountsMax], genesis.Parameters[protocol.PayoutQueueMax] = 40, 100
		}
		if seed >= 8 {
			genesis.Parameters[protocol.OrdersMax] = 1_000
		}
		network, source := newTestNetwork(t, genesis), rand.NewPCG(seed, 4)
		if seed%2 == 0 {
			network.chain.State().SetWorkLimits(1 + int(seed))
		}
		for range 40 {
			block := network.applyUnchecked(drawBlockV4(network, source)...)
			recordBlockResults(digest, reasons, block)
		}
		digest.Write(network.chain.State().EncodeSnapshot())
	}
	for _, reason := range []protocol.Reason{
		protocol.ReasonBelowMinimum, protocol.ReasonDisplaced, protocol.ReasonEvicted, protocol.ReasonBookFull, protocol.ReasonMarketHalted,
		protocol.ReasonScheduledCancel, protocol.ReasonExpired, protocol.ReasonReplaced, protocol.ReasonPayoutQueueFull,
	} {
		if !reasons[reason] {
			t.Errorf("no order was closed or rejected with the reason %s", reason)
		}
	}
	require.Equal(t, "ce633b80fd6f325de3147b6004ba65855ae12ea0b987a7603e52f756e1c2967c", hex.EncodeToString(digest.Sum(nil)))
}
