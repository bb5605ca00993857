package admin

import (
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

// Tally is an open proposal and the elected owners who have yet to vote for it.
type Tally struct {
	api.Proposal
	MissingVoters []ledger.Address `json:"missing_voters"`
}

func listTallies(signers *api.Signers) []Tally {
	tallies := []Tally{}
	for _, proposal := range signers.OpenProposals {
		tally := Tally{Proposal: proposal, MissingVoters: []ledger.Address{}}
		for index := range signers.Operators {
			if operator := &signers.Operators[index]; !IsZeroAmount(operator.ElectedWeight) && !slices.Contains(proposal.Voters, operator.Owner) {
				tally.MissingVoters = append(tally.MissingVoters, operator.Owner)
			}
		}
		tallies = append(tallies, tally)
	}
	return tallies
}

// IsZeroAmount reports whether a decimal amount of the API is zero or absent.
func IsZeroAmount(amount string) bool { return strings.Trim(amount, "0.") == "" }
