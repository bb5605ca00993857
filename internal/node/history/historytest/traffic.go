package historytest

import (
	"math/rand/v2"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// orderIDCount is small enough that traders reuse ids and large enough for a book of over 50 levels.
const orderIDCount = 120

// ApplyRandomBlocks extends the chain by one height, sometimes through a fork, and returns the new blocks.
func (n *Network) ApplyRandomBlocks(random *rand.Rand) (blocks []*event.Block) {
	depth := 0
	if random.IntN(6) == 0 {
		depth = min(1+random.IntN(ledger.FinalityDepth), int(n.Height()))
		n.Fork(depth)
	}
	for range depth + 1 {
		var transactions []ledger.IncludedTransaction
		// Until the first replacement block is applied, the outstanding batches are those of the old branch.
		if random.IntN(3) > 0 && n.chain.Head().Height == n.Height() {
			transactions = n.GetOutstandingBatches()
		}
		for range random.IntN(24) {
			transactions = append(transactions, n.newRandomTransaction(random))
		}
		blocks = append(blocks, n.ApplyBlock(transactions...))
	}
	return blocks
}

func (n *Network) newRandomTransaction(random *rand.Rand) ledger.IncludedTransaction {
	sender, other := replaytest.TraderAddress(random.IntN(TraderCount)), replaytest.TraderAddress(random.IntN(TraderCount))
	switch random.IntN(12) {
	case 0:
		memos := []string{"", "deposit " + other.String(), "buy 1 KAL @ 4", "unreadable"}
		return n.NewDeposit(sender, replaytest.Coin, 100_000+random.Uint64N(1000), memos[random.IntN(len(memos))])
	case 1:
		return n.NewOperations(sender,
			protocol.Withdraw{Asset: replaytest.Coin, Amount: 1 + random.Uint64N(5000), To: other, Memo: "rent"})
	case 2:
		return n.NewOperations(sender, protocol.TransferToken{Asset: replaytest.ORE, Amount: random.Uint64N(100), To: other})
	case 3:
		return n.NewTransaction(sender, ledger.Operation{Data: []byte("malformed")}, protocol.WrapOperations(newLadder(n.Height()))[0])
	case 4:
		return n.NewOperations(sender, protocol.CancelOrder{ID: random.Uint64N(orderIDCount)})
	case 5:
		return n.NewOperations(sender, protocol.ReplaceOrder{ID: random.Uint64N(orderIDCount), Order: newRandomOrder(random)})
	default:
		return n.NewOperations(sender, newRandomOrder(random), newRandomOrder(random))
	}
}

// newLadder is for a market with few other orders, because it closes those of its sender.
func newLadder(height uint64) protocol.ReplaceLadder {
	ladder := protocol.ReplaceLadder{Market: replaytest.ORECoin, FirstID: 7 * height % orderIDCount}
	for level := range height % 4 {
		ladder.Bids = append(ladder.Bids, protocol.Quote{Price: 3_900 - 50*level, Quantity: 500 << (height % 3)})
		ladder.Asks = append(ladder.Asks, protocol.Quote{Price: 4_000 + 50*level, Quantity: 500 << (height % 2)})
	}
	return ladder
}

func newRandomOrder(random *rand.Rand) protocol.PlaceOrder {
	markets := []protocol.MarketID{
		replaytest.KALCoin,
		replaytest.KALCoin,
		replaytest.KALCoin,
		replaytest.KALCoin,
		replaytest.ORECoin,
		protocol.PrimaryMarketsMax,
	}
	side := protocol.Side(random.IntN(2))
	return protocol.PlaceOrder{
		ID: random.Uint64N(orderIDCount), Market: markets[random.IntN(len(markets))], Side: side,
		Price: 3_700 + 200*uint64(side) + random.Uint64N(400), Quantity: 500 + random.Uint64N(1000),
	}
}
