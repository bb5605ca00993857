package registry

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// OperatorStatus says whether an operator is elected, and if not, why.
type OperatorStatus string

// The standings of an operator.
const (
	StatusSigner              OperatorStatus = "signer"
	StatusSuspended           OperatorStatus = "suspended"
	StatusJoining             OperatorStatus = "joining"
	StatusRotatingOut         OperatorStatus = "rotating_out"
	StatusAwaitingReplacement OperatorStatus = "awaiting_replacement"
	StatusUnbonding           OperatorStatus = "unbonding"
	StatusBondBelowMinimum    OperatorStatus = "bond_below_minimum"
	StatusNoSigningKey        OperatorStatus = "no_signing_key"
	StatusAwaitingApproval    OperatorStatus = "awaiting_approval"
	StatusCoolingDown         OperatorStatus = "cooling_down"
	StatusAwaitingHeartbeat   OperatorStatus = "awaiting_heartbeat"
	StatusReleased            OperatorStatus = "released"
	// StatusEligible waits for a rotation, for the cap on new seats, or for its bond to be among the largest.
	StatusEligible OperatorStatus = "eligible"
)

// GetStatus returns the standing of one of r's operators.
func (r *Registry) GetStatus(operator *Operator) OperatorStatus {
	isSeated := r.Elected().HasMember(operator.Owner)
	isElected := r.Sealing().Elected().HasMember(operator.Owner)
	switch {
	case r.closing.Stage == StageClosed:
		return StatusReleased
	case isSeated && !isElected:
		return StatusRotatingOut
	case isElected && (operator.IsLeaving() || operator.ApprovedBond == 0):
		return StatusAwaitingReplacement
	case r.IsSuspended(operator.Owner):
		return StatusSuspended
	case isSeated:
		return StatusSigner
	case isElected:
		return StatusJoining
	case operator.IsLeaving():
		return StatusUnbonding
	case operator.Bond < r.parameters[protocol.BondMin]:
		return StatusBondBelowMinimum
	case operator.SigningKey.IsZero():
		return StatusNoSigningKey
	case operator.ApprovedBond < r.parameters[protocol.BondMin]:
		return StatusAwaitingApproval
	case r.height < operator.CooldownEndHeight:
		return StatusCoolingDown
	case !r.isHealthyEnoughToJoin(operator, &operator.HeartbeatRecord):
		return StatusAwaitingHeartbeat
	default:
		return StatusEligible
	}
}

// Height returns the block that r belongs to.
func (r *Registry) Height() uint64 { return r.height }

// Active returns the set that is in force on the ledger.
func (r *Registry) Active() *Set { return r.active }

// Elected returns the active set with its suspended members. Its weights count in votes and prices.
func (r *Registry) Elected() *Set { return r.active.Elected() }

// IsSuspended reports whether owner is suspended on the ledger, or will be by an outstanding rotation.
func (r *Registry) IsSuspended(owner ledger.Address) bool {
	return slices.Contains(r.active.Suspended, owner) || slices.Contains(r.Sealing().Suspended, owner)
}

// Pending returns the set of the newest outstanding rotation, or nil.
func (r *Registry) Pending() *Set {
	if len(r.pending) == 0 {
		return nil
	}
	return r.pending[len(r.pending)-1]
}

// Sealing returns the set that signs the next batch: Pending if there is one, and otherwise Active.
func (r *Registry) Sealing() *Set { return cmp.Or(r.Pending(), r.active) }

// Sets returns Active and then the set of each outstanding rotation. Their versions are consecutive.
func (r *Registry) Sets() []*Set { return append([]*Set{r.active}, r.pending...) }

// FindSet returns the one of Sets that has the given authority version.
func (r *Registry) FindSet(version uint64) (*Set, bool) {
	switch index := version - r.active.Version; {
	case index == 0:
		return r.active, true
	case index <= uint64(len(r.pending)):
		return r.pending[index-1], true
	default:
		return nil, false
	}
}

// Collateral returns the limit in base units of the bond asset. While a rotation is outstanding,
// either set may control custody, so the lower collateral applies.
func (r *Registry) Collateral() uint64 { return min(r.active.Collateral, r.Sealing().Collateral) }

// Prices returns the reference price of each market, indexed by MarketID. The result is immutable.
func (r *Registry) Prices() *[protocol.MarketsMax]uint64 { return r.prices }

// Parameters returns the parameters in force at r's height.
func (r *Registry) Parameters() protocol.Parameters { return r.parameters }

// GetParameter returns one element of Parameters.
func (r *Registry) GetParameter(parameter protocol.Parameter) uint64 { return r.parameters[parameter] }

// ScheduledChanges returns the passed votes that are not yet active. The slice is immutable.
func (r *Registry) ScheduledChanges() []protocol.Vote { return r.scheduled }

// Profile returns the profile of the genesis.
func (r *Registry) Profile() ledger.Profile { return r.profile }

// GenesisParameters returns the parameters that the chain started with.
func (r *Registry) GenesisParameters() protocol.Parameters { return *r.genesisParameters }

// GetMarketRules returns the rules of an existing market that are in force at r's height. A closed market counts as halted,
// as does every market of an exchange that closes.
func (r *Registry) GetMarketRules(market protocol.MarketID) protocol.MarketRules {
	rules := r.table.effectiveRules[market]
	rules.IsHalted = rules.IsHalted || r.closing.Stage != StageOpen
	return rules
}

// ListMarketRules returns GetMarketRules for each market. The slice is immutable.
func (r *Registry) ListMarketRules() []protocol.MarketRules {
	if r.closing.Stage == StageOpen {
		return r.table.effectiveRules
	}
	rules := make([]protocol.MarketRules, len(r.table.effectiveRules))
	for market := range rules {
		rules[market] = r.GetMarketRules(protocol.MarketID(market))
	}
	return rules
}

// BuildCatalog returns Catalog with the market sizes that are in force at r's height.
func (r *Registry) BuildCatalog() protocol.Catalog {
	catalog := *r.Catalog()
	catalog.Markets = slices.Clone(catalog.Markets)
	for index := range catalog.Markets {
		market, current := &catalog.Markets[index], r.table.effectiveRules[index]
		market.TickSize, market.LotSize, market.OrderValueMin = current.TickSize, current.LotSize, current.OrderValueMin
	}
	return catalog
}

// ScheduledMarketChanges returns the passed market votes that are not yet active. The slice is immutable.
func (r *Registry) ScheduledMarketChanges() []protocol.MarketVote { return r.scheduledMarkets }

// Operators returns every bonded operator in ascending order of owner. The slice is immutable.
func (r *Registry) Operators() []*Operator { return r.operators }

// FindOperator returns the operator that owner owns.
func (r *Registry) FindOperator(owner ledger.Address) (*Operator, bool) {
	if index, found := r.searchOperators(owner); found {
		return r.operators[index], true
	}
	return nil, false
}

// FindOperatorByKey returns the operator whose current or elected signing key is key, or else whose substitute it is.
func (r *Registry) FindOperatorByKey(key ledger.PublicKey) (*Operator, bool) {
	for _, set := range []*Set{r.Elected(), r.Sealing().Elected()} {
		if index, found := set.Authority.FindKey(key); found {
			return r.FindOperator(set.Members[index].Owner)
		}
	}
	index := slices.IndexFunc(r.operators, func(operator *Operator) bool { return operator.SigningKey == key })
	if index < 0 && len(r.substitutes) > 0 {
		index = slices.IndexFunc(r.operators, func(operator *Operator) bool { return r.substitutes[operator.Owner] == key })
	}
	if index < 0 || key.IsZero() {
		return nil, false
	}
	return r.operators[index], true
}

// FindElectedOwner returns the owner behind a signing key, if that operator may vote.
func (r *Registry) FindElectedOwner(key ledger.PublicKey) (owner ledger.Address, isElected bool) {
	if operator, found := r.FindOperatorByKey(key); found && r.Elected().HasMember(operator.Owner) {
		return operator.Owner, true
	}
	return ledger.Address{}, false
}
