package render

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (r Renderer) renderProposals(signers *registry.Registry) []api.Proposal {
	return MapList(signers.ListProposals(), func(proposal *registry.Proposal) api.Proposal {
		rendered := api.Proposal{
			Weight: r.formatBond(proposal.Weight), Voters: append([]ledger.Address{}, proposal.Voters...), DeadlineHeight: proposal.DeadlineHeight,
			VoidedVoters: proposal.VoidedVoters, VoidedHeight: proposal.VoidedHeight,
		}
		switch operation := proposal.Operation.(type) {
		case protocol.ApproveBond:
			rendered.Kind, rendered.Owner, rendered.Bond = api.ProposalApproval, operation.Owner, r.formatBond(operation.Bond)
		case protocol.Expel:
			rendered.Kind, rendered.Owner = api.ProposalExpulsion, operation.Owner
		case protocol.Vote:
			rendered.Kind, rendered.ParameterChange = api.ProposalParameter, new(renderVote(operation))
		case protocol.MarketVote:
			rendered.Kind, rendered.MarketChange = api.ProposalMarket, new(r.renderMarketVote(signers, operation))
		case protocol.ListingVote:
			rendered.Kind, rendered.Listing = api.ProposalListing, new(r.renderListing(signers, operation))
		case protocol.DelistingVote:
			rendered.Kind, rendered.Delisting = api.ProposalDelisting, new(r.renderDelisting(operation))
		}
		return rendered
	})
}

// SummarizeProposals counts the proposals for the node with the given signing key.
func SummarizeProposals(signers *registry.Registry, signingKey ledger.PublicKey) (summary api.ProposalSummary) {
	owner, isElected := signers.FindElectedOwner(signingKey)
	for _, proposal := range signers.ListProposals() {
		summary.OpenCount++
		if isElected && !slices.Contains(proposal.Voters, owner) {
			summary.UnvotedCount++
		}
		if len(proposal.VoidedVoters) > 0 {
			summary.VoidedCount++
		}
		if deadline := proposal.DeadlineHeight; deadline != 0 {
			summary.NextDeadlineHeight = min(cmp.Or(summary.NextDeadlineHeight, deadline), deadline)
		}
	}
	return summary
}
