package registry

import (
	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// rulesV3 replays the blocks of rules version 3. It overrides each method of currentRules that has changed
// since. Its behaviour and encoding must never change.
type rulesV3 struct{ currentRules }

// migrateState starts a record for each replaced key that has a seat, unless next is still below version 4.
// It modifies every operator, because the encoding behind the digests changes.
func (rulesV3) migrateState(_, next *Registry) {
	if next.parameters[protocol.RulesVersion] <= 3 {
		return
	}
	for _, operator := range next.operators {
		operator = next.modifyOperator(operator)
		for _, key := range next.listSeatedKeys(operator.Owner) {
			if key != operator.SigningKey {
				operator.replacedKeys = append(operator.replacedKeys, replacedKey{key, HeartbeatRecord{HeartbeatHeight: next.height}})
			}
		}
	}
}

func (v rulesV3) newSealRequest(r *Registry) payout.SealRequest {
	request := v.currentRules.newSealRequest(r)
	request.IgnoresBacklog = true
	return request
}

func (v rulesV3) updateSettlementCounters(r *Registry) {
	v.currentRules.updateSettlementCounters(r)
	r.denseBlocks = 0
}

func (rulesV3) listSettlementCounters(r *Registry) []*uint64 {
	return []*uint64{&r.missedBlocks, &r.shortfallBlocks, &r.busyBlocks}
}

func (rulesV3) canPostponeCandidates() bool { return false }

func (rulesV3) recordsCrossRates() bool { return false }

func (rulesV3) expireWithheldBond(*Registry, *Operator) {}

func (rulesV3) retainsSuspendedKeys() bool { return false }

func (rulesV3) keepsLiveMargin(*Registry, *Set, uint64) bool { return true }

func (rulesV3) proposeKeyReplacements(*Registry) *Set { return nil }

func (rulesV3) switchHeartbeatRecord(r *Registry, operator *Operator, _ ledger.PublicKey) {
	operator.ReportedHealth, operator.HeartbeatHeight, operator.LagBlocks = Silent, r.height, 0
}

func (rulesV3) canActivateVersion(r *Registry, version uint64) bool {
	return r.hasMarginInEverySet(func(operator *Operator, _ *Set) bool { return operator.SupportedRulesVersion >= version })
}

// decideMemberships voids ballots only after the block's first decision.
func (rulesV3) decideMemberships(r *Registry) {
	isFirst := true
	for _, owner := range r.listBallotSubjects() {
		operator, _ := r.FindOperator(owner)
		if decided := r.decideMembership(operator); decided != nil && isFirst {
			r.voidBallots(r.newVoidPredicate(decided))
			isFirst = false
		}
	}
}

func (rulesV3) appendOperatorExtension(buffer []byte, o *Operator) []byte {
	return o.appendBallotsAndPosts(buffer)
}

func (rulesV3) readOperatorExtension(reader *codec.Reader, o *Operator) {
	o.readBallotsAndPosts(reader)
}
