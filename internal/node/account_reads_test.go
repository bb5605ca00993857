package node

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func describeAccounts(reader exchange.AccountReader) string {
	description := fmt.Sprintln(reader.Checkpoint(), reader.FinalHeight())
	for trader := range 4 { // The last has no account.
		owner := replaytest.TraderAddress(trader)
		description += fmt.Sprintln(reader.GetBalances(owner))
		for _, market := range []protocol.MarketID{replaytest.KALCoin, protocol.AllMarkets} {
			description += fmt.Sprintln(reader.CountAccountOrders(owner, market),
				reader.ListOrders(owner, market, 0, 5), reader.ListOrders(owner, market, 900, 1000))
		}
		for id := range uint64(40) {
			description += fmt.Sprintln(reader.GetOrder(owner, id))
		}
	}
	return description
}

func TestReadsDuringBlockDescribeItsParent(t *testing.T) {
	genesis, random := replaytest.NewGenesis(4, 3), rand.New(rand.NewPCG(1, 0))
	producer, chain := replaytest.NewProducer(genesis), require.Value(replay.New(genesis))
	readCount, tradeCount := 0, 0
	for range 6 {
		var transactions []ledger.IncludedTransaction
		for range 700 {
			sender := replaytest.TraderAddress(random.IntN(3))
			order := protocol.PlaceOrder{
				ID: random.Uint64N(200), Market: []protocol.MarketID{replaytest.KALCoin, replaytest.ORECoin}[random.IntN(2)],
				Side: protocol.Side(random.IntN(2)), Price: 3_800 + random.Uint64N(400), Quantity: 500 + random.Uint64N(1000),
			}
			transactions = append(transactions, producer.NewDeposit(sender, replaytest.Coin, 5000, ""),
				producer.NewOperations(sender, protocol.CancelOrder{ID: random.Uint64N(600)}, order))
		}
		expected := describeAccounts(chain.State())
		chain.State().InterleaveReads(func(parent exchange.AccountReader) {
			require.Equal(t, expected, describeAccounts(parent))
			readCount++
		})
		tradeCount += len(require.Value(chain.Apply(producer.Produce(transactions...))).Trades)
	}
	if readCount < 24 || tradeCount < 100 || chain.State().CountOrders() < 50 {
		t.Errorf("the run had %d reads, %d trades and %d open orders", readCount, tradeCount, chain.State().CountOrders())
	}
}

func TestSlowReadsOfOneBlockHaveATotalBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := &interleavedReads{requests: make(chan func(exchange.AccountReader), 10)}
		for range 10 {
			reads.requests <- func(exchange.AccountReader) { time.Sleep(30 * time.Millisecond) }
			reads.serveReads(nil)
		}
		require.Equal(t, 8, len(reads.requests))
	})
}
