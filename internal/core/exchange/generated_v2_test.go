package exchange_test

import (
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// drawOperationV2 draws from a generator whose output is specified, so that the pinned hashes stay valid.
func drawOperationV2(source *rand.PCG, height uint64) protocol.Operation {
	draw := func(end uint64) uint64 { return source.Uint64() % end }
	order := protocol.PlaceOrder{
		ID: draw(60), Market: protocol.MarketID(draw(3)), Side: protocol.Side(draw(2)), Quantity: 1 + draw(900),
	}
	order.Price = 500 + 450*uint64(order.Side) + draw(550)
	if draw(3) == 0 {
		order.ExpiryHeight = height + 3 - height%4
	}
	switch draw(40) {
	case 0:
		return protocol.CancelAll{Market: []protocol.MarketID{order.Market, protocol.AllMarkets}[draw(2)]}
	case 1:
		return protocol.ScheduleCancelAll{Height: height + 5 - height%5}
	case 2, 3, 4, 5:
		return protocol.ReplaceOrder{ID: draw(60), Order: order}
	case 6, 7, 8, 9, 10:
		order.TimeInForce, order.Price, order.Quantity = protocol.TimeInForce(draw(4)), 500+draw(1_000), 3*order.Quantity
	case 11:
		order.Type, order.Price = protocol.MarketOrder, 0
	}
	return order
}

// Release 4d932fe computed the hash. The chains exhaust every budget of version 2 and fill its book and its limit.
func TestGeneratedVersion2ChainsKeepTheirHashes(t *testing.T) {
	t.Parallel()
	digest, reasons := sha256.New(), map[protocol.Reason]bool{}
	for seed := range uint64(30) {
		genesis := setCollateral(newFundedGenesis(5, replaytest.TraderAddress), 4*unit)
		genesis.Markets = genesis.Markets[:3]
		genesis.Parameters[protocol.OrdersMax], genesis.Parameters[protocol.AccountShareBasisPoints] = 60+10*seed, 9_000
		network, source := newTestNetworkV2(t, genesis), rand.NewPCG(seed, 0)
		network.chain.State().SetWorkLimits(1 + int(seed%10))
		for range 30 {
			transactions := network.newPriceFeeds(replaytest.KALCoin, 1_500+source.Uint64()%3_000)
			for range 100 {
				sender := genesis.Allocations[source.Uint64()%5].Owner
				transactions = append(transactions, network.NewOperations(sender, drawOperationV2(source, network.Height()+1)))
			}
			block := network.applyUnchecked(transactions...)
			digest.Write(block.StateHash[:])
			for _, order := range block.Orders {
				reasons[order.Reason] = true
			}
		}
	}
	for _, reason := range []protocol.Reason{
		protocol.ReasonWorkLimit, protocol.ReasonStateFull, protocol.ReasonWouldTrade, protocol.ReasonDisplaced,
		protocol.ReasonEvicted, protocol.ReasonScheduledCancel, protocol.ReasonExpired, protocol.ReasonSelfTrade,
	} {
		if !reasons[reason] {
			t.Errorf("no order was closed with the reason %s", reason)
		}
	}
	require.Equal(t, "ee9f453d1cf9fc0c57e3c3e62925176eb91ab088562f08ce7e9dbcc9c7ddfbc5", hex.EncodeToString(digest.Sum(nil)))
}
