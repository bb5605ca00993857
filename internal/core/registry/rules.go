package registry

import "github.com/kaldera-market/kaldera/protocol"

// Rules returns the rules in force at r's height.
func (r *Registry) Rules() *protocol.Rules { return r.parameters.GetRules() }

// migrateState derives the state that r's rules have and those of previous, its parent, lack.
func (r *Registry) migrateState(previous *Registry) {
	before, after := previous.Rules(), r.Rules()
	if before.HasLocations != after.HasLocations || before.PaysOnlyHealthySigners != after.PaysOnlyHealthySigners || before.HasListings != after.HasListings {
		for _, operator := range r.operators {
			r.modifyOperator(operator) // Its encoding gains a field, so its digest is outdated.
		}
	}
	if !before.TracksReplacedKeys && after.TracksReplacedKeys {
		r.startReplacedKeyRecords()
	}
	if !before.HasThresholdBallots && after.HasThresholdBallots {
		r.resetDecisions()
	}
	if !before.WeighsPriceFeeds && after.WeighsPriceFeeds {
		r.isPriceStale = previous.lacksPriceQuorumV1()
	}
	if !before.SplitsMarketVotes && after.SplitsMarketVotes {
		r.splitMarketVotesV2(previous)
	}
}

// resetDecisions keeps the elected bonds and drops every other decision, since earlier rules made it with
// a smaller quorum or without notice. An outstanding rotation is on its way to the ledger and stays.
// A parameter that those rules let fall outside its genesis bound returns to the genesis value.
func (r *Registry) resetDecisions() {
	for parameter := range protocol.ParameterCount {
		if parameter.ValidateVotedValue(r.parameters[parameter], r.genesisParameters, r.profile) != nil {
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
