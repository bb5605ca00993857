package registry

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Standing says whether an operator is elected, and if not, why.
type Standing string

// The standings of an operator.
const (
	StandingSigner              Standing = "signer"
	StandingJoining             Standing = "joining"
	StandingRotatingOut         Standing = "rotating_out"
	StandingAwaitingReplacement Standing = "awaiting_replacement"
	StandingUnbonding           Standing = "unbonding"
	StandingBondBelowMinimum    Standing = "bond_below_minimum"
	StandingNoSigningKey        Standing = "no_signing_key"
	StandingAwaitingApproval    Standing = "awaiting_approval"
	StandingCoolingDown         Standing = "cooling_down"
	StandingAwaitingHeartbeat   Standing = "awaiting_heartbeat"
	// StandingEligible waits for an outstanding rotation, or for its bond to be among the largest.
	StandingEligible Standing = "eligible"
)

// GetStanding returns the standing of one of r's operators.
func (r *Registry) GetStanding(operator *Operator) Standing {
	isActive, isElected := r.active.HasMember(operator.Owner), r.Sealing().HasMember(operator.Owner)
	switch {
	case isActive && !isElected:
		return StandingRotatingOut
	case isElected && operator.IsLeaving():
		return StandingAwaitingReplacement
	case isActive:
		return StandingSigner
	case isElected:
		return StandingJoining
	case operator.IsLeaving():
		return StandingUnbonding
	case operator.Bond < r.parameters[protocol.BondMin]:
		return StandingBondBelowMinimum
	case operator.SigningKey.IsZero():
		return StandingNoSigningKey
	case !operator.IsApproved:
		return StandingAwaitingApproval
	case r.height < operator.CooldownEndHeight:
		return StandingCoolingDown
	case !r.isHealthyEnoughToJoin(operator):
		return StandingAwaitingHeartbeat
	default:
		return StandingEligible
	}
}

// Height returns the block that r belongs to.
func (r *Registry) Height() uint64 { return r.height }

// Active returns the set that is in force on the ledger.
func (r *Registry) Active() *Set { return r.active }

// Pending returns the set of the outstanding rotation, or nil.
func (r *Registry) Pending() *Set { return r.pending }

// Sealing returns the set that signs the next batch: Pending if there is one, and otherwise Active.
func (r *Registry) Sealing() *Set { return cmp.Or(r.pending, r.active) }

// Collateral returns the limit in base units of the bond asset. While a rotation is outstanding,
// either set may control custody, so the lower collateral applies.
func (r *Registry) Collateral() uint64 { return min(r.active.Collateral, r.Sealing().Collateral) }

// Prices returns the reference price of each market, indexed by MarketID.
func (r *Registry) Prices() [protocol.MarketsMax]uint64 { return r.prices }

// Parameters returns the parameters in force at r's height.
func (r *Registry) Parameters() protocol.Parameters { return r.parameters }

// ScheduledChanges returns the passed votes that are not yet active. The slice is immutable.
func (r *Registry) ScheduledChanges() []protocol.Vote { return r.scheduled }

// Operators returns every bonded operator in ascending order of owner. The slice is immutable.
func (r *Registry) Operators() []*Operator { return r.operators }

// FindOperator returns the operator that owner owns.
func (r *Registry) FindOperator(owner ledger.Address) (*Operator, bool) {
	if index, found := r.searchOperators(owner); found {
		return r.operators[index], true
	}
	return nil, false
}

// FindOperatorByKey returns the operator whose current or elected signing key is key.
func (r *Registry) FindOperatorByKey(key ledger.PublicKey) (*Operator, bool) {
	for _, set := range []*Set{r.active, r.Sealing()} {
		if index, found := set.Authority.FindKey(key); found {
			return r.FindOperator(set.Members[index].Owner)
		}
	}
	index := slices.IndexFunc(r.operators, func(operator *Operator) bool { return operator.SigningKey == key })
	if index < 0 || key.IsZero() {
		return nil, false
	}
	return r.operators[index], true
}
