package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ApproveBonds sends owner's approval of each of operators for a total bond of the decimal bondText. An empty
// bondText stands for each operator's present bond. The approvals share a transaction, so none voids another.
func ApproveBonds(
	ctx context.Context, owner *client.Trader, operators []ledger.Address, bondText string,
) (*api.TransactionLookup, error) {
	return sendBallots(ctx, owner, func(g *Governance) (approvals []protocol.Operation, _ error) {
		for _, operator := range operators {
			approval, err := g.buildApproval(operator, bondText)
			if err != nil {
				return nil, err
			}
			approvals = append(approvals, approval)
		}
		return approvals, nil
	})
}

func (g *Governance) buildApproval(owner ledger.Address, bondText string) (protocol.Operation, error) {
	index, err := g.findOperatorIndex(owner)
	if err != nil {
		return nil, err
	}
	bond, err := g.catalog.ParseAmount(g.catalog.BondAsset, cmp.Or(bondText, g.Operators[index].Bond))
	switch bondMin, isCandidate := g.parameters[protocol.BondMin], g.weights[index] == 0; {
	case err != nil:
		return nil, fmt.Errorf("bond: %w", err)
	case bond == 0 || (isCandidate && bond < bondMin):
		return nil, fmt.Errorf("bond %s of %s is below %s, which is %s", g.formatWeight(bond), owner, protocol.BondMin, g.formatWeight(bondMin))
	}
	return protocol.ApproveBond{Owner: owner, Bond: bond}, nil
}

func (g *Governance) findOperatorIndex(owner ledger.Address) (int, error) {
	index := slices.IndexFunc(g.Operators, func(entry api.Operator) bool { return entry.Owner == owner })
	if index < 0 {
		return 0, fmt.Errorf("no operator has the owner %s", owner)
	}
	return index, nil
}

// SendBallots sends expulsions, or revocations of approvals, in one transaction. The rules accept each separately,
// so it sends none unless all name an operator.
func SendBallots(ctx context.Context, owner *client.Trader, operations ...protocol.Operation) (*api.TransactionLookup, error) {
	return sendBallots(ctx, owner, func(g *Governance) (_ []protocol.Operation, err error) {
		for _, operation := range operations {
			switch ballot := operation.(type) {
			case protocol.Expel:
				_, err = g.findOperatorIndex(ballot.Owner)
			case protocol.ApproveBond:
				_, err = g.findOperatorIndex(ballot.Owner)
			}
			if err != nil {
				return nil, err
			}
		}
		return slices.Clone(operations), nil
	})
}

func sendBallots(
	ctx context.Context, owner *client.Trader, buildOperations func(*Governance) ([]protocol.Operation, error),
) (*api.TransactionLookup, error) {
	governance, err := getVotingGovernance(ctx, owner)
	if err != nil {
		return nil, err
	}
	operations, err := buildOperations(governance)
	if err != nil {
		return nil, err
	}
	return owner.Execute(ctx, operations...)
}

// getVotingGovernance is GetGovernance for rules under which this release may sign.
func getVotingGovernance(ctx context.Context, owner *client.Trader) (*Governance, error) {
	governance, err := GetGovernance(ctx, owner.Client())
	if err != nil {
		return nil, err
	}
	return governance, protocol.CheckSignedRules(governance.parameters[protocol.RulesVersion])
}
