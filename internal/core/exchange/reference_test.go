package exchange_test

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// unit is one whole coin or token of replaytest.NewGenesis.
const unit = 1_000

// reference is a naive implementation of docs/exchange-rules.md for amounts too small to overflow.
// It keeps all orders in one list, which it sorts for every decision, and copies itself to undo.
type reference struct {
	genesis   *protocol.Genesis
	prices    [protocol.MarketsMax]uint64
	available map[holding]uint64
	// exactFees sums each holding's fees, in basis points of one base unit.
	exactFees map[holding]uint64
	// orders is oldest first.
	orders       []exchange.Order
	grants       []referenceGrant
	lastSequence uint64
	height       uint64
	timestampMs  uint64
	// pausedBlockCount counts this block and the later ones of a pause after a halt.
	pausedBlockCount int
	// standing is what the orders before firstSequence held before the block, less what it has cancelled or filled.
	standing      [protocol.AssetsMax]uint64
	firstSequence uint64
	// cohorts has the bids from before the previous block and those from before this one.
	cohorts [2]referenceCohort
	// provisionalBids has the sequence numbers of the bids that count toward the limit only from the end of the block.
	provisionalBids []uint64
	// provisionalStanding has the value of standing when each of those was placed.
	provisionalStanding [][protocol.AssetsMax]uint64
	// standingBids and standingAsks have each market's worst best price between the block's operations.
	standingBids, standingAsks [protocol.MarketsMax]uint64
	// dueStops has the sequence numbers of the stops that have become due, and a block executes triggerCount of them.
	dueStops     []uint64
	triggerCount int
	listings     referenceListings
	hasSwitch    map[ledger.Address]bool
	// conditions are those of the current operation.
	conditions protocol.Conditions
	// trades and limitRefunds are those of the current block.
	trades       []referenceTrade
	limitRefunds map[holding]uint64
}

type holding struct {
	Owner ledger.Address
	Asset protocol.AssetID
}

type referenceTrade struct{ MakerSequence, TakerSequence, Price, Quantity, Value uint64 }

func newReference(genesis *protocol.Genesis) reference {
	r := reference{genesis: genesis, triggerCount: exchange.TriggersPerBlockMax, available: map[holding]uint64{}, exactFees: map[holding]uint64{}}
	for index, market := range genesis.Markets {
		r.prices[index], r.listings.basisPoints[index] = market.InitialPrice, market.LimitBasisPoints
	}
	for _, allocation := range genesis.Allocations {
		for asset, amount := range allocation.Balances {
			r.available[holding{allocation.Owner, protocol.AssetID(asset)}] = amount
			r.listings.supplies[asset] += amount
		}
	}
	return r
}

func (r *reference) clone() reference {
	cloned := *r
	cloned.available, cloned.exactFees = maps.Clone(r.available), maps.Clone(r.exactFees)
	cloned.orders, cloned.trades = slices.Clone(r.orders), slices.Clone(r.trades)
	return cloned
}

func (r *reference) beginBlock(timestampMs uint64) {
	if r.pausedBlockCount--; r.height > 0 && timestampMs >= r.timestampMs+15_000 {
		r.pausedBlockCount = 7
	}
	r.height, r.timestampMs = r.height+1, timestampMs
	r.standing = r.sumHeld(r.orders)
	r.firstSequence = r.lastSequence + 1
	r.cohorts = [2]referenceCohort{r.cohorts[1], r.captureCohort()}
	r.trades, r.limitRefunds = nil, map[holding]uint64{}
	for market := range r.genesis.Markets {
		r.standingBids[market], r.standingAsks[market] = protocol.AmountMax, 0
	}
	r.applyListingChanges()
	r.cancelOrders(func(order exchange.Order) bool { return order.ExpiryTimeMs != 0 && order.ExpiryTimeMs <= timestampMs })
}

func (r *reference) recordBoundary() {
	for market := range protocol.MarketID(len(r.genesis.Markets)) {
		bestBid, bestAsk := uint64(0), protocol.AmountMax
		for _, order := range r.selectOrders(func(order exchange.Order) bool { return order.Market == market && isInBook(order) }) {
			if order.Side == protocol.Buy {
				bestBid = max(bestBid, order.Price)
			} else {
				bestAsk = min(bestAsk, order.Price)
			}
		}
		r.standingBids[market], r.standingAsks[market] = min(r.standingBids[market], bestBid), max(r.standingAsks[market], bestAsk)
	}
}

// applyOperation applies a transaction of one operation, and reports whether that is accepted.
func (r *reference) applyOperation(sender ledger.Address, operation protocol.Operation) (isAccepted bool) {
	r.recordBoundary()
	before := r.clone()
	switch operation := operation.(type) {
	case conditionalOperation:
		return r.applyConditionalOperation(sender, operation)
	case protocol.Delegated:
		return slices.Contains(r.grants, referenceGrant{operation.Account, sender}) && r.applyOperation(operation.Account, operation.Operation)
	case protocol.ScheduleCancelAll:
		isAccepted = r.setSwitch(sender, operation)
	case protocol.PlaceOrder:
		isAccepted = r.placeOrder(sender, operation, exchange.Order{})
	case protocol.CancelOrder:
		isAccepted = r.cancelOrders(func(order exchange.Order) bool { return order.Owner == sender && order.ID == operation.ID })
	case protocol.ReplaceOrder:
		var hasEffect bool
		if isAccepted, hasEffect = r.replaceOrder(sender, operation); hasEffect {
			return isAccepted
		}
	case protocol.ReplaceLadder:
		r.replaceLadder(sender, operation)
		isAccepted = true
	case protocol.GrantTradeKey, keyRotation:
		isAccepted = r.applyGrantOperation(sender, operation)
	case protocol.Swap:
		isAccepted = !r.isTooLate(sender) && !r.isClockAhead() && r.applySwap(sender, operation)
	case protocol.CancelAll:
		isAccepted = r.cancelOrders(func(order exchange.Order) bool {
			return order.Owner == sender && (operation.Market == protocol.AllMarkets || operation.Market == order.Market)
		})
	case protocol.IssueToken:
		isAccepted = r.issueToken(sender, operation)
	case protocol.Withdraw:
		isAccepted = r.mayPay(sender, operation.To) && !slices.Contains(r.genesis.Predecessors, operation.To) &&
			r.debitBalance(holding{sender, operation.Asset}, operation.Amount)
	case protocol.TransferToken:
		isAccepted = operation.To != sender && r.mayPay(sender, operation.To) && r.debitBalance(holding{sender, operation.Asset}, operation.Amount)
		r.available[holding{operation.To, operation.Asset}] += operation.Amount
	}
	if !isAccepted {
		*r = before
	}
	return isAccepted
}

func (r *reference) replaceOrder(sender ledger.Address, request protocol.ReplaceOrder) (isAccepted, hasEffect bool) {
	index := slices.IndexFunc(r.orders, func(order exchange.Order) bool { return order.Owner == sender && order.ID == request.ID })
	if index < 0 {
		return false, false
	}
	replaced, order := r.orders[index], request.Order
	if request.Keeps != 0 && order.Type.HasStop() && !hasStop(replaced) && replaced.TriggerPrice != 0 {
		return false, false
	}
	var kept exchange.Order
	if request.Keeps.Has(protocol.KeepFills) {
		kept.Quantity = replaced.Quantity - replaced.Remaining
	}
	if request.Keeps.Has(protocol.KeepTimeInForce) {
		order.TimeInForce = replaced.TimeInForce
	}
	if request.Keeps.Has(protocol.KeepExpiry) {
		order.ExpiryHeight, kept.ExpiryTimeMs = replaced.ExpiryHeight, replaced.ExpiryTimeMs
	}
	if order.Market == replaced.Market && order.Side == replaced.Side {
		order.Quantity = cmp.Or(order.Quantity, kept.Quantity+replaced.Remaining)
		if order.Type != protocol.MarketOrder {
			order.Price = cmp.Or(order.Price, replaced.Price)
			keepStop(&order, replaced)
		}
	} else if request.Keeps != 0 {
		return false, false
	}
	if order.Quantity <= kept.Quantity && kept.Quantity > 0 {
		return false, false
	}
	order.Quantity -= min(order.Quantity, kept.Quantity)
	resting := protocol.PlaceOrder{
		ID: replaced.ID, Market: replaced.Market, Side: replaced.Side, TimeInForce: replaced.TimeInForce,
		Price: replaced.Price, Quantity: min(order.Quantity, replaced.Remaining), ExpiryHeight: replaced.ExpiryHeight,
	}
	keepStop(&resting, replaced)
	if request.Keeps.Has(protocol.KeepFills) && order == resting && kept.ExpiryTimeMs == replaced.ExpiryTimeMs {
		r.shrinkOrder(replaced, order.Quantity)
		return min(order.Price, cmp.Or(order.StopLimitPrice, order.Price))*order.Quantity >= unit, false
	}
	if request.Keeps.Has(protocol.KeepTimePriority) {
		return false, false
	}
	r.removeOrder(replaced)
	return r.placeOrder(sender, order, kept), r.isTooLate(sender)
}

func (r *reference) debitBalance(from holding, amount uint64) bool {
	isFunded := amount > 0 && r.available[from] >= amount
	r.available[from] -= amount
	return isFunded
}

func divideCeil(dividend, divisor uint64) uint64 { return (dividend + divisor - 1) / divisor }

func (r *reference) computeHold(order exchange.Order) (holding, uint64) {
	market := r.genesis.Markets[order.Market]
	if order.Side == protocol.Buy {
		return holding{order.Owner, market.Coin}, divideCeil(max(order.Price, order.StopLimitPrice)*order.Remaining, unit)
	}
	return holding{order.Owner, market.Token}, order.Remaining
}

func (r *reference) cancelOrders(isSelected func(exchange.Order) bool) bool {
	selected := r.selectOrders(isSelected)
	for _, order := range selected {
		from, amount := r.computeHold(order)
		r.available[from] += amount
		r.recordRelease(order, amount)
	}
	r.orders = slices.DeleteFunc(r.orders, isSelected)
	return len(selected) > 0
}

func (r *reference) removeOrder(removed exchange.Order) {
	r.cancelOrders(func(order exchange.Order) bool { return order.Sequence == removed.Sequence })
}

// restOrder adds order unless nothing of value remains.
func (r *reference) restOrder(order exchange.Order) {
	if order.Remaining == 0 || (order.Side == protocol.Sell && order.Price*order.Remaining < unit) {
		return
	}
	from, amount := r.computeHold(order)
	r.available[from] -= amount
	order.Held = amount
	r.orders = append(r.orders, order)
	slices.SortFunc(r.orders, func(a, b exchange.Order) int { return cmp.Compare(a.Sequence, b.Sequence) })
}

func (r *reference) selectOrders(isSelected func(exchange.Order) bool) []exchange.Order {
	return slices.DeleteFunc(slices.Clone(r.orders), func(order exchange.Order) bool { return !isSelected(order) })
}

// placeOrder takes the filled quantity and the expiry time that an amendment keeps as Quantity and ExpiryTimeMs of kept.
func (r *reference) placeOrder(sender ledger.Address, request protocol.PlaceOrder, kept exchange.Order) bool {
	if r.listings.isClosed[request.Market] || r.isTooLate(sender) || r.isClockAhead() {
		return false
	}
	r.lastSequence++
	taker := exchange.Order{
		Owner: sender, ID: request.ID, Sequence: r.lastSequence, Market: request.Market,
		Side: request.Side, TimeInForce: request.TimeInForce,
		Price: request.Price, Quantity: request.Quantity, Remaining: request.Quantity, ExpiryHeight: request.ExpiryHeight,
		ExpiryTimeMs: kept.ExpiryTimeMs,
	}
	if deadline := request.Deadline; !deadline.IsZero() {
		if deadline.TimeMs <= r.timestampMs || deadline.TimeMs > r.timestampMs+deadline.DurationMs+protocol.ClockAheadMsMax {
			return false
		}
		lastHeight := r.height + divideCeil(deadline.DurationMs, ledger.DefaultIntervalMs) - 1
		taker.ExpiryHeight = min(lastHeight, cmp.Or(request.ExpiryHeight, lastHeight))
		taker.ExpiryTimeMs = min(deadline.TimeMs, r.timestampMs+deadline.DurationMs)
	}
	if request.Type.HasStop() {
		taker.Type, taker.Stop = request.Type, request.Stop
	}
	makers := r.listMakers(taker)
	valuationPrice := request.Price
	if request.Type == protocol.MarketOrder {
		if len(makers) == 0 || request.TimeInForce == protocol.PostOnly {
			return false
		}
		valuationPrice = makers[0].Price
		taker.Price = r.computeMarketOrderPrice(taker, valuationPrice)
	}
	makers = selectWithinPrice(makers, taker)
	from, amount := r.computeHold(taker)
	isDuplicate := slices.ContainsFunc(r.orders, func(order exchange.Order) bool {
		return order.Owner == sender && order.ID == taker.ID
	})
	isExpired := taker.ExpiryHeight != 0 && taker.ExpiryHeight < r.height
	isPaused := r.pausedBlockCount > 0 && len(makers) > 0 && isInBook(taker)
	if isDuplicate || isExpired || isPaused || valuationPrice*taker.Quantity < unit || r.available[from] < amount {
		return false
	}
	taker.Quantity += kept.Quantity
	if hasStop(taker) {
		return r.placeStop(taker, makers)
	}
	if request.Type == protocol.MarketOrder && taker.Side == protocol.Buy && taker.TimeInForce != protocol.FillOrKill {
		r.matchMarketBuy(taker, valuationPrice)
		return true
	}
	r.matchOrder(&taker, makers)
	switch {
	case taker.TimeInForce == protocol.PostOnly &&
		len(makers) > 0, taker.TimeInForce == protocol.FillOrKill && taker.Remaining > 0:
		return false
	case taker.TimeInForce == protocol.ImmediateOrCancel || request.Type == protocol.MarketOrder:
		return true
	}
	return r.admitOrder(taker) || len(makers) > 0
}

// listMakers returns the orders opposite taker, in priority order.
func (r *reference) listMakers(taker exchange.Order) []exchange.Order {
	makers := r.selectOrders(func(order exchange.Order) bool {
		return order.Market == taker.Market && order.Side != taker.Side && isInBook(order)
	})
	slices.SortStableFunc(makers, func(a, b exchange.Order) int { return (1 - 2*int(taker.Side)) * cmp.Compare(a.Price, b.Price) })
	return makers
}

func selectWithinPrice(makers []exchange.Order, taker exchange.Order) []exchange.Order {
	return slices.DeleteFunc(makers, func(maker exchange.Order) bool {
		return (1-2*int(taker.Side))*cmp.Compare(maker.Price, taker.Price) > 0
	})
}

// admitOrder rests the remainder of taker, unless it is a bid that exceeds the limit or its account's share.
func (r *reference) admitOrder(taker exchange.Order) bool {
	r.restOrder(taker)
	ownOrders := r.selectOrders(func(order exchange.Order) bool { return order.Owner == taker.Owner })
	accountShare := r.getCollateral() * r.genesis.Parameters[protocol.AccountShareBasisPoints] / protocol.BasisPointsPerUnit
	if taker.Side == protocol.Buy &&
		(r.computeHeldValue(ownOrders) > accountShare || (hasStop(taker) && r.computeAdmittedValue() > r.getCollateral()) ||
			(!r.displaceBids(taker, countsTenthOfLimit) && !r.admitProvisionally(taker))) {
		r.removeOrder(taker)
		return false
	}
	return true
}

func (r *reference) computeMarketOrderPrice(taker exchange.Order, bestPrice uint64) uint64 {
	width := bestPrice * r.genesis.Parameters[protocol.PriceBandBasisPoints] / protocol.BasisPointsPerUnit
	if taker.Side == protocol.Sell {
		return bestPrice - width
	}
	for taker.Price = bestPrice + width; taker.Price > bestPrice; taker.Price-- {
		if from, amount := r.computeHold(taker); amount <= r.available[from] {
			break
		}
	}
	return taker.Price
}

func (r *reference) matchMarketBuy(taker exchange.Order, bestPrice uint64) {
	taker.Price = bestPrice + bestPrice*r.genesis.Parameters[protocol.PriceBandBasisPoints]/protocol.BasisPointsPerUnit
	coins, _ := r.computeHold(taker)
	for _, maker := range selectWithinPrice(r.listMakers(taker), taker) {
		if affordable := r.available[coins] * unit / maker.Price; maker.Owner != taker.Owner && affordable < min(taker.Remaining, maker.Remaining) {
			taker.Remaining = affordable
		}
		r.matchOrder(&taker, []exchange.Order{maker})
	}
}

func (r *reference) matchOrder(taker *exchange.Order, makers []exchange.Order) {
	for _, maker := range makers {
		if taker.Remaining == 0 {
			return
		}
		if maker.Owner == taker.Owner {
			r.removeOrder(maker)
			continue
		}
		quantity, bid := min(taker.Remaining, maker.Remaining), taker
		if maker.Side == protocol.Buy {
			bid = &maker
		}
		value := maker.Price * quantity / unit
		if bid.Remaining == quantity {
			value = divideCeil(maker.Price*quantity, unit)
		}
		if value == 0 {
			return
		}
		standing, cohorts := r.standing, r.cohorts
		from, _ := r.computeHold(maker)
		heldBefore := r.sumHeld(r.orders)[from.Asset]
		r.removeOrder(maker)
		r.standing, r.cohorts = standing, cohorts
		r.fillOrder(&maker, quantity, value, r.genesis.Parameters[protocol.MakerFeeBasisPoints])
		r.fillOrder(taker, quantity, value, r.genesis.Parameters[protocol.TakerFeeBasisPoints])
		r.restOrder(maker)
		r.recordRelease(maker, heldBefore-r.sumHeld(r.orders)[from.Asset])
		r.trades = append(r.trades, referenceTrade{maker.Sequence, taker.Sequence, maker.Price, quantity, value})
	}
}

func (r *reference) fillOrder(order *exchange.Order, quantity, value, feeBasisPoints uint64) {
	market := r.genesis.Markets[order.Market]
	coins, tokens := holding{order.Owner, market.Coin}, holding{order.Owner, market.Token}
	order.Remaining -= quantity
	if order.Side == protocol.Buy {
		r.available[coins] -= value
		r.creditProceeds(tokens, quantity, feeBasisPoints)
	} else {
		r.available[tokens] -= quantity
		r.creditProceeds(coins, value, feeBasisPoints)
	}
}

func (r *reference) creditProceeds(to holding, amount, feeBasisPoints uint64) {
	paid := r.exactFees[to] / protocol.BasisPointsPerUnit
	r.exactFees[to] += amount * feeBasisPoints
	r.available[to] += amount - (r.exactFees[to]/protocol.BasisPointsPerUnit - paid)
}

// getCollateral assumes equal bonds.
func (r *reference) getCollateral() uint64 {
	return uint64(len(r.genesis.Operators)/2) * r.genesis.Operators[0].Bond
}

func (r *reference) sumHeld(orders []exchange.Order) (held [protocol.AssetsMax]uint64) {
	for _, order := range orders {
		from, amount := r.computeHold(order)
		held[from.Asset] += amount
	}
	return held
}

func (r *reference) computeHeldValue(orders []exchange.Order) uint64 {
	return r.sumValues(r.sumHeld(orders))
}

func (r *reference) sumValues(held [protocol.AssetsMax]uint64) uint64 {
	return divideCeil(held[replaytest.Coin]*unit, r.prices[replaytest.KALCoin]) +
		divideCeil(held[replaytest.USD]*unit, r.prices[replaytest.KALUSD])
}

// trimOrders closes the smallest order of a side above its share, until at most orders_max rest. Asks of listed markets
// above twice their share go first.
func (r *reference) trimOrders() {
	ordersMax := int(r.genesis.Parameters[protocol.OrdersMax])
	computeSize := func(order exchange.Order) float64 {
		coinAmount := order.Held
		if order.Side == protocol.Sell {
			coinAmount = min(order.Price, r.prices[order.Market]) * order.Remaining / unit
		}
		bondMarket, _ := r.genesis.FindPair(replaytest.KAL, r.genesis.Markets[order.Market].Coin)
		return float64(coinAmount) / float64(r.prices[bondMarket])
	}
	countSideOrders := func(order exchange.Order) int {
		return len(r.selectOrders(func(other exchange.Order) bool { return other.Market == order.Market && other.Side == order.Side }))
	}
	for len(r.orders) > ordersMax {
		closable := r.selectOrders(func(order exchange.Order) bool {
			return countSideOrders(order) > int(r.computeShare(order.Market, uint64(ordersMax), 4))
		})
		if surplusAsks := r.selectOrders(func(order exchange.Order) bool {
			return order.Side == protocol.Sell && r.genesis.Markets[order.Market].IsListed() &&
				countSideOrders(order) > 2*int(r.computeShare(order.Market, uint64(ordersMax), 4))
		}); len(surplusAsks) > 0 {
			closable = surplusAsks
		}
		slices.Reverse(closable)
		r.removeOrder(slices.MinFunc(closable, func(a, b exchange.Order) int { return cmp.Compare(computeSize(a), computeSize(b)) }))
	}
}

// endBlock triggers stops, expires and trims orders, adopts the new reference prices and evicts bids.
func (r *reference) endBlock(prices [protocol.MarketsMax]uint64) {
	r.triggerStops()
	r.cancelOrders(func(order exchange.Order) bool { return order.ExpiryHeight == r.height })
	r.admitProvisionalBids()
	r.trimOrders()
	r.prices = prices
	bids := r.selectOrders(func(order exchange.Order) bool { return order.Side == protocol.Buy })
	r.recordBoundary()
	basePrices := prices
	for market, entry := range r.genesis.Markets {
		if r.pausedBlockCount > 0 {
			break
		}
		if entry.Token == replaytest.KAL {
			basePrices[market] = min(basePrices[market], r.standingAsks[market])
		}
		basePrices[market] = max(basePrices[market], r.standingBids[market])
	}
	computeFraction := func(bid exchange.Order) float64 {
		if hasStop(bid) {
			return 0
		}
		return float64(bid.Price) / float64(basePrices[bid.Market])
	}
	slices.Reverse(bids)
	slices.SortStableFunc(bids, func(a, b exchange.Order) int { return cmp.Compare(computeFraction(a), computeFraction(b)) })
	for excesses := r.computeExcesses(); r.computeHeldValue(r.orders) > r.getCollateral(); {
		index := max(0, slices.IndexFunc(bids, func(bid exchange.Order) bool { return hasStop(bid) || excesses[bid.Market] > 0 }))
		r.removeOrder(bids[index])
		lowerExcess(&excesses[bids[index].Market], bids[index])
		from, amount := r.computeHold(bids[index])
		r.available[from] -= amount
		r.limitRefunds[from] += amount
		bids = slices.Delete(bids, index, index+1)
	}
	r.enforceMarketLimits()
}
