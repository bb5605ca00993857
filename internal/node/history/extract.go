package history

import (
	"bytes"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Records is the events of one block with their transaction ids resolved. It is immutable and does
// not keep the ledger block alive.
type Records struct {
	Block  Block
	Parent ledger.Hash
	// Catalog is that of the state after the block. It is not stored.
	Catalog *protocol.Catalog
	Trades  []Trade
	Fills   []Fill
	// Orders holds the rejected orders and then every event of the accepted ones.
	Orders         []Order
	Deposits       []Deposit
	TokenTransfers []TokenTransfer
	Queued         []Payout
	Paid           []Payout
	// Deferrals is not stored, because the state has each until its payment.
	Deferrals   []payout.Deferral
	Rejections  []Rejection
	Adjustments []Adjustment
	// ChangesQueue is set if the block queues, seals, pays or defers a payout. It is not stored.
	ChangesQueue bool
}

// Count returns the number of records, the block's own included.
func (r *Records) Count() int {
	return 1 + len(r.Trades) + len(r.Fills) + len(r.Orders) + len(r.Deposits) + len(r.TokenTransfers) +
		len(r.Queued) + len(r.Paid) + len(r.Rejections)
}

// ExtractRecords returns the records of block.
func ExtractRecords(genesis *protocol.Genesis, block *event.Block) *Records {
	return newExtractor(genesis, block).extractRecords()
}

// ExtractBalanceRecords is ExtractRecords without the records that cannot change the balances of owner: orders, rejections, payments
// and the trades of others. Most transactions then need no id.
func ExtractBalanceRecords(genesis *protocol.Genesis, block *event.Block, owner ledger.Address) *Records {
	filtered := *block
	filtered.Orders, filtered.Rejections, filtered.Payments, filtered.Trades = nil, nil, nil, nil
	for index := range block.Trades {
		if trade := &block.Trades[index]; trade.Maker.Owner == owner || trade.Taker.Owner == owner {
			filtered.Trades = append(filtered.Trades, *trade)
		}
	}
	return extractor{Block: &filtered, chainID: genesis.ChainID, marketCount: len(block.Catalog.Markets)}.extractRecords()
}

// extractor derives the records of one block.
type extractor struct {
	*event.Block
	chainID ledger.ChainID
	// transactionIDs is nil if each id is computed when a record needs it.
	transactionIDs []ledger.Hash
	marketCount    int
	// omitsTrading is Options.OmitsTrading.
	omitsTrading bool
}

func newExtractor(genesis *protocol.Genesis, block *event.Block) extractor {
	transactionIDs := make([]ledger.Hash, len(block.Source.Transactions))
	for index := range transactionIDs {
		transactionIDs[index] = block.Source.Transactions[index].ComputeID(genesis.ChainID)
	}
	return extractor{Block: block, transactionIDs: transactionIDs, marketCount: len(block.Catalog.Markets)}
}

func (e extractor) getOrigin(cause event.Cause) Origin {
	origin := Origin{Height: e.Height, TimestampMs: e.Source.TimestampMs}
	if cause == event.NoCause {
		return origin
	}
	if origin.OperationIndex = int(cause.OperationIndex); e.transactionIDs != nil {
		origin.TransactionID = e.transactionIDs[cause.TransactionIndex]
	} else {
		origin.TransactionID = e.Source.Transactions[cause.TransactionIndex].ComputeID(e.chainID)
	}
	return origin
}

func (e extractor) extractRecords() *Records {
	records := &Records{Parent: e.Source.Parent, Catalog: e.Catalog, Deferrals: e.Deferrals, Queued: make([]Payout, 0, len(e.Queued))}
	if !e.omitsTrading {
		e.extractOrders(records)
		e.extractTrades(records)
	}
	e.extractAdjustments(records)
	for _, deposit := range e.Deposits {
		records.Deposits = append(records.Deposits, Deposit{e.getOrigin(deposit.Cause), deposit})
	}
	for _, transfer := range e.TokenTransfers {
		records.TokenTransfers = append(records.TokenTransfers, TokenTransfer{e.getOrigin(transfer.Cause), transfer})
	}
	for _, queued := range e.Queued {
		records.Queued = append(records.Queued, Payout{e.getOrigin(queued.Cause), queued.Payout})
	}
	for _, payment := range e.Payments {
		for offset, paid := range payment.Payouts {
			records.Paid = append(records.Paid, Payout{Origin{e.Height, e.Source.TimestampMs, payment.BatchID, payment.FirstIndex + offset}, paid})
		}
	}
	records.ChangesQueue = len(e.Queued)+len(e.Sealed)+len(e.Executed)+len(e.Payments)+len(e.Deferrals) > 0
	records.Block = Block{
		Checkpoint: e.Checkpoint, TimestampMs: e.Source.TimestampMs,
		OperationCount: e.OperationCount, TradeCount: len(e.Trades), PaidCount: len(records.Paid),
		Collateral: e.Exposure.Collateral, HeldValue: e.Exposure.HeldValue, Prices: [protocol.PrimaryMarketsMax]uint64(e.Exposure.Prices[:]), OrderCount: e.OrderCount,
	}
	return records
}

func (e extractor) extractOrders(records *Records) {
	records.Orders = make([]Order, 0, len(e.Orders)+len(e.Rejections))
	e.extractRejections(records)
	for _, order := range e.Orders {
		records.Orders = append(records.Orders, Order{Origin: e.getOrigin(order.Cause), Order: order})
	}
}

func (e extractor) extractTrades(records *Records) {
	records.Trades, records.Fills = make([]Trade, 0, len(e.Trades)), make([]Fill, 0, 2*len(e.Trades))
	for _, match := range e.Trades {
		trade := Trade{
			Origin: e.getOrigin(match.Cause), Market: match.Market, TakerSide: match.TakerSide,
			Sequence: match.Sequence, Price: match.Price, Quantity: match.Quantity, Value: match.Value,
		}
		records.Trades = append(records.Trades, trade)
		records.Fills = append(records.Fills, newFill(trade, match.Maker, true), newFill(trade, match.Taker, false))
	}
}

func newFill(trade Trade, party event.TradeParty, isMaker bool) Fill {
	return Fill{
		Trade: trade, Owner: party.Owner, IsMaker: isMaker, OrderID: party.OrderID, OrderSequence: party.OrderSequence, Fee: party.Fee,
	}
}

func (e extractor) extractAdjustments(records *Records) {
	for _, fee := range e.AccountFees {
		records.Adjustments = append(records.Adjustments,
			Adjustment{e.getOrigin(fee.Cause), fee.Owner, AdjustmentAccountFee, fee.Asset, fee.Amount})
	}
	for _, charge := range e.RelayCharges {
		for asset, amount := range charge.Amounts {
			if amount > 0 && !charge.Payer.IsZero() {
				records.Adjustments = append(records.Adjustments,
					Adjustment{e.getOrigin(event.NoCause), charge.Payer, AdjustmentRelayFee, protocol.AssetID(asset), amount})
			}
			if amount > 0 {
				records.Adjustments = append(records.Adjustments,
					Adjustment{e.getOrigin(event.NoCause), charge.Relay, AdjustmentRelayIncome, protocol.AssetID(asset), amount})
			}
		}
	}
	for _, issuance := range e.Issuances {
		records.Adjustments = append(records.Adjustments,
			Adjustment{e.getOrigin(issuance.Cause), issuance.Issuer, AdjustmentIssuance, issuance.Asset, issuance.Amount})
	}
	for _, change := range e.OperatorChanges {
		kind := AdjustmentFeeClaim
		if change.IsDebit {
			kind = AdjustmentBond
		} else if !change.IsFee {
			kind = AdjustmentBondRelease
		}
		records.Adjustments = append(records.Adjustments,
			Adjustment{e.getOrigin(change.Cause), change.Owner, kind, change.Asset, change.Amount})
	}
}

func (e extractor) extractRejections(records *Records) {
	for _, rejected := range e.Rejections {
		transaction := &e.Source.Transactions[rejected.Cause.TransactionIndex]
		request := newRequest(&transaction.Operations[rejected.Cause.OperationIndex], rejected.Reason)
		request.Payload = bytes.Clone(request.Payload)
		rejection := Rejection{e.getOrigin(rejected.Cause), transaction.Sender, rejected.Account, request}
		records.Rejections = append(records.Rejections, rejection)
		if order, found := rejection.GetOrder(e.marketCount); found && !rejected.IsOrderIDOpen {
			records.Orders = append(records.Orders, order)
		}
	}
}

func newRequest(operation *ledger.Operation, reason protocol.Reason) Request {
	request := Request{Kind: operation.Kind(), Reason: reason}
	if reason != protocol.ReasonMalformedOperation {
		request.Payload = operation.Data
	}
	return request
}

// GetOrder returns the order that the rejected operation tried to place. It finds none if the market
// does not exist, if the sender had no right to the account, or if the id belongs to an accepted order,
// whose status the rejection must not hide.
func (r *Rejection) GetOrder(marketCount int) (order Order, found bool) {
	var placement protocol.PlaceOrder
	switch operation, _ := r.DecodeOperation(r.Sender); operation := operation.(type) {
	case protocol.PlaceOrder:
		placement, found = operation, true
	case protocol.ReplaceOrder:
		placement, found = operation.Order, operation.Order.ID != operation.ID
	}
	if !found || int(placement.Market) >= marketCount ||
		r.Reason == protocol.ReasonDuplicateOrderID || r.Reason == protocol.ReasonNotAuthorized {
		return Order{}, false
	}
	return Order{Origin: r.Origin, IsRejected: true, Order: event.Order{
		Owner: r.Account, Market: placement.Market, Side: placement.Side, Type: placement.Type,
		TimeInForce: placement.TimeInForce, Status: event.OrderCancelled, Reason: r.Reason, ID: placement.ID,
		Price: placement.Price, Quantity: placement.Quantity, Remaining: placement.Quantity,
		ExpiryHeight: placement.ExpiryHeight, ExpiryTimeMs: placement.Deadline.TimeMs, Stop: placement.Stop,
	}}, true
}

// extractTransactions calls visit with each transaction that concerns the exchange. records is the
// result of extractRecords. visit must not keep transaction.
func (e extractor) extractTransactions(records *Records, visit func(index int, transaction *Transaction)) {
	effects := e.indexEffects()
	executed := e.Executed
	transaction := Transaction{Height: e.Height, TimestampMs: e.Source.TimestampMs}
	for transactionIndex := range e.Source.Transactions {
		source := &e.Source.Transactions[transactionIndex]
		isBatch := len(executed) > 0 && executed[0].ID == e.transactionIDs[transactionIndex]
		var batch *payout.Batch
		if isBatch {
			batch, executed = executed[0], executed[1:]
		} else if e.Theft != nil || protocol.IsReportTransaction(&source.Transaction) {
			continue // A frozen exchange executes nothing else, and a report requests nothing.
		}
		transaction.Sender = source.Sender
		transaction.Operations, transaction.WalletTransfers = transaction.Operations[:0], nil
		for index, effect := range effects[transactionIndex] {
			operation := Operation{
				Index: index, Request: newRequest(&source.Operations[index], effect.reason),
				Deposit: getNumbered(records.Deposits, effect.depositNumber),
				Payout:  getNumbered(records.Queued, effect.payoutNumber),
			}
			if ladder := getNumbered(e.Ladders, effect.ladderNumber); ladder != nil {
				operation.Ladder = new(ladder.LadderResult) // A copy does not keep the block's other ladders alive.
			} else if swap := getNumbered(e.Swaps, effect.swapNumber); swap != nil {
				operation.Swap = new(swap.SwapResult)
			} else if scheduled := getNumbered(e.Switches, effect.switchNumber); scheduled != nil {
				operation.CoveredCount = new(scheduled.OrderCount)
			} else if order := getNumbered(e.Orders, effect.orderNumber); order != nil {
				operation.HasOrder, operation.OrderID, operation.OrderSequence = true, order.ID, order.Sequence
			} else {
				operation.CancelledCount = int(effect.cancelledCount)
			}
			if isBatch && operation.Kind == ledger.KindTransfer {
				operation.Payout = &Payout{Origin{e.Height, e.Source.TimestampMs, batch.ID, index}, batch.Payouts[index]}
			}
			if isBatch && operation.Kind == ledger.KindData {
				continue // A batch's checkpoint requests nothing.
			}
			if isBatch || operation.Kind == ledger.KindData || operation.Kind == ledger.KindSetAuthority || effect != (operationEffect{}) {
				transaction.Operations = append(transaction.Operations, operation)
			} else if transfer := source.Operations[index].Transfer; transfer != nil {
				transaction.WalletTransfers = append(transaction.WalletTransfers,
					WalletTransfer{Index: index, To: transfer.To, Coin: transfer.Coin, Amount: transfer.Amount})
			}
		}
		if isBatch || len(transaction.Operations)+len(transaction.WalletTransfers) > 0 {
			visit(transactionIndex, &transaction)
		}
	}
}

// operationEffect names the events of one ledger operation by index plus one; 0 stands for none.
type operationEffect struct {
	orderNumber, ladderNumber, swapNumber, switchNumber, depositNumber, payoutNumber int32
	cancelledCount                                                                   int32
	reason                                                                           protocol.Reason
}

func getNumbered[T any](list []T, number int32) *T {
	if number == 0 {
		return nil
	}
	return &list[number-1]
}

func (e extractor) isOnlyOrderOfCause(index int) bool {
	cause := e.Orders[index].Cause
	return (index == 0 || e.Orders[index-1].Cause != cause) && (index+1 == len(e.Orders) || e.Orders[index+1].Cause != cause)
}

// indexEffects returns the effects by transaction index and operation index.
func (e extractor) indexEffects() [][]operationEffect {
	effects := make([][]operationEffect, len(e.Source.Transactions))
	unassigned := make([]operationEffect, e.Source.CountOperations())
	for index := range effects {
		operationCount := len(e.Source.Transactions[index].Operations)
		effects[index], unassigned = unassigned[:operationCount], unassigned[operationCount:]
	}
	var unattributed operationEffect
	getEffect := func(cause event.Cause) *operationEffect {
		if cause == event.NoCause {
			return &unattributed
		}
		return &effects[cause.TransactionIndex][cause.OperationIndex]
	}
	for index := range e.Orders {
		if order := &e.Orders[index]; order.IsNew || order.IsAmendedInPlace ||
			(order.Reason == protocol.ReasonCancelled && e.isOnlyOrderOfCause(index)) {
			getEffect(order.Cause).orderNumber = int32(index + 1)
		} else if order.Reason == protocol.ReasonCancelled {
			getEffect(order.Cause).cancelledCount++
		}
	}
	for index := range e.Ladders {
		getEffect(e.Ladders[index].Cause).ladderNumber = int32(index + 1)
	}
	for index := range e.Swaps {
		getEffect(e.Swaps[index].Cause).swapNumber = int32(index + 1)
	}
	for index, scheduled := range e.Switches {
		getEffect(scheduled.Cause).switchNumber = int32(index + 1)
	}
	for index, deposit := range e.Deposits {
		getEffect(deposit.Cause).depositNumber = int32(index + 1)
	}
	for index, queued := range e.Queued {
		getEffect(queued.Cause).payoutNumber = int32(index + 1)
	}
	for _, rejection := range e.Rejections {
		getEffect(rejection.Cause).reason = rejection.Reason
	}
	return effects
}
