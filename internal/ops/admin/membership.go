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

// ApproveBond sends owner's approval of an operator for a total bond of the decimal bondText. An empty
// bondText stands for the operator's present bond.
func ApproveBond(
	ctx context.Context, owner *client.Trader, operator ledger.Address, bondText string,
) (*api.TransactionLookup, error) {
	return sendBallot(ctx, owner, func(g *Governance) (protocol.Operation, error) {
		if bondText != "" && !g.getRules().approvesAmounts {
			return nil, fmt.Errorf("approval of an amount: %w", errVersion2Required)
		}
		index := slices.IndexFunc(g.Operators, func(entry api.Operator) bool { return entry.Owner == operator })
		if index < 0 {
			return nil, fmt.Errorf("no operator has the owner %s", operator)
		}
		bond, err := g.catalog.ParseAmount(g.catalog.BondAsset, cmp.Or(bondText, g.Operators[index].Bond))
		if err != nil {
			return nil, fmt.Errorf("bond: %w", err)
		}
		if bondMin := g.parameters[protocol.BondMin]; bond < bondMin {
			return nil, fmt.Errorf("bond %s is below %s, which is %s", g.formatWeight(bond), protocol.BondMin, g.formatWeight(bondMin))
		}
		return protocol.ApproveBond{Owner: operator, Bond: bond}, nil
	})
}

// SendBallot sends an expulsion, or the revocation of an approval.
func SendBallot(ctx context.Context, owner *client.Trader, operation protocol.Operation) (*api.TransactionLookup, error) {
	return sendBallot(ctx, owner, func(*Governance) (protocol.Operation, error) { return operation, nil })
}

func sendBallot(
	ctx context.Context, owner *client.Trader, buildOperation func(*Governance) (protocol.Operation, error),
) (*api.TransactionLookup, error) {
	governance, err := GetGovernance(ctx, owner.Client())
	if err != nil {
		return nil, err
	}
	operation, err := buildOperation(governance)
	if err == nil {
		operation, err = governance.getRules().adaptOperation(governance, operation)
	}
	if err != nil {
		return nil, err
	}
	return owner.Execute(ctx, operation)
}
