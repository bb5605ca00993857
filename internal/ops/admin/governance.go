package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Proposal is a parameter change that has votes but has not passed.
type Proposal struct {
	api.ParameterChange
	// Weight is the decimal sum of the voters' elected weights.
	Weight string `json:"weight"`
}

// MarketProposal is a change of a market's rules that has votes but has not passed.
type MarketProposal struct {
	api.MarketChange
	Weight string `json:"weight"`
}

// Governance is the operators, their open proposals and the parameters in force.
type Governance struct {
	*api.Signers
	Proposals       []Proposal       `json:"proposals"`
	MarketProposals []MarketProposal `json:"market_proposals"`
	// OpenProposals extends Signers.OpenProposals.
	OpenProposals []Tally        `json:"open_proposals"`
	Profile       ledger.Profile `json:"profile"`
	// BlockInterval is 0 if it is unknown.
	BlockInterval time.Duration     `json:"-"`
	Parameters    map[string]string `json:"parameters"`

	catalog *protocol.Catalog
	// weights holds the elected weight of each of Operators.
	weights                       []uint64
	parameters, genesisParameters protocol.Parameters
}

// GetGovernance reads the operators and sums their identical votes.
func GetGovernance(ctx context.Context, nodes *client.Client) (*Governance, error) {
	signers, err := nodes.GetSigners(ctx)
	if err != nil {
		return nil, err
	}
	// A node that has restarted since would answer with the genesis parameters.
	network, err := nodes.WithMinHeight(signers.Height).GetNetwork(ctx)
	if err != nil {
		return nil, err
	}
	g := &Governance{Signers: signers, Parameters: network.Parameters, catalog: &network.Catalog}
	g.OpenProposals, g.BlockInterval = listTallies(signers), time.Duration(network.BlockIntervalMs)*time.Millisecond
	if g.Profile, err = decodeProfile(network); err != nil {
		return nil, err
	}
	err = errors.Join(g.parseWeights(),
		parseParameters(network.Parameters, &g.parameters), parseParameters(signers.GenesisParameters, &g.genesisParameters))
	if err != nil {
		return nil, err
	}
	g.Proposals = listProposals(g, func(voter *api.Operator) []api.ParameterChange { return voter.Votes },
		func(change api.ParameterChange, weight string) Proposal { return Proposal{change, weight} })
	g.MarketProposals = listProposals(g, func(voter *api.Operator) []api.MarketChange { return voter.MarketVotes },
		func(change api.MarketChange, weight string) MarketProposal { return MarketProposal{change, weight} })
	return g, nil
}

// GetProfile returns the profile of the network that nodes serve.
func GetProfile(ctx context.Context, nodes *client.Client) (ledger.Profile, error) {
	network, err := nodes.GetNetwork(ctx)
	if err != nil {
		return 0, err
	}
	return decodeProfile(network)
}

func decodeProfile(network *api.Network) (ledger.Profile, error) {
	if len(network.Descriptor) == 0 {
		return ledger.ProfileStandard, nil // A release without descriptors has no other.
	}
	described, err := protocol.DecodeNetwork(network.Descriptor)
	if err != nil {
		return 0, err
	}
	return described.Profile, nil
}

func (g *Governance) parseWeights() error {
	for _, operator := range g.Operators {
		weight, err := g.catalog.ParseAmount(g.catalog.BondAsset, operator.ElectedWeight)
		if err != nil {
			return fmt.Errorf("weight of operator %s: %w", operator.Owner, err)
		}
		g.weights = append(g.weights, weight)
	}
	return nil
}

// parseParameters sets the parameters that texts names. The node may know others.
func parseParameters(texts map[string]string, parameters *protocol.Parameters) error {
	for parameter := range protocol.ParameterCount {
		text, found := texts[parameter.String()]
		if !found {
			continue
		}
		value, err := strconv.ParseUint(text, 10, 64)
		if err != nil {
			return fmt.Errorf("parameter %s: %w", parameter, err)
		}
		parameters[parameter] = value
	}
	return nil
}

// sumWeight returns the elected weight of the operators that match.
func (g *Governance) sumWeight(matches func(*api.Operator) bool) (weight uint64) {
	for index := range g.Operators {
		if matches(&g.Operators[index]) {
			weight += g.weights[index]
		}
	}
	return weight
}

func (g *Governance) formatWeight(weight uint64) string {
	return g.catalog.FormatAmount(g.catalog.BondAsset, weight)
}

// listProposals returns one proposal for each distinct vote.
func listProposals[V comparable, P any](
	g *Governance, listVotes func(*api.Operator) []V, newProposal func(vote V, weight string) P,
) []P {
	proposals, isListed := []P{}, map[V]bool{}
	for index := range g.Operators {
		for _, vote := range listVotes(&g.Operators[index]) {
			if isListed[vote] {
				continue
			}
			isListed[vote] = true
			weight := g.sumWeight(func(voter *api.Operator) bool { return slices.Contains(listVotes(voter), vote) })
			proposals = append(proposals, newProposal(vote, g.formatWeight(weight)))
		}
	}
	return proposals
}
