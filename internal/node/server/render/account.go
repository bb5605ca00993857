package render

import (
	"math/bits"

	"cmp"
	"strconv"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/protocol"
)

var orderStatusNames = [...]string{
	event.OrderOpen: api.OrderOpen, event.OrderFilled: api.OrderFilled, event.OrderCancelled: api.OrderCancelled,
}

// RenderBalances returns one balance for each primary asset, and for each listed token that account has.
func (r Renderer) RenderBalances(account exchange.Account) []api.Balance {
	balances := make([]api.Balance, 0, protocol.PrimaryAssetsMax)
	for index := range r.Assets {
		asset, balance := protocol.AssetID(index), account.Balances[index]
		if balance == (exchange.Balance{}) && r.Assets[index].IsListed() {
			continue
		}
		balances = append(balances, api.Balance{
			Asset: r.Assets[asset].Symbol, Available: r.FormatAmount(asset, balance.Available),
			Held: r.FormatAmount(asset, balance.Held), Total: r.FormatAmount(asset, balance.Available+balance.Held),
		})
	}
	return balances
}

// RenderOpenOrder converts a resting order.
func (r Renderer) RenderOpenOrder(order exchange.Order) api.Order {
	return r.RenderOrder(ConvertOpenOrder(order))
}

// ConvertOpenOrder returns a resting order as a record without an origin.
func ConvertOpenOrder(order exchange.Order) history.Order {
	return history.Order{Order: event.Order{
		ID: order.ID, Market: order.Market, Side: order.Side, Type: order.Type, Stop: order.Stop, TimeInForce: order.TimeInForce,
		Status: event.OrderOpen, Price: order.Price, Quantity: order.Quantity, Remaining: order.Remaining,
		ExpiryHeight: order.ExpiryHeight, ExpiryTimeMs: order.ExpiryTimeMs, Owner: order.Owner, Sequence: order.Sequence,
	}}
}

// RenderOrder converts an order event.
func (r Renderer) RenderOrder(order history.Order) api.Order {
	rendered := api.Order{
		ID: order.ID, Market: r.FormatMarket(order.Market), Side: order.Side.String(), Type: order.Type.String(),
		TimeInForce: order.TimeInForce.String(), Price: r.FormatPrice(order.Market, order.Price),
		Quantity:     r.FormatQuantity(order.Market, order.Quantity),
		Filled:       r.FormatQuantity(order.Market, order.Quantity-order.Remaining),
		Remaining:    r.FormatQuantity(order.Market, order.Remaining),
		ExpiryHeight: order.ExpiryHeight, ExpiryTimeMs: order.ExpiryTimeMs,
		Status: orderStatusNames[order.Status], Reason: ExplainReason(order.Reason),
	}
	if order.TriggerPrice != 0 {
		rendered.TriggerPrice = r.FormatPrice(order.Market, order.TriggerPrice)
	}
	if order.StopLimitPrice != 0 {
		rendered.StopLimitPrice = r.FormatPrice(order.Market, order.StopLimitPrice)
	}
	if order.Status != event.OrderOpen {
		rendered.Closed = new(r.RenderInclusion(order.Origin))
	}
	if order.IsRejected {
		rendered.Status = api.OrderRejected
	}
	if order.Reason == protocol.ReasonEvicted {
		rendered.RefundID = protocol.ComputeLimitRefundID(r.ChainID, order.Height, order.Owner, r.Markets[order.Market].Coin)
	}
	return rendered
}

// FillTotals sums the fills of one order.
type FillTotals struct {
	Quantity   uint64
	value, fee uint64
	// The 128-bit sum of price times quantity. Each fill's value is rounded, so their average could exceed the order's limit.
	productHigh, productLow uint64
}

// AddFill adds fill to the totals.
func (t *FillTotals) AddFill(fill history.Fill) {
	t.Quantity, t.value, t.fee = t.Quantity+fill.Quantity, t.value+fill.Value, t.fee+fill.Fee
	high, low := bits.Mul64(fill.Price, fill.Quantity)
	low, carry := bits.Add64(t.productLow, low, 0)
	t.productHigh, t.productLow = t.productHigh+high+carry, low
}

// AddFillTotals adds the totals of all of order's fills, of which it has at least one, to rendered.
func (r Renderer) AddFillTotals(rendered *api.Order, order history.Order, totals FillTotals) {
	// The quotient is at most the highest price, so it cannot overflow.
	average, remainder := bits.Div64(totals.productHigh, totals.productLow, totals.Quantity)
	if remainder >= totals.Quantity-remainder {
		average++
	}
	rendered.FilledValue, rendered.AveragePrice = r.FormatPrice(order.Market, totals.value), r.FormatPrice(order.Market, average)
	feeAsset := r.getFeeAsset(order.Market, order.Side)
	rendered.Fee, rendered.FeeAsset = r.FormatAmount(feeAsset, totals.fee), r.Assets[feeAsset].Symbol
}

func (r Renderer) getFeeAsset(market protocol.MarketID, side protocol.Side) protocol.AssetID {
	if side == protocol.Buy {
		return r.Markets[market].Token
	}
	return r.Markets[market].Coin
}

// RenderFill converts a fill.
func (r Renderer) RenderFill(fill history.Fill) api.Fill {
	role := "taker"
	if fill.IsMaker {
		role = "maker"
	}
	side := fill.GetSide()
	feeAsset := r.getFeeAsset(fill.Market, side)
	return api.Fill{
		Trade: r.RenderTrade(fill.Trade), OrderID: fill.OrderID, Side: side.String(), Role: role,
		Fee: r.FormatAmount(feeAsset, fill.Fee), FeeAsset: r.Assets[feeAsset].Symbol,
	}
}

// RenderDeposit converts a deposit.
func (r Renderer) RenderDeposit(deposit history.Deposit) api.Deposit {
	rendered := api.Deposit{
		Inclusion: r.RenderInclusion(deposit.Origin), OperationIndex: deposit.OperationIndex,
		From: deposit.From, Beneficiary: deposit.Beneficiary, Status: api.DepositCredited,
		Asset: r.Assets[deposit.Asset].Symbol, Amount: r.FormatAmount(deposit.Asset, deposit.Amount),
	}
	if deposit.RefundReason != protocol.ReasonNone {
		rendered.Status, rendered.Reason = api.DepositRefunded, ExplainReason(deposit.RefundReason)
		rendered.RefundID = protocol.ComputePayoutID(r.ChainID, deposit.TransactionID, deposit.OperationIndex)
	}
	return rendered
}

// RenderTokenTransfer converts a token transfer.
func (r Renderer) RenderTokenTransfer(transfer history.TokenTransfer) api.TokenTransfer {
	return api.TokenTransfer{
		Inclusion: r.RenderInclusion(transfer.Origin), OperationIndex: transfer.OperationIndex,
		From: transfer.From, To: transfer.To,
		Asset: r.Assets[transfer.Asset].Symbol, Amount: r.FormatAmount(transfer.Asset, transfer.Amount),
	}
}

// RenderRejection converts a rejection.
func (r Renderer) RenderRejection(rejection history.Rejection) api.Rejection {
	rendered := api.Rejection{
		Inclusion: r.RenderInclusion(rejection.Origin), OperationIndex: rejection.OperationIndex,
		Kind: GetRequestKind(rejection.Request), Reason: *explainRejection(&rejection),
	}
	if rejection.Account != rejection.Sender {
		rendered.TradeKey = rejection.Sender
	}
	return rendered
}

// explainRejection names the sender's time and the block's if a deadline caused rejection.
func explainRejection(rejection *history.Rejection) *api.Reason {
	reason := ExplainReason(rejection.Reason)
	if rejection.Reason.ConcernsDeadline() {
		operation, conditions, _ := protocol.DecodeWithConditions(rejection.Payload)
		explanation := cmp.Or(api.ExplainPlacementDeadline(conditions, rejection.TimestampMs),
			api.ExplainDeadline(protocol.GetDeadline(operation), rejection.TimestampMs), reason.Explanation)
		return &api.Reason{Code: reason.Code, Explanation: explanation}
	}
	return reason
}

// RenderWalletTransfer converts a transfer that did not reach custody.
func (r Renderer) RenderWalletTransfer(transfer history.WalletTransfer) api.WalletTransfer {
	rendered := api.WalletTransfer{
		OperationIndex: transfer.Index, To: transfer.To, Asset: transfer.Coin, Amount: strconv.FormatUint(transfer.Amount, 10),
	}
	if coin, isListed := r.FindCoin(transfer.Coin); isListed {
		rendered.Amount = r.FormatAmount(coin, transfer.Amount)
	}
	return rendered
}

// RenderQueuedPayout converts a payout as it was when its origin queued it.
func (r Renderer) RenderQueuedPayout(queued history.Payout) api.Payout {
	return api.Payout{
		ID: queued.ID, Kind: queued.Kind.String(), Owner: queued.Owner, To: queued.To,
		Asset: r.Assets[queued.Asset].Symbol, Amount: r.FormatAmount(queued.Asset, queued.Amount), Memo: queued.Memo,
		Status: api.PayoutQueued, Cause: r.RenderInclusion(queued.Origin),
	}
}

// RenderUnpaidPayout converts a payout that waits at location.
func (r Renderer) RenderUnpaidPayout(queued history.Payout, location payout.Location) api.Payout {
	if location.Deferral != nil {
		return r.RenderDeferredPayout(queued, location.Deferral)
	}
	rendered := r.RenderQueuedPayout(queued)
	rendered.QueuePosition = location.TransfersAhead + 1
	if location.Batch != nil {
		rendered.Status, rendered.BatchID = api.PayoutSealed, location.Batch.ID
	}
	return rendered
}

// RenderPaidPayout converts a paid payout. payment is nil if history lacks the paying block.
func (r Renderer) RenderPaidPayout(queued history.Payout, payment *history.Origin) api.Payout {
	rendered := r.RenderQueuedPayout(queued)
	rendered.Status = api.PayoutPaid
	if payment != nil {
		rendered.BatchID, rendered.Payment = payment.TransactionID, new(r.RenderInclusion(*payment))
	}
	return rendered
}

// AttachCauseHeight returns the queueing record of a payout whose cause is known only by its height.
func AttachCauseHeight(owed payout.Payout) history.Payout {
	return history.Payout{Origin: history.Origin{Height: owed.CauseHeight}, Payout: owed}
}
