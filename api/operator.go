package api

import "github.com/kaldera-market/kaldera/ledger"

// Signers describes the custody authority and every bonded operator. Bonds and weights are amounts
// of the bond asset.
type Signers struct {
	AsOf
	Active           SignerSet         `json:"active"`
	Elected          SignerSet         `json:"elected" doc:"The active set with its suspended members. Votes need its threshold."`
	Pending          *SignerSet        `json:"pending,omitempty" doc:"The set that the newest outstanding rotation installs."`
	HealthyWeight    string            `json:"healthy_weight" doc:"The weight of the active signers with a healthy heartbeat."`
	FreshFeedCount   int               `json:"fresh_feed_count"`
	Operators        []Operator        `json:"operators"`
	ScheduledChanges []ParameterChange `json:"scheduled_changes" doc:"Votes that have passed and are not yet active."`

	SuspendedWeight        string            `json:"suspended_weight"`
	SuspendedWeightMax     string            `json:"suspended_weight_max" doc:"The weight that may be suspended at once."`
	ScheduledMarketChanges []MarketChange    `json:"scheduled_market_changes"`
	ScheduledListings      []Listing         `json:"scheduled_listings"`
	ScheduledDelistings    []Delisting       `json:"scheduled_delistings"`
	ListedBasisPoints      uint64            `json:"listed_basis_points" doc:"The part of the limit that the open and the scheduled listed markets have, of at most 5,000."`
	OpenProposals          []Proposal        `json:"open_proposals" doc:"The one with the most weight comes first."`
	GenesisParameters      map[string]string `json:"genesis_parameters" doc:"The values that votes on safety cannot weaken."`
	PooledFees             map[string]string `json:"pooled_fees" doc:"The fees that are not yet distributed, by asset symbol. Zeros are omitted."`
	Theft                  *Theft            `json:"theft,omitempty"`
}

// SignerSet is one version of the custody authority.
type SignerSet struct {
	AuthorityVersion uint64 `json:"authority_version"`
	ElectedHeight    uint64 `json:"elected_height"`
	SignerCount      int    `json:"signer_count"`
	TotalWeight      string `json:"total_weight"`
	Threshold        string `json:"threshold"`
	Collateral       string `json:"collateral"`
	WeightMax        string `json:"weight_max" doc:"The cap on one signer's weight."`
}

// The values of Operator.HashAgreement.
const (
	HashAgrees  = "agrees"
	HashDiffers = "differs"
	HashUnknown = "unknown"
)

// Operator is a signer or a candidate.
type Operator struct {
	Owner             ledger.Address    `json:"owner"`
	SigningKey        ledger.PublicKey  `json:"signing_key,omitzero"`
	Endpoint          string            `json:"endpoint"`
	Region            string            `json:"region,omitempty" doc:"As the operator declares it."`
	Provider          string            `json:"provider,omitempty" doc:"As the operator declares it."`
	Bond              string            `json:"bond"`
	IsSigner          bool              `json:"is_signer" doc:"Whether the operator is in the active set."`
	Weight            string            `json:"weight" doc:"The weight in the active set."`
	Standing          Reason            `json:"standing" doc:"Why the operator is or is not elected."`
	Health            string            `json:"health" example:"healthy"`
	HeartbeatHeight   uint64            `json:"heartbeat_height" doc:"The block that holds the last heartbeat."`
	LagBlocks         uint64            `json:"lag_blocks" doc:"The lag that the last heartbeat showed."`
	Connected         bool              `json:"connected" doc:"Whether the operator's node is the answering node or its peer."`
	HashAgreement     string            `json:"hash_agreement" enum:"agrees,differs,unknown" doc:"Differs if its last heartbeat or attestation had a false hash. Agrees only for a recent attestation."`
	AttestedHeight    uint64            `json:"attested_height" doc:"The height of the attestation, or the block of the heartbeat, behind hash_agreement."`
	ApprovalWeight    string            `json:"approval_weight,omitempty" doc:"The weight that approves a bond above approved_bond."`
	BondReleaseHeight uint64            `json:"bond_release_height,omitempty"`
	Votes             []ParameterChange `json:"votes" doc:"The open votes. Each expires a day after it was cast."`
	Fees              map[string]string `json:"fees" doc:"Unclaimed fees by asset symbol. A listed token without any is omitted."`
	EarnsFees         bool              `json:"earns_fees" doc:"Whether it would share in a distribution now. From rules version 5, that takes a healthy seat."`
	EarnedFees        map[string]string `json:"earned_fees" doc:"All its shares under rules version 5, claimed or not, by asset symbol. Zeros are omitted."`
	MissedFees        map[string]string `json:"missed_fees" doc:"The shares that it lost while it was elected but unhealthy or suspended. Zeros are omitted."`
	FeedPrices        map[string]string `json:"feed_prices" doc:"The last price feed, by market symbol."`
	FeedHeight        uint64            `json:"feed_height"`

	FalseHeartbeatHeight uint64 `json:"false_heartbeat_height,omitempty" doc:"From rules version 6, the block of its last heartbeat with a false hash. A later correct one does not remove it."`

	ElectedWeight         string         `json:"elected_weight" doc:"The weight in votes, which a suspended signer keeps."`
	ApprovedBond          string         `json:"approved_bond" doc:"The part of the bond that an election counts."`
	ExpulsionWeight       string         `json:"expulsion_weight,omitempty" doc:"The weight that supports its expulsion."`
	ExpulsionHeight       uint64         `json:"expulsion_height,omitempty" doc:"The block in which its last expulsion passed."`
	ApprovalHeight        uint64         `json:"approval_height,omitempty" doc:"The block in which its last approval passed."`
	AbsentBlocks          uint64         `json:"absent_blocks" doc:"How long it has not been healthy."`
	ReturnHeight          uint64         `json:"return_height,omitempty" doc:"The end of a suspended signer's cooldown."`
	SupportedRulesVersion uint64         `json:"supported_rules_version" doc:"What its node announced last; 0 if unknown, or while it withholds its support."`
	MarketVotes           []MarketChange `json:"market_votes"`

	SeatedKey     ledger.PublicKey `json:"seated_key,omitzero" doc:"It equals signing_key unless another key has the seat, or gets it by a sealed rotation."`
	SubstituteKey ledger.PublicKey `json:"substitute_key,omitzero" doc:"The key that the owner has allowed to sign for its seat, besides the seat's own."`
	SignedTheft   bool             `json:"signed_theft,omitempty" doc:"Whether a key of its seat signed a theft from custody."`
}

// OperatorLookup is one operator.
type OperatorLookup struct {
	AsOf
	Operator Operator `json:"operator"`
}

// ParameterChange is a vote, or a change that has passed.
type ParameterChange struct {
	Parameter        string `json:"parameter"`
	Value            uint64 `json:"value,string"`
	ActivationHeight uint64 `json:"activation_height"`
}

// The values of MarketChange.Subject.
const (
	MarketSubjectHalt  = "halt"
	MarketSubjectSizes = "sizes"
	// MarketSubjectBoth is the subject of every market vote under rules version 2.
	MarketSubjectBoth = "both"
)

// MarketChange is a vote on the rules of a market, or a change that has passed.
type MarketChange struct {
	Market           string `json:"market" example:"KAL/COIN"`
	Subject          string `json:"subject" enum:"halt,sizes,both" doc:"What the vote sets. The other rules stay as they are."`
	Halted           bool   `json:"halted" doc:"False if the subject is sizes."`
	TickSize         string `json:"tick_size" doc:"This and the other sizes are empty if the subject is halt."`
	LotSize          string `json:"lot_size"`
	OrderValueMin    string `json:"order_value_min"`
	ActivationHeight uint64 `json:"activation_height"`
}
