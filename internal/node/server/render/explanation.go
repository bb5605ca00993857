package render

import (
	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/protocol"
)

// ExplainReason returns the code and the explanation of reason, or nil for protocol.ReasonNone.
func ExplainReason(reason protocol.Reason) *api.Reason {
	if reason == protocol.ReasonNone {
		return nil
	}
	return &api.Reason{Code: reason.String(), Explanation: reasonExplanations[reason]}
}

var reasonExplanations = map[protocol.Reason]string{
	protocol.ReasonMalformedOperation: "The data is not a valid exchange operation.",
	protocol.ReasonUnknownAsset:       "The exchange does not list this asset.",
	protocol.ReasonUnknownMarket:      "The exchange does not list this market.",
	protocol.ReasonInvalidAmount:      "The amount is zero or above the maximum.",
	protocol.ReasonInvalidPrice: "A price must be a positive multiple of the tick size, and a market order has none. " +
		"An oco order sells above its trigger price and buys below it.",
	protocol.ReasonInvalidQuantity:     "The quantity, less the fills that an amendment keeps, must be a positive multiple of the lot size. A reduction cannot raise it.",
	protocol.ReasonInvalidTimeInForce:  "This order type does not allow this time in force.",
	protocol.ReasonInvalidRecipient:    "The address is custody, a previous exchange's custody or zero, or is the sender of a token transfer or a grant. On an EVM chain, a payment to another account must name it as a wallet: use a client of release 0.6.0 or later, and repeat a payment that was signed before it saw rules version 6.",
	protocol.ReasonNotACoin:            "Only coins can be withdrawn. Tokens stay on the exchange.",
	protocol.ReasonNotAToken:           "Only tokens can be transferred between traders. To send coins, withdraw them.",
	protocol.ReasonBelowMinimum:        "The order's value or remainder, the withdrawal or the bond is below the minimum.",
	protocol.ReasonInsufficientBalance: "The available balance is too low. Deposit more or cancel open orders.",
	protocol.ReasonDuplicateOrderID:    "The account already has an open order with this id.",
	protocol.ReasonUnknownOrder:        "The account has no open order with this id. It may already be filled or cancelled.",
	protocol.ReasonExpired:             "The time or the height of the order's expiry, the grant's end or the dead-man switch has passed.",
	protocol.ReasonWouldTrade:          "The post-only or oco order would have traded immediately.",
	protocol.ReasonNotFilled: "The book had too little quantity for the order or the swap within its terms, " +
		"and the rest may not wait in the book.",
	protocol.ReasonNoLiquidity:  "The other side of the book was empty.",
	protocol.ReasonSelfTrade:    "The order would have traded with another order of the same account.",
	protocol.ReasonCancelled:    "The owner cancelled the order.",
	protocol.ReasonReplaced:     "The owner replaced the order with another.",
	protocol.ReasonCustodyLimit: "The bid did not fit under the limit on all open bids. Its coins stay in the balance.",
	protocol.ReasonAccountLimit: "The bid did not fit under one account's share of the limit. " +
		"Its coins stay in the balance.",
	protocol.ReasonEvicted: "The limit fell below the funds in open bids, " +
		"so the bid's coins are refunded on the ledger.",
	protocol.ReasonMemoTooLong:      "A withdrawal memo may have at most 128 bytes.",
	protocol.ReasonUnreadableMemo:   "The memo is not a command that the exchange knows. Leave it empty to deposit.",
	protocol.ReasonPriceOutOfBand:   "The price is so far through the market that it is treated as a typing error.",
	protocol.ReasonCustodyCap:       "The deposit would raise the coins in custody above the custody cap.",
	protocol.ReasonPayoutQueueFull:  "The payout queue is full. Try again after this account's queued payouts are paid. On an EVM chain with too many refused payouts, withdraw to the account's own address.",
	protocol.ReasonNotOperator:      "The sender is not the owner or the signing key of a bonded operator.",
	protocol.ReasonNotSigner:        "Only the owner of an active signer may send this operation.",
	protocol.ReasonUnknownCandidate: "No operator with this owner address can be approved or expelled.",
	protocol.ReasonOperatorsFull:    "The maximum number of bonded operators has been reached.",
	protocol.ReasonInvalidKeyProof:  "The proof is not the signing key's signature for this owner and chain.",
	protocol.ReasonKeyInUse:         "An operator already uses this key.",
	protocol.ReasonInvalidEndpoint:  "The endpoint does not have the form host:port.",
	protocol.ReasonInvalidHeartbeat: "The heartbeat names a height that is not final.",
	protocol.ReasonInvalidVote:      "The parameter, its value or the activation height is out of range.",
	protocol.ReasonAlreadyLeaving:   "The operator has already asked to leave.",
	protocol.ReasonRateLimited:      "The operator changed its key or its bond too often. Try again in 100 blocks.",
	protocol.ReasonMarketClosed:     "The market has not opened yet, or is delisted.",
	protocol.ReasonDelisted:         "The market was delisted, and the order's funds returned to the balance.",
	protocol.ReasonVenueClosed:      "The operators have closed the exchange, which pays every coin to its owner's ledger account.",
	protocol.ReasonDepositLost:      "The exchange had closed, so it neither credits nor refunds this transfer.",
	protocol.ReasonMarketLimit:      "The bids of this listed market hold all of its part of the limit. Bid higher, or less.",
	protocol.ReasonNotIssuer:        "Only the issuer of a listed token can issue it, from the activation of its listing on.",
	protocol.ReasonSupplyLimit:      "The supply would exceed the token's maximum.",
	protocol.ReasonHoldersFull:      "The token has so many holders that a first balance costs a fee. A purchase must then fill at once and be ten times that fee, and a transfer must exceed it.",
	protocol.ReasonNoFees:           "The operator has no unclaimed fees.",
	protocol.ReasonDisplaced:        "A better bid needed room under the custody limit. The coins are back in the balance.",
	protocol.ReasonPriceStale:       "Too few operators report prices, so the coins in open bids are limited further.",
	protocol.ReasonCustodyFrozen:    "Custody has not paid for a long time, so matching has stopped until it does.",
	protocol.ReasonMatchingPaused:   "The ledger has just resumed after a halt. No order trades for some seconds, so that delayed cancels arrive first.",
	protocol.ReasonMarketHalted:     "The operators have halted this market. Cancels still work.",
	protocol.ReasonNotAuthorized:    "The trade-only key is not granted, has expired or may not send this operation.",
	protocol.ReasonTradeKeysFull:    "The account has the maximum number of trade-only keys. Revoke one first.",
	protocol.ReasonUnknownTradeKey:  "The account has not granted this trade-only key.",
	protocol.ReasonWorkLimit:        "The block had no capacity left to match the rest of the order. Send it again.",
	protocol.ReasonStateFull:        "The exchange is nearly full, and the amount is too small for a new order or account.",
	protocol.ReasonBookFull:         "The order book was full, and this was one of its smallest orders. The funds are back in the balance.",
	protocol.ReasonClockAhead:       "The sender's clock is ahead of the ledger's, by over a minute for an order or five for a deadline. Set the clock.",
	protocol.ReasonPlacementLate: "The request reached the ledger after its signed deadline, so it placed no order, and an order that it replaces is cancelled. " +
		"If this repeats without an outage, the sender's clock is behind.",
	protocol.ReasonSwitchNotSet:    "The dead-man switch that was to cover the order has triggered or is not set, so no order was placed, and an order that it replaces is cancelled.",
	protocol.ReasonWrongExchange:   "The operation was signed for another exchange on this ledger, or names none although this one requires that. Use a current client and network id.",
	protocol.ReasonTriggered:       "The price reached the trigger, and a limit order with the same id took over.",
	protocol.ReasonInvalidRoute:    "A swap needs one or two different markets, each of which trades the asset that reaches it.",
	protocol.ReasonMinimumNotMet:   "The swap would have received less than its minimum, so nothing was traded.",
	protocol.ReasonScheduledCancel: "The account's dead-man switch was not renewed in time.",
}

var standingExplanations = map[registry.OperatorStatus]string{
	registry.StatusSigner:              "The operator is in the signer set.",
	registry.StatusSuspended:           "The node was late or silent. It stays elected, and signs again once it has kept up.",
	registry.StatusJoining:             "The operator joins the set when the outstanding rotation executes.",
	registry.StatusRotatingOut:         "The operator leaves the set when the outstanding rotation executes.",
	registry.StatusReleased:            "The exchange has closed, and the bond is back in the owner's balance. The node may stop.",
	registry.StatusAwaitingReplacement: "The operator is leaving. It signs and stays bonded until a valid set without it exists.",
	registry.StatusUnbonding:           "The operator has left. Its bond returns after the unbonding period.",
	registry.StatusBondBelowMinimum:    "The bond is below bond_min. The owner must add to it.",
	registry.StatusNoSigningKey:        "The owner has not named a signing key.",
	registry.StatusAwaitingApproval:    "The threshold of the elected weight has yet to approve the operator.",
	registry.StatusCoolingDown:         "The node was removed for lag or silence and can return after the cooldown.",
	registry.StatusAwaitingHeartbeat:   "The node must run and send healthy heartbeats before it is elected.",
	registry.StatusEligible: "The operator waits for a rotation, for the cap on new seats, " +
		"or for its bond to be among the largest.",
}
