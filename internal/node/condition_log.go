package node

import (
	"cmp"
	"log/slog"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
)

// conditionLog logs the start and the end of the network's conditions that need an operator's attention.
// Its zero value stands for a healthy network, so a node that starts during a stall logs it.
type conditionLog struct {
	settlement api.Settlement
	active     *registry.Set
}

func (l *conditionLog) logChanges(logger *slog.Logger, settlement api.Settlement, active *registry.Set) {
	switch settlement.State {
	case cmp.Or(l.settlement.State, api.SettlementPaying):
	case api.SettlementPaying:
		logger.Info("payouts resumed")
	default:
		logger.Warn("payouts stopped", "state", settlement.State, "detail", settlement.Detail, "missing_signers", settlement.MissingSigners)
	}
	switch {
	case settlement.PriceStale && !l.settlement.PriceStale:
		logger.Warn("the reference price is stale, so new bids may not rest")
	case !settlement.PriceStale && l.settlement.PriceStale:
		logger.Info("the reference price is current again")
	}
	if l.active != nil && l.active.Version != active.Version {
		logRotation(logger, l.active, active)
	}
	l.settlement, l.active = settlement, active
}

func logRotation(logger *slog.Logger, previous, current *registry.Set) {
	logger.Info("custody's signers changed", "authority_version", current.Version, "active_count", len(current.Members),
		"joined", listAbsentMembers(current.Elected(), previous.Elected()), "left", listAbsentMembers(previous.Elected(), current.Elected()))
	for _, owner := range current.Suspended {
		if !slices.Contains(previous.Suspended, owner) {
			logger.Warn("a signer was suspended", "owner", owner)
		}
	}
	for _, owner := range previous.Suspended {
		if current.HasMember(owner) {
			logger.Info("a suspended signer returned", "owner", owner)
		}
	}
}

// listAbsentMembers returns the owners who are in set and not in other.
func listAbsentMembers(set, other *registry.Set) (owners []ledger.Address) {
	for _, member := range set.Members {
		if !other.HasMember(member.Owner) {
			owners = append(owners, member.Owner)
		}
	}
	return owners
}
