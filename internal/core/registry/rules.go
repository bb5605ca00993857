package registry

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// rules is the behaviour that differs between rules versions.
type rules interface {
	// initialize derives the version's own state, at the genesis or at the version's activation.
	initialize(r *Registry)
	// migrateState prepares next, the first block of a later rules version. previous is its parent.
	migrateState(previous, next *Registry)
	// validateOperation sees every operation first, and returns a reason if the version does not define it.
	validateOperation(r *Registry, sender ledger.Address, operation protocol.Operation) protocol.Reason
	// canPass reports whether a vote on a parameter is valid, and may still pass in this block.
	canPass(r *Registry, vote protocol.Vote) bool
	canActivateVersion(r *Registry, version uint64) bool
	canFreeze() bool
	recordsPosts() bool
	recordsCrossRates() bool
	// newSealRequest returns a request with the fields that differ between versions.
	newSealRequest(r *Registry) payout.SealRequest
	// updateSettlementCounters runs at the end of a block, and listSettlementCounters returns the counters that are state.
	updateSettlementCounters(r *Registry)
	listSettlementCounters(r *Registry) []*uint64
	isValidMarketVote(vote protocol.MarketVote) bool
	applyMarketVote(market *protocol.MarketRules, vote protocol.MarketVote)
	// getSeatedBondMin returns the counted bond below which a signer becomes a leaver.
	getSeatedBondMin(r *Registry) uint64
	getDeparture(leaver *Operator) departure
	// reserveBallot reports whether owner may send one more approval, expulsion or vote in this block.
	reserveBallot(r *Registry, owner ledger.Address) bool
	// applyOtherBallot executes a ballot that Registry.applyBallot does not know.
	applyOtherBallot(r *Registry, voter *Operator, operation protocol.Operation) protocol.Reason
	// isExpired reports whether a ballot of block castHeight no longer counts.
	isExpired(r *Registry, castHeight uint64) bool
	// computeDeadline returns the last block in which a ballot of block castHeight can pass, or 0 if there is none.
	computeDeadline(r *Registry, ballot protocol.Operation, castHeight uint64) uint64
	tallyApprovals(r *Registry)
	// decideMemberships passes the approvals and expulsions that have the threshold, and voids the other ballots.
	decideMemberships(r *Registry)
	expireWithheldBond(r *Registry, operator *Operator)
	updatePrices(r *Registry)
	// selectNextSet returns the set to rotate to, or nil.
	selectNextSet(r *Registry) *Set
	// retainsSuspendedKeys is the retainsKeys argument of Set.suspendMembers for the sets that the version seals.
	retainsSuspendedKeys() bool
	// keepsLiveMargin reports whether enough keys of a proposed elected set are known to exist.
	keepsLiveMargin(r *Registry, elected *Set, firstHeight uint64) bool
	// canPostponeCandidates reports whether an election that is impossible with the candidates takes place without them.
	canPostponeCandidates() bool
	// proposeKeyReplacements returns the active set with only its keys replaced, or nil.
	proposeKeyReplacements(r *Registry) *Set
	// switchHeartbeatRecord runs on a modifiable operator before key becomes its current key.
	switchHeartbeatRecord(r *Registry, operator *Operator, key ledger.PublicKey)

	// An extension is the version's own part of an encoding. It follows the common part.
	appendExtension(buffer []byte, r *Registry) []byte
	readExtension(reader *codec.Reader, r *Registry)
	appendOperatorExtension(buffer []byte, operator *Operator) []byte
	readOperatorExtension(reader *codec.Reader, operator *Operator)
	// computeHash returns a hash of common and of everything that appendExtension encodes.
	computeHash(r *Registry, common []byte) ledger.Hash
}

// currentRules implements protocol.SupportedRulesVersion.
type currentRules struct{}

func (r *Registry) getRules() rules {
	switch r.parameters[protocol.RulesVersion] {
	case 1:
		return rulesV1{}
	case 2:
		return rulesV2{}
	case 3:
		return rulesV3{}
	default:
		return currentRules{}
	}
}

func (currentRules) migrateState(_, _ *Registry) {}

func (currentRules) retainsSuspendedKeys() bool { return true }

func (currentRules) canPostponeCandidates() bool { return true }

// initialize keeps the elected bonds and drops every other decision, since earlier rules made it with
// a smaller quorum or without notice. An outstanding rotation is on its way to the ledger and stays.
// A parameter that those rules let fall outside its genesis bound returns to the genesis value.
func (currentRules) initialize(r *Registry) {
	for parameter := range protocol.ParameterCount {
		if parameter.ValidateVotedValue(r.parameters[parameter], r.genesisParameters) != nil {
			r.parameters[parameter] = r.genesisParameters[parameter]
		}
	}
	r.scheduled = nil
	r.dueHeight = 0
	for _, operator := range r.operators {
		member, _ := r.Sealing().Elected().FindMember(operator.Owner)
		operator = r.modifyOperator(operator)
		operator.ApprovedBond = member.Bond
		operator.Approvals = nil
		operator.Votes = nil
		operator.CooldownEndHeight = 0
		operator.SupportedRulesVersion = 0
	}
	r.missedBlocks = 0
	r.shortfallBlocks = 0
}

func (currentRules) validateOperation(r *Registry, _ ledger.Address, operation protocol.Operation) protocol.Reason {
	if _, setsRates := operation.(protocol.SetCrossRates); setsRates && !r.RecordsCrossRates() {
		return protocol.ReasonMalformedOperation
	}
	if _, lacksAmount := operation.(protocol.Approve); lacksAmount {
		return protocol.ReasonInvalidAmount
	}
	return protocol.ReasonNone
}

func (currentRules) newSealRequest(r *Registry) payout.SealRequest {
	return payout.SealRequest{RotatesBehindRefunds: true, BusyBlocks: int(r.busyBlocks), DenseBlocks: int(r.denseBlocks)}
}

func (currentRules) applyOtherBallot(*Registry, *Operator, protocol.Operation) protocol.Reason {
	return protocol.ReasonMalformedOperation
}
