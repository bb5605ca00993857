package node

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// labelledProposalsMax bounds the time series, because one signer can open hundreds of proposals.
const labelledProposalsMax = 100

func (s metricSink) addProposals(signers *registry.Registry, signingKey ledger.PublicKey) {
	proposals, catalog := signers.ListProposals(), signers.BuildCatalog()
	addGauge(s, "kaldera_proposals_open", len(proposals), "Proposals with open or recently voided ballots.")
	owner, isElected := signers.FindElectedOwner(signingKey)
	for _, proposal := range proposals[:min(len(proposals), labelledProposalsMax)] {
		labels := prometheus.Labels{"proposal": formatProposalLabel(&catalog, proposal.Operation)}
		addLabelledGauge := func(name string, value float64, help string) {
			s <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
		}
		addLabelledGauge("kaldera_proposal_weight_ratio", float64(proposal.Weight)/float64(signers.Elected().TotalWeight),
			"Share of the elected weight that has voted for the proposal.")
		addLabelledGauge("kaldera_proposal_missing_voters", float64(len(signers.Elected().Members)-len(proposal.Voters)),
			"Elected owners that have not voted for the proposal.")
		if proposal.DeadlineHeight != 0 {
			addLabelledGauge("kaldera_proposal_deadline_blocks", float64(proposal.DeadlineHeight-signers.Height()),
				"Blocks in which the proposal can still pass with its present ballots.")
		}
		if isElected {
			addLabelledGauge("kaldera_proposal_own_ballot_missing", convertBool(!slices.Contains(proposal.Voters, owner)),
				"1 if this node's owner has not voted for the proposal.")
			addLabelledGauge("kaldera_proposal_own_ballot_voided", convertBool(slices.Contains(proposal.VoidedVoters, owner)),
				"1 if another decision voided the ballot of this node's owner.")
		}
	}
}

// formatProposalLabel returns a different text for each proposal.
func formatProposalLabel(catalog *protocol.Catalog, operation protocol.Operation) (label string) {
	switch ballot := operation.(type) {
	case protocol.ApproveBond:
		label = "approve " + ballot.Owner.String()
	case protocol.Expel:
		label = "expel " + ballot.Owner.String()
	case protocol.Vote:
		label = fmt.Sprintf("%s=%d from %d", ballot.Parameter, ballot.Value, ballot.ActivationHeight)
	case protocol.MarketVote:
		label = catalog.FormatMarket(ballot.Market)
		if ballot.IsHaltVote() || ballot.Rules.IsHalted {
			label += fmt.Sprintf(" halted=%t", ballot.Rules.IsHalted)
		}
		if !ballot.IsHaltVote() {
			label += fmt.Sprintf(" sizes=%d/%d/%d", ballot.Rules.TickSize, ballot.Rules.LotSize, ballot.Rules.OrderValueMin)
		}
		label += fmt.Sprintf(" from %d", ballot.ActivationHeight)
	case protocol.ListingVote:
		label = fmt.Sprintf("list %s from %d (%.8x)", ballot.Symbol, ballot.ActivationHeight, sha256.Sum256(protocol.EncodeOperation(ballot)))
	case protocol.DelistingVote:
		label = fmt.Sprintf("delist %s from %d", catalog.FormatMarket(ballot.Market), ballot.ActivationHeight)
	}
	return label
}
