package protocol

// Reason says why an operation was rejected, an order was closed or a deposit was refunded.
// Its text form is the reason code of the API. New reasons are appended.
type Reason uint8

// The reason codes. ReasonNone stands for success.
const (
	ReasonNone Reason = iota
	ReasonMalformedOperation
	ReasonUnknownAsset
	ReasonUnknownMarket
	ReasonInvalidAmount
	ReasonInvalidPrice
	ReasonInvalidQuantity
	ReasonInvalidTimeInForce
	ReasonInvalidRecipient
	ReasonNotACoin
	ReasonNotAToken
	ReasonBelowMinimum
	ReasonInsufficientBalance
	ReasonDuplicateOrderID
	ReasonUnknownOrder
	ReasonExpired
	ReasonWouldTrade
	ReasonNotFilled
	ReasonNoLiquidity
	ReasonSelfTrade
	ReasonCancelled
	ReasonReplaced
	ReasonCustodyLimit
	ReasonAccountLimit
	ReasonEvicted
	ReasonMemoTooLong
	ReasonUnreadableMemo
	ReasonPriceOutOfBand
	ReasonCustodyCap
	ReasonPayoutQueueFull
	ReasonNotOperator
	ReasonNotSigner
	ReasonUnknownCandidate
	ReasonOperatorsFull
	ReasonInvalidKeyProof
	ReasonKeyInUse
	ReasonInvalidEndpoint
	ReasonInvalidHeartbeat
	ReasonInvalidVote
	ReasonAlreadyLeaving
	ReasonNoFees
	ReasonRateLimited
	ReasonDisplaced
	ReasonPriceStale
	ReasonCustodyFrozen
	ReasonMarketHalted
	ReasonNotAuthorized
	ReasonTradeKeysFull
	ReasonUnknownTradeKey
	ReasonScheduledCancel
	ReasonWorkLimit
	ReasonStateFull
	ReasonBookFull
	ReasonClockAhead
	ReasonMatchingPaused
	ReasonMarketClosed
	ReasonDelisted
	ReasonMarketLimit
	ReasonNotIssuer
	ReasonSupplyLimit
	ReasonHoldersFull
	ReasonTriggered
	ReasonInvalidRoute
	ReasonMinimumNotMet
	ReasonVenueClosed
	ReasonDepositLost
	ReasonPlacementLate
	ReasonSwitchNotSet
	ReasonWrongExchange
)

var reasonNames = enumNames[Reason]{
	ReasonNone:                "none",
	ReasonMalformedOperation:  "malformed_operation",
	ReasonUnknownAsset:        "unknown_asset",
	ReasonUnknownMarket:       "unknown_market",
	ReasonInvalidAmount:       "invalid_amount",
	ReasonInvalidPrice:        "invalid_price",
	ReasonInvalidQuantity:     "invalid_quantity",
	ReasonInvalidTimeInForce:  "invalid_time_in_force",
	ReasonInvalidRecipient:    "invalid_recipient",
	ReasonNotACoin:            "not_a_coin",
	ReasonNotAToken:           "not_a_token",
	ReasonBelowMinimum:        "below_minimum",
	ReasonInsufficientBalance: "insufficient_balance",
	ReasonDuplicateOrderID:    "duplicate_order_id",
	ReasonUnknownOrder:        "unknown_order",
	ReasonExpired:             "expired",
	ReasonWouldTrade:          "would_trade",
	ReasonNotFilled:           "not_filled",
	ReasonNoLiquidity:         "no_liquidity",
	ReasonSelfTrade:           "self_trade",
	ReasonCancelled:           "cancelled",
	ReasonReplaced:            "replaced",
	ReasonCustodyLimit:        "custody_limit",
	ReasonAccountLimit:        "account_limit",
	ReasonEvicted:             "evicted",
	ReasonMemoTooLong:         "memo_too_long",
	ReasonUnreadableMemo:      "unreadable_memo",
	ReasonPriceOutOfBand:      "price_out_of_band",
	ReasonCustodyCap:          "custody_cap",
	ReasonPayoutQueueFull:     "payout_queue_full",
	ReasonNotOperator:         "not_operator",
	ReasonNotSigner:           "not_signer",
	ReasonUnknownCandidate:    "unknown_candidate",
	ReasonOperatorsFull:       "operators_full",
	ReasonInvalidKeyProof:     "invalid_key_proof",
	ReasonKeyInUse:            "key_in_use",
	ReasonInvalidEndpoint:     "invalid_endpoint",
	ReasonInvalidHeartbeat:    "invalid_heartbeat",
	ReasonInvalidVote:         "invalid_vote",
	ReasonAlreadyLeaving:      "already_leaving",
	ReasonNoFees:              "no_fees",
	ReasonRateLimited:         "rate_limited",
	ReasonDisplaced:           "displaced",
	ReasonPriceStale:          "price_stale",
	ReasonCustodyFrozen:       "custody_frozen",
	ReasonMarketHalted:        "market_halted",
	ReasonNotAuthorized:       "not_authorized",
	ReasonTradeKeysFull:       "trade_keys_full",
	ReasonUnknownTradeKey:     "unknown_trade_key",
	ReasonScheduledCancel:     "scheduled_cancel",
	ReasonWorkLimit:           "work_limit",
	ReasonStateFull:           "state_full",
	ReasonBookFull:            "book_full",
	ReasonClockAhead:          "clock_ahead",
	ReasonMatchingPaused:      "matching_paused",
	ReasonMarketClosed:        "market_closed",
	ReasonDelisted:            "delisted",
	ReasonMarketLimit:         "market_limit",
	ReasonNotIssuer:           "not_issuer",
	ReasonSupplyLimit:         "supply_limit",
	ReasonHoldersFull:         "holders_full",
	ReasonTriggered:           "triggered",
	ReasonInvalidRoute:        "invalid_route",
	ReasonMinimumNotMet:       "minimum_not_met",
	ReasonVenueClosed:         "venue_closed",
	ReasonDepositLost:         "deposit_lost",
	ReasonPlacementLate:       "placement_late",
	ReasonSwitchNotSet:        "switch_not_set",
	ReasonWrongExchange:       "wrong_exchange",
}

// ConcernsDeadline reports whether r can result from the comparison of a signed time with a block's.
func (r Reason) ConcernsDeadline() bool {
	return r == ReasonExpired || r == ReasonClockAhead || r == ReasonPlacementLate
}

func (r Reason) String() string { return reasonNames.format(r) }
