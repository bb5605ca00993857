package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/ops/admin"
	"github.com/kaldera-market/kaldera/ledger"
)

// printProposals prints the open proposals, each with the lines that listDetails returns, and then the scheduled changes.
// Consecutive proposals with the same details share them, as do the approvals of one round.
func printProposals(output io.Writer, governance *admin.Governance, listDetails func(admin.Tally) []string) {
	listLines := func(tally admin.Tally) []string {
		return append(describeTally(governance, tally), listDetails(tally)...)
	}
	tallies := governance.OpenProposals
	if len(tallies)+len(governance.ScheduledChanges)+len(governance.ScheduledMarketChanges)+len(governance.ScheduledListings)+len(governance.ScheduledDelistings) > 0 {
		fmt.Fprintln(output)
	}
	for index, tally := range tallies {
		fmt.Fprintf(output, "Open: %s has weight %s of the %s required\n",
			describeProposal(governance, tally.Proposal), tally.Weight, governance.Elected.Threshold)
		if lines := listLines(tally); index == len(tallies)-1 || !slices.Equal(lines, listLines(tallies[index+1])) {
			for _, line := range lines {
				fmt.Fprintln(output, " ", line)
			}
		}
	}
	for _, change := range governance.ScheduledChanges {
		fmt.Fprintln(output, "Passed:", describeParameterChange(governance, change))
	}
	for _, change := range governance.ScheduledMarketChanges {
		fmt.Fprintln(output, "Passed:", describeMarketChange(change))
	}
	for _, listing := range governance.ScheduledListings {
		fmt.Fprintln(output, "Passed:", describeListing(listing))
	}
	for _, delisting := range governance.ScheduledDelistings {
		fmt.Fprintln(output, "Passed:", describeDelisting(delisting))
	}
}

func describeTally(governance *admin.Governance, tally admin.Tally) (lines []string) {
	if tally.DeadlineHeight != 0 {
		blockCount := tally.DeadlineHeight - governance.Height
		line := fmt.Sprintf("The deadline is block %d, in %d blocks", tally.DeadlineHeight, blockCount)
		if governance.BlockInterval > 0 {
			line += fmt.Sprintf(" (%s)", (time.Duration(blockCount) * governance.BlockInterval).Round(time.Second))
		}
		lines = append(lines, line+".")
	}
	if len(tally.VoidedVoters) > 0 {
		lines = append(lines, fmt.Sprintf("A decision in block %d voided %d of its ballots.", tally.VoidedHeight, len(tally.VoidedVoters)))
	}
	return append(lines, fmt.Sprintf("Yet to vote: %d of %d owners.", len(tally.MissingVoters), governance.Elected.SignerCount))
}

func listMissingVoters(tally admin.Tally) (lines []string) {
	for _, owner := range tally.MissingVoters {
		line := "  " + owner.String()
		if slices.Contains(tally.VoidedVoters, owner) {
			line += " (ballot voided)"
		}
		lines = append(lines, line)
	}
	return lines
}

func newOwnBallotDescriber(owner ledger.Address) func(admin.Tally) []string {
	return func(tally admin.Tally) []string {
		switch {
		case slices.Contains(tally.VoidedVoters, owner):
			return []string{"This owner's ballot was voided. Send it again if you still support the proposal."}
		case slices.Contains(tally.MissingVoters, owner):
			return []string{"This owner has not voted."}
		default:
			return nil
		}
	}
}

func describeProposal(governance *admin.Governance, proposal api.Proposal) string {
	switch {
	case proposal.ParameterChange != nil:
		return describeParameterChange(governance, *proposal.ParameterChange)
	case proposal.MarketChange != nil:
		return describeMarketChange(*proposal.MarketChange)
	case proposal.Listing != nil:
		return describeListing(*proposal.Listing)
	case proposal.Delisting != nil:
		return describeDelisting(*proposal.Delisting)
	case proposal.Kind == api.ProposalApproval:
		return fmt.Sprintf("approval of %s with bond %s", proposal.Owner, proposal.Bond)
	default:
		return fmt.Sprintf("%s of %s", proposal.Kind, proposal.Owner)
	}
}

func describeParameterChange(governance *admin.Governance, change api.ParameterChange) string {
	value := governance.FormatParameter(change.Parameter, fmt.Sprint(change.Value))
	return fmt.Sprintf("%s = %s from block %d", change.Parameter, value, change.ActivationHeight)
}

func describeMarketChange(change api.MarketChange) string {
	description := change.Market
	if change.Halted {
		description += " halted"
	} else if change.Subject != api.MarketSubjectSizes {
		description += " open"
	}
	if change.Subject != api.MarketSubjectHalt {
		description += fmt.Sprintf(" with tick %s, lot %s and minimum %s", change.TickSize, change.LotSize, change.OrderValueMin)
	}
	return fmt.Sprintf("%s from block %d", description, change.ActivationHeight)
}
