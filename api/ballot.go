package api

import "github.com/kaldera-market/kaldera/ledger"

// The values of Proposal.Kind.
const (
	ProposalApproval  = "approval"
	ProposalExpulsion = "expulsion"
	ProposalParameter = "parameter"
	ProposalMarket    = "market"
	ProposalListing   = "listing"
	ProposalDelisting = "delisting"
)

// Proposal is a decision that has not passed, and that has open ballots or ballots that were voided within a day.
type Proposal struct {
	Kind            string           `json:"kind" enum:"approval,expulsion,parameter,market,listing,delisting"`
	Owner           ledger.Address   `json:"owner,omitzero" doc:"The operator to approve or to expel."`
	Bond            string           `json:"bond,omitempty" doc:"The bond that every ballot of an approval covers."`
	ParameterChange *ParameterChange `json:"parameter_change,omitempty"`
	MarketChange    *MarketChange    `json:"market_change,omitempty"`
	Listing         *Listing         `json:"listing,omitempty"`
	Delisting       *Delisting       `json:"delisting,omitempty"`
	Weight          string           `json:"weight" doc:"The weight of voters. The proposal passes at the elected set's threshold."`
	Voters          []ledger.Address `json:"voters" doc:"The owners whose ballots count."`
	DeadlineHeight  uint64           `json:"deadline_height,omitempty" doc:"The last block in which it can pass with all those ballots."`
	VoidedVoters    []ledger.Address `json:"voided_voters,omitempty" doc:"The owners who must vote again because another decision voided their ballots."`
	VoidedHeight    uint64           `json:"voided_height,omitempty" doc:"The block of the latest such decision."`
}

// ProposalSummary counts the open proposals. /v1/signers lists them.
type ProposalSummary struct {
	OpenCount          int    `json:"open_count"`
	UnvotedCount       int    `json:"unvoted_count" doc:"Those without a ballot of this node's owner, if it is elected."`
	VoidedCount        int    `json:"voided_count" doc:"Those with voided ballots."`
	NextDeadlineHeight uint64 `json:"next_deadline_height,omitempty"`
}
