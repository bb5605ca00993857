package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrActivationHeightRequired means that no single open proposal supplies a vote's activation height.
var ErrActivationHeightRequired = errors.New("the vote needs an activation height")

// Proposal is a parameter change that has votes but has not passed.
type Proposal struct {
	api.ParameterChange
	// Weight is the decimal sum of the voters' weights.
	Weight string `json:"weight"`
}

// Governance is the operators, their open proposals and the parameters in force.
type Governance struct {
	*api.Signers
	Proposals  []Proposal        `json:"proposals"`
	Parameters map[string]string `json:"parameters"`
}

// GetGovernance reads the operators and sums their identical votes.
func GetGovernance(ctx context.Context, nodes *client.Client) (*Governance, error) {
	signers, err := nodes.GetSigners(ctx)
	if err != nil {
		return nil, err
	}
	network, err := nodes.GetNetwork(ctx)
	if err != nil {
		return nil, err
	}
	governance := &Governance{Signers: signers, Proposals: []Proposal{}, Parameters: network.Parameters}
	catalog, weights := &network.Catalog, map[api.ParameterChange]uint64{}
	for _, operator := range signers.Operators {
		weight, err := catalog.ParseAmount(catalog.BondAsset, operator.Weight)
		if err != nil {
			return nil, fmt.Errorf("weight of operator %s: %w", operator.Owner, err)
		}
		for _, vote := range operator.Votes {
			if _, isListed := weights[vote]; !isListed {
				governance.Proposals = append(governance.Proposals, Proposal{ParameterChange: vote})
			}
			weights[vote] += weight
		}
	}
	for index, proposal := range governance.Proposals {
		governance.Proposals[index].Weight = catalog.FormatAmount(catalog.BondAsset, weights[proposal.ParameterChange])
	}
	return governance, nil
}

// CastVote sends owner's vote. Only identical votes add up, so a vote without an activation height
// joins the open proposal with the same parameter and value. If there is none, a non-zero delayBlocks
// opens one that activates that many blocks from now.
func CastVote(
	ctx context.Context, owner *client.Trader, vote protocol.Vote, delayBlocks uint64,
) (*api.TransactionLookup, error) {
	governance, err := GetGovernance(ctx, owner.Client())
	if err != nil {
		return nil, err
	}
	if vote.ActivationHeight == 0 {
		if vote.ActivationHeight, err = governance.findActivationHeight(vote, delayBlocks); err != nil {
			return nil, err
		}
	}
	if vote.ActivationHeight <= governance.Height+1 {
		return nil, fmt.Errorf("activation height %d is not after block %d, the first that can include the vote",
			vote.ActivationHeight, governance.Height+1)
	}
	return owner.Execute(ctx, vote)
}

func (g *Governance) findActivationHeight(vote protocol.Vote, delayBlocks uint64) (uint64, error) {
	changes := slices.Clone(g.ScheduledChanges)
	for _, proposal := range g.Proposals {
		changes = append(changes, proposal.ParameterChange)
	}
	changes = slices.DeleteFunc(changes, func(change api.ParameterChange) bool {
		return change.Parameter != vote.Parameter.String() || change.Value != vote.Value
	})
	if len(changes) == 0 && delayBlocks > 0 {
		return g.Height + delayBlocks, nil
	}
	if len(changes) != 1 {
		return 0, fmt.Errorf("%d open proposals set %s to %d, so %w; the current height is %d",
			len(changes), vote.Parameter, vote.Value, ErrActivationHeightRequired, g.Height)
	}
	return changes[0].ActivationHeight, nil
}
