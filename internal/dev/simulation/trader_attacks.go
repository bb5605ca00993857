package simulation

import (
	"github.com/kaldera-market/kaldera/internal/controller/pricefeed"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// attackerCount accounts follow the traderCount ordinary ones. Together they may hold the whole limit.
	attackerCount = 4
	// blockBytesMax is a ledger capacity that is cheap to exhaust, and that still holds a full batch and a burst.
	blockBytesMax = 512_000
)

var traderAttacks = []fault{
	{"attack_self_trade", 2, func(s *simulation, _ *node) { s.traffic.selfTradePrice = drawElement[uint64](s, 10, 20_000) }},
	{"attack_occupy_limit", 2, (*simulation).occupyLimit},
	{"attack_dust_withdrawals", 1, (*simulation).withdrawDust},
	{"attack_flood", 1, (*simulation).floodState},
	{"attack_obstruct_taker", 2, (*simulation).obstructTaker},
	{"attack_switched_asks", 1, (*simulation).sendSwitchedAsks},
	{"ladders", 5, (*simulation).sendLadders},
	{"deadlines", 5, (*simulation).sendDeadlines},
	{"trader_key_rotation", 2, (*simulation).rotateTraderKey},
	{"stops_and_swaps", 5, (*simulation).sendStopsAndSwaps},
	{"listings", 4, (*simulation).voteListing},
	{"ledger_clock_jump", 1, (*simulation).jumpLedgerClock},
}

func (t *traffic) sendAsAttacker(attacker int, operations ...protocol.Operation) {
	t.addOperations(t.network.TraderKey(traderCount+attacker), operations...)
}

// newAttackOrder returns an order for the bond asset that is paid in coin.
func (t *traffic) newAttackOrder(coin protocol.AssetID, side protocol.Side, price, quantity uint64) protocol.PlaceOrder {
	market, _ := t.network.Exchange.FindPair(t.network.Exchange.BondAsset, coin)
	return protocol.PlaceOrder{ID: t.random.Uint64(), Market: market, Side: side, Price: price, Quantity: quantity}
}

func (t *traffic) sendFundedBid(attacker int, bid protocol.PlaceOrder) {
	t.addLine(workload.Line{
		Op: workload.OpDeposit, Trader: traderCount + attacker,
		Asset: t.network.Exchange.Markets[bid.Market].Coin, Amount: bid.Price*bid.Quantity/workload.Unit + 1,
	})
	t.sendAsAttacker(attacker, bid)
}

// addSelfTrade trades 1% of the collateral between two attackers. No remainder outlasts block height.
func (t *traffic) addSelfTrade(height uint64) {
	const coin, quantity = 1, initialCollateral / 100
	ask := t.newAttackOrder(coin, protocol.Sell, t.selfTradePrice, quantity)
	bid := t.newAttackOrder(coin, protocol.Buy, t.selfTradePrice, quantity)
	ask.ExpiryHeight, bid.ExpiryHeight = height, height
	t.sendAsAttacker(0, ask)
	t.sendFundedBid(1, bid)
}

// occupyLimit fills what is left of the limit with bids or buy stops at a hundredth of one market's price, in ever smaller pieces.
func (s *simulation) occupyLimit(*node) {
	catalog, prices := &s.network.Exchange.Catalog, s.getRegistry().Prices()
	market := protocol.MarketID(s.random.IntN(len(catalog.Markets)))
	bondMarket, _ := catalog.FindPair(catalog.BondAsset, catalog.Markets[market].Coin)
	price, orderType := max(1, prices[market]/100), drawElement(s, protocol.LimitOrder, protocol.StopOrder)
	for piece := range 4 * attackerCount {
		quantity := protocol.MulDivFloor(s.getRegistry().Collateral(), prices[bondMarket], price) >> (2 + piece/2)
		s.traffic.sendFundedBid(piece%attackerCount, protocol.PlaceOrder{
			ID: s.random.Uint64(), Market: market, Type: orderType, Price: price, Quantity: quantity, Stop: protocol.Stop{TriggerPrice: protocol.AmountMax},
		})
	}
}

// sendSwitchedAsks places, in each of many blocks, a large ask that a dead-man switch cancels before the next block.
func (s *simulation) sendSwitchedAsks(*node) {
	for offset := range s.random.Uint64N(pricefeed.WindowSamples) {
		s.scheduleAfter(offset*blockIntervalMs, func() {
			ask := s.traffic.newAttackOrder(0, protocol.Sell, 1_000*workload.Unit, initialCollateral)
			s.traffic.sendAsAttacker(2, ask, protocol.ScheduleCancelAll{Height: s.ledger.Head().Height + 2})
		})
	}
}

// floodState rests dust asks that expire in one block, and opens accounts with dust transfers.
func (s *simulation) floodState(*node) {
	var operations []protocol.Operation
	expiryHeight := s.ledger.Head().Height + 2 + s.random.Uint64N(20)
	for range 1 + s.random.IntN(200) {
		ask := s.traffic.newAttackOrder(0, protocol.Sell, 100*workload.Unit, 1)
		ask.ExpiryHeight = expiryHeight
		recipient := ledger.Address{1, byte(ask.ID), byte(ask.ID >> 8)}
		operations = append(operations, ask, protocol.TransferToken{Asset: s.network.Exchange.BondAsset, Amount: 1, To: recipient})
	}
	s.traffic.sendAsAttacker(2, operations...)
}

// addFiller offers the ledger more than a block of data, in sizes that leave no gap for a heartbeat.
func (t *traffic) addFiller() {
	const largeBytes, smallBytes = 4_000, 200
	sender := t.network.TraderKey(traderCount + attackerCount - 1)
	for range blockBytesMax / largeBytes {
		t.addTransaction(sender, []ledger.Operation{{Data: make([]byte, largeBytes)}})
	}
	for range largeBytes / smallBytes {
		t.addTransaction(sender, []ledger.Operation{{Data: make([]byte, smallBytes)}})
	}
}
