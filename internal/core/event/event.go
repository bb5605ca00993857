package event

import (
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Block holds the events of one applied block. Each list is in execution order.
type Block struct {
	protocol.Checkpoint
	// Source is the ledger block, which each Cause indexes.
	Source *ledger.Block
	// OperationCount is the number of deposits and data operations, rejected ones included.
	OperationCount int
	// OrderCount is the number of orders accepted since genesis, which is also the latest Order.Sequence.
	OrderCount uint64

	Deposits        []Deposit
	Orders          []Order
	Trades          []Trade
	Ladders         []Ladder
	Swaps           []Swap
	Switches        []Switch
	TokenTransfers  []TokenTransfer
	AccountFees     []AccountFee
	RelayCharges    []RelayCharge
	OperatorChanges []OperatorChange
	Issuances       []Issuance
	Rejections      []Rejection
	Queued          []QueuedPayout
	// Sealed lists the batches that this block sealed, and Executed those that it included.
	Sealed   []*payout.Batch
	Executed []*payout.Batch
	// Payments lists the transfers that reached their recipients. Only on an EVM chain can they differ from those of Executed.
	Payments []payout.Payment
	// Deferrals lists the payouts that the token refused in this block, and those that it left in an incomplete batch of Executed.
	Deferrals []payout.Deferral
	// Outstanding lists the batches that the ledger has yet to execute after the block, oldest first.
	Outstanding []*payout.Batch
	// Catalog is that of the state after the block, and immutable.
	Catalog *protocol.Catalog
	// Outcomes is nil unless the block extended the outcome chain.
	Outcomes *Outcomes
	// Exposure is the limit and the funds that it bounds, after the block.
	Exposure Exposure
	// Theft is set in the block that holds an unsealed custody transaction and in all later ones.
	Theft *Theft
}

// Cause locates a ledger operation in Block.Source.
type Cause struct {
	TransactionIndex int32
	OperationIndex   int32
}

// IsBefore reports whether the operation at c precedes that at other.
func (c Cause) IsBefore(other Cause) bool {
	return c.TransactionIndex < other.TransactionIndex || (c.TransactionIndex == other.TransactionIndex && c.OperationIndex < other.OperationIndex)
}

// NoCause is the Cause of an expiry, a scheduled cancel, a stop's trigger or an eviction, which no single operation causes.
var NoCause = Cause{TransactionIndex: -1, OperationIndex: -1}

// Deposit is a transfer into custody.
type Deposit struct {
	Cause Cause
	From  ledger.Address
	// Beneficiary is the credited trader. For a refunded deposit it equals From.
	Beneficiary ledger.Address
	Asset       protocol.AssetID
	Amount      uint64
	// RefundReason is ReasonNone if the deposit was credited. Otherwise a QueuedPayout has the same Cause.
	RefundReason protocol.Reason
}

// OrderStatus is the state of an order after an event.
type OrderStatus uint8

// The states of an accepted order.
const (
	OrderOpen OrderStatus = iota
	OrderFilled
	// OrderCancelled covers every close with an unfilled remainder; Order.Reason says which.
	OrderCancelled
)

// Order is the state of an accepted order after an operation placed, filled, reduced or closed it.
type Order struct {
	Cause       Cause
	Owner       ledger.Address
	Market      protocol.MarketID
	Side        protocol.Side
	Type        protocol.OrderType
	TimeInForce protocol.TimeInForce
	Status      OrderStatus
	Reason      protocol.Reason
	// IsNew marks the first event of an order.
	IsNew bool
	// HasFillsCarriedOver marks the closure of an order with fills by an amendment or a trigger, whose new order counts them too.
	HasFillsCarriedOver bool
	// IsAmendedInPlace marks an order that its owner reduced, possibly by 0. Any other reduction is a displacement.
	IsAmendedInPlace bool
	// ID is the trader's order id. Sequence numbers all accepted orders and sets time priority.
	ID       uint64
	Sequence uint64
	Price    uint64
	// Quantity is the original quantity less every ReducedQuantity, and Remaining the part that has not traded.
	Quantity     uint64
	Remaining    uint64
	ExpiryHeight uint64
	ExpiryTimeMs uint64
	// ReducedQuantity is what this event took, without a trade, from an order that stays open.
	ReducedQuantity uint64
	// A trigger closes its order with protocol.ReasonTriggered, and places a protocol.LimitOrder with the same ID and TriggerPrice.
	protocol.Stop
}

// Swap is an accepted protocol.Swap. Its legs have order and trade events with its Cause.
type Swap struct {
	Cause Cause
	Owner ledger.Address
	SwapResult
}

// SwapResult is what a swap changed in its owner's balances.
type SwapResult struct {
	// Spent is of the first leg's input, and Received of the last leg's output, net of fees.
	Spent, Received uint64
	// Remainder is what the second leg left of the first one's output.
	Remainder uint64
}

// Ladder is an accepted protocol.ReplaceLadder. The orders that it closed, reduced or placed have events with its Cause.
type Ladder struct {
	Cause  Cause
	Owner  ledger.Address
	Market protocol.MarketID
	LadderResult
}

// LadderResult is what a ladder did.
type LadderResult struct {
	FirstID uint64
	// ClosedCount is the number of earlier orders that no quote kept.
	ClosedCount int
	// Outcomes has one entry for each quote.
	Outcomes []protocol.QuoteOutcome
}

// Trade is one fill, at the maker's price.
type Trade struct {
	Cause     Cause
	Market    protocol.MarketID
	TakerSide protocol.Side
	// Sequence numbers all trades.
	Sequence uint64
	Price    uint64
	Quantity uint64
	// Value is the amount of the coin that the buyer paid.
	Value uint64
	Maker TradeParty
	Taker TradeParty
}

// TradeParty is one side of a Trade.
type TradeParty struct {
	Owner         ledger.Address
	OrderID       uint64
	OrderSequence uint64
	// Fee is in the asset that the party receives: the token for a buyer, the coin for a seller.
	Fee uint64
}

// TokenTransfer is a movement of tokens between traders.
type TokenTransfer struct {
	Cause  Cause
	From   ledger.Address
	To     ledger.Address
	Asset  protocol.AssetID
	Amount uint64
}

// Issuance adds to the supply of a listed token and to the balance of its issuer. The initial supply has NoCause.
type Issuance struct {
	Cause  Cause
	Issuer ledger.Address
	Asset  protocol.AssetID
	Amount uint64
}

// AccountFee is the fee for opening an account, or a balance of a listed token, while that table is nearly full. Owner pays
// it out of the Deposit, the TokenTransfer or the trades with the same Cause, whose amounts include it.
type AccountFee struct {
	Cause  Cause
	Owner  ledger.Address
	Asset  protocol.AssetID
	Amount uint64
}

// RelayCharge is what Payer owes to a relay of an EVM chain for one block: Count times Fee. A Payer of zero is the signers' pooled fees.
type RelayCharge struct {
	Payer, Relay ledger.Address
	// TradeKey has sent the operations, and its allowance bounds PaidCount. It is zero for Payer's own, and for a batch.
	TradeKey ledger.Address
	// Fee is protocol.OperationFee or protocol.WithdrawalFee.
	Fee protocol.Parameter
	// Amounts, which is indexed by AssetID, has paid PaidCount of the fees. The rest lapses.
	Count, PaidCount uint64
	Amounts          [protocol.PrimaryAssetsMax]uint64
}

// OperatorChange is a bond that leaves an operator's balance, or a released bond or claimed fee that enters it.
type OperatorChange struct {
	Cause   Cause
	Owner   ledger.Address
	Asset   protocol.AssetID
	Amount  uint64
	IsDebit bool
	// IsFee is set for a credit of fees, and not for one of a bond.
	IsFee bool
}

// Rejection is a data operation or a deposit's memo that had no effect.
type Rejection struct {
	Cause Cause
	// Account is the sender, or the account for which the sender acted with a valid trade key.
	Account ledger.Address
	Reason  protocol.Reason
	// IsOrderIDOpen is set if the operation tried to place an order, and an open order of Account has the same id.
	IsOrderIDOpen bool
}

// Outcomes is a block's step of the outcome chain.
type Outcomes struct {
	// Previous is the chain's value before the block, and Link the result of protocol.ComputeOutcomeLink.
	Previous, Link ledger.Hash
	// Failures has one entry for each Rejection.
	Failures []protocol.Failure
}

// QueuedPayout is a payout that entered a queue.
type QueuedPayout struct {
	Cause Cause
	payout.Payout
}

// Exposure compares the limit with what the exchange owes. Arrays are indexed by AssetID, except Prices.
type Exposure struct {
	// Collateral is the limit, and HeldValue the value of the coins in open bids, both in base
	// units of the bond asset. P1 is HeldValue <= Collateral.
	Collateral uint64
	HeldValue  uint64
	// Prices holds the reference price of each market, indexed by MarketID.
	Prices [protocol.MarketsMax]uint64
	// Held is in open orders: coins in bids and tokens in asks.
	Held [protocol.AssetsMax]uint64
	// Idle is in traders' available balances.
	Idle [protocol.AssetsMax]uint64
	// Unpaid is in queued payouts and outstanding batches.
	Unpaid [protocol.AssetsMax]uint64
	// Fees has accrued to operators and is not yet claimed.
	Fees [protocol.AssetsMax]uint64
}

// Theft is the evidence of a custody transaction that matches no sealed batch.
type Theft struct {
	Height        uint64
	TransactionID ledger.Hash
	// Signers lists the owner addresses of the operators whose keys signed the transaction.
	Signers []ledger.Address
}
