package registry

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Operator is a bonded node: a candidate, a signer or a leaver. Registries of different heights
// share an Operator and its slices, so neither is modified after the block that created it.
type Operator struct {
	// Member holds the current key and bond, which may differ from those in a Set. SigningKey is
	// zero until the owner names one.
	Member
	Endpoint string
	Location protocol.Location

	// IsApproved is set permanently by the first admission. The operator may have signed since, so its
	// bond returns only after the unbonding period.
	IsApproved bool
	// ApprovedBond is the largest bond that an election counts. Leaving the elected set or an
	// expulsion resets it to 0, and so does a candidate's failure to use it.
	ApprovedBond uint64
	// ApprovalHeight and ExpulsionHeight are the blocks in which the last such decision passed, or 0.
	ApprovalHeight  uint64
	ExpulsionHeight uint64
	// Approvals and Expulsions hold the open ballots on this operator, in ascending order of voter.
	Approvals  []Ballot
	Expulsions []Ballot
	// voidedApprovals and voidedExpulsions hold the ballots that other decisions voided, each with the block of that
	// decision. They are not state: only ListProposals reads them.
	voidedApprovals, voidedExpulsions []Ballot
	// LeaveHeight is the block of the request to leave, and ReleaseHeight the block that returns the
	// bond. Each is 0 until it is known.
	LeaveHeight   uint64
	ReleaseHeight uint64
	// CooldownEndHeight is the first block in which a suspended signer can return; 0 if never suspended.
	CooldownEndHeight uint64
	// SuspensionCount counts the consecutive suspensions that were at most backoffResetMs apart.
	SuspensionCount uint64
	// rateLimitHeight is the block by which the owner regains all its rotation requests; 0 if it made none.
	rateLimitHeight uint64

	// HeartbeatRecord belongs to SigningKey.
	HeartbeatRecord
	// replacedKeys holds the operator's earlier keys that still have its seat in a set.
	replacedKeys []replacedKey
	// FalseHeartbeatHeight is the block of the last Diverged heartbeat of any of its keys under protocol.Rules.RecordsFalseHeartbeats, or 0.
	FalseHeartbeatHeight uint64

	// Feed holds the prices reported in block FeedHeight, indexed by MarketID.
	Feed       []uint64
	FeedHeight uint64
	// ListedFeed extends Feed, which has only the primary markets.
	ListedFeed []protocol.MarketPrice
	// CrossRates holds the content of the last SetCrossRates.
	CrossRates []protocol.CrossRate
	// Votes holds at most one open vote for each parameter.
	Votes []OpenVote[protocol.Vote]
	// MarketVotes holds at most one open vote for each subject of a market.
	MarketVotes []OpenVote[protocol.MarketVote]
	// listingVotes holds at most one open vote for each symbol, and delistingVotes one for each market.
	listingVotes   []OpenVote[listingBallot]
	delistingVotes []OpenVote[protocol.DelistingVote]
	// SupportedRulesVersion is the version that the signing key announced last, or 0.
	SupportedRulesVersion uint64
	// posts holds the signatures of outstanding batches that the operator has posted.
	posts []post
	// Fees holds the unclaimed fees.
	Fees Amounts
	// EarnedFees sums the operator's shares, claimed or not. MissedFees sums those that it would have received as an elected
	// signer if it had been healthy and active. Both count only under protocol.Rules.PaysOnlyHealthySigners.
	EarnedFees, MissedFees Amounts

	// signingAddress caches SigningKey.Address().
	signingAddress ledger.Address
	// digest is the hash of the encoding. It is zero while the current block may modify the operator.
	digest ledger.Hash
}

// IsLeaving reports whether the owner has asked to unbond.
func (o *Operator) IsLeaving() bool { return o.LeaveHeight != 0 }

func (o *Operator) setSigningKey(key ledger.PublicKey) {
	o.SigningKey, o.signingAddress = key, key.Address()
}

// GetCountedBond returns the part of the bond that an election counts.
func (o *Operator) GetCountedBond() uint64 { return min(o.Bond, o.ApprovedBond) }
