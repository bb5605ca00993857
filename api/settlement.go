package api

import "github.com/kaldera-market/kaldera/ledger"

// SettlementState says whether custody pays.
type SettlementState string

// The states of settlement.
const (
	SettlementPaying SettlementState = "paying"
	// SettlementStalled means that the oldest batch has missed blocks that had room for it, or that the
	// live weight could not sign a new one. A node that only replays the rules in force reports it too.
	SettlementStalled SettlementState = "stalled"
	// SettlementFrozen is a stall so long that matching has stopped.
	SettlementFrozen SettlementState = "frozen"
)

// Settlement says whether custody pays, and if not, why.
type Settlement struct {
	State                SettlementState  `json:"state" enum:"paying,stalled,frozen"`
	Detail               string           `json:"detail,omitempty" example:"60% of the weight signs, over 70% is needed"`
	OldestBatchAgeBlocks uint64           `json:"oldest_batch_age_blocks" doc:"Blocks since the oldest unpaid batch was sealed."`
	SignedBasisPoints    uint64           `json:"signed_basis_points" doc:"The share of the active weight that is known to sign."`
	ThresholdBasisPoints uint64           `json:"threshold_basis_points" doc:"The share that a payout must exceed."`
	MissingSigners       []ledger.Address `json:"missing_signers,omitempty" doc:"Owners whose signatures a stall lacks."`
	WithholdingSigners   []ledger.Address `json:"withholding_signers,omitempty" doc:"Missing signers that send healthy heartbeats."`
	PriceStale           bool             `json:"price_stale" doc:"Too little weight reports prices, so open bids may grow to at most half of the limit."`
	MatchingPaused       bool             `json:"matching_paused,omitempty" doc:"The ledger has resumed after a halt, and no order trades in the next block."`
	Concentrations       []Concentration  `json:"concentrations,omitempty" doc:"The declared regions and providers whose loss would stop payouts, the heaviest first."`
	Closing              *Closing         `json:"closing,omitempty" doc:"Present once a vote to close the exchange has passed."`
	DeliveryLate         bool             `json:"delivery_late,omitempty" doc:"Blocks take over half an interval to reach this node, so payouts may be late."`
}

// Concentration is the signers that have declared one region or one provider.
type Concentration struct {
	Kind        string `json:"kind" enum:"region,provider"`
	Name        string `json:"name" example:"eu-west"`
	BasisPoints uint64 `json:"basis_points" doc:"Their share of the active weight."`
}
