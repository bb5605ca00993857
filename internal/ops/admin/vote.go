package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// ErrActivationHeightRequired means that no single open proposal supplies a vote's activation height.
var ErrActivationHeightRequired = errors.New("the vote needs an activation height")

// Activation says when a vote takes effect. Only identical votes add up, so a vote without Height joins
// the open proposal for the same change. If there is none, a non-zero Delay opens one, and
// otherwise the vote repeats the same change that has passed.
type Activation struct {
	Height uint64
	Delay  client.Period
}

// CountBlocks returns the length of period in the blocks of profile.
func CountBlocks(period client.Period, profile ledger.Profile) uint64 {
	return uint64(period.BlockCount) + profile.CountBlocks(uint64(period.Duration.Milliseconds()))
}

// CastVote sends owner's vote to set parameter to value, unless the vote cannot pass or is premature.
func CastVote(
	ctx context.Context, owner *client.Trader, parameter protocol.Parameter, value uint64, activation Activation,
) (*api.TransactionLookup, error) {
	return sendBallots(ctx, owner, func(g *Governance) ([]protocol.Operation, error) {
		vote, err := g.buildVote(parameter, value, activation)
		if err == nil && parameter == protocol.RulesVersion {
			err = g.checkHeaderVersion(ctx, value, owner.GetHeaderVersion)
		}
		return []protocol.Operation{vote}, err
	})
}

func (g *Governance) buildVote(parameter protocol.Parameter, value uint64, activation Activation) (protocol.Vote, error) {
	vote := protocol.Vote{Parameter: parameter, Value: value}
	if parameter == protocol.RulesVersion {
		if err := g.checkSupport(value); err != nil {
			return vote, err
		}
	}
	if parameter == protocol.VenueClosed && g.parameters[parameter] != 0 {
		return vote, errors.New("the exchange has begun to close, which no vote can undo")
	}
	noticeBlocks := parameter.ComputeNoticeBlocks(value, &g.parameters, &g.genesisParameters)
	if err := parameter.ValidateVotedValue(value, &g.genesisParameters, g.Profile); err != nil {
		return vote, err
	}
	changes := listRepeatableChanges(g.ScheduledChanges, activation)
	for _, proposal := range g.Proposals {
		changes = append(changes, proposal.ParameterChange)
	}
	var heights []uint64
	for _, change := range changes {
		if change.Parameter == parameter.String() && change.Value == value {
			heights = append(heights, change.ActivationHeight)
		}
	}
	var err error
	vote.ActivationHeight, err = g.resolveActivation(activation, heights, noticeBlocks)
	if err != nil {
		return vote, fmt.Errorf("vote to set %s to %d: %w", parameter, value, err)
	}
	return vote, nil
}

// listRepeatableChanges returns a copy of the scheduled changes, unless activation asks for a height of its own.
func listRepeatableChanges[C any](scheduled []C, activation Activation) []C {
	if activation.Delay != (client.Period{}) {
		return nil
	}
	return slices.Clone(scheduled)
}

// checkSupport refuses a rules version unless live nodes with the threshold plus the margin, of both the elected and the
// active weight, have announced it.
func (g *Governance) checkSupport(version uint64) error {
	current := g.parameters[protocol.RulesVersion]
	if version < current {
		return fmt.Errorf("%s is %d and cannot fall to %d", protocol.RulesVersion, current, version)
	}
	if version == current {
		return nil
	}
	return cmp.Or(g.checkSupportAmong(version, func(*api.Operator) bool { return true }),
		g.checkSupportAmong(version, func(operator *api.Operator) bool { return operator.ReturnHeight == 0 }))
}

// checkHeaderVersion refuses a rules version that the ledger's headers cannot carry yet. Its vote would pass, and lapse after the whole notice.
func (g *Governance) checkHeaderVersion(ctx context.Context, rulesVersion uint64, getHeaderVersion func(context.Context) (uint8, error)) error {
	versionMin := protocol.GetRules(rulesVersion).HeaderVersionMin
	if versionMin <= g.parameters.GetRules().HeaderVersionMin {
		return nil
	}
	version, err := getHeaderVersion(ctx)
	if err == nil && version < versionMin {
		return fmt.Errorf("the vote is premature: rules version %d needs header version %d, but the ledger has %d; "+
			"its operator must run `kaldera ledger upgrade` first", rulesVersion, versionMin, version)
	}
	return err
}

func (g *Governance) checkSupportAmong(version uint64, isMember func(*api.Operator) bool) error {
	totalWeight := g.sumWeight(isMember)
	basisPoints := g.parameters[protocol.ThresholdBasisPoints] + g.parameters[protocol.MarginBasisPoints]
	required := protocol.MulDivFloor(totalWeight, basisPoints, protocol.BasisPointsPerUnit) + 1
	supporting := g.sumWeight(func(operator *api.Operator) bool {
		return isMember(operator) && operator.SupportedRulesVersion >= version && operator.Health != registry.Silent.String()
	})
	if supporting < required {
		return fmt.Errorf("the vote is premature: nodes with weight %s have announced rules version %d, and %s is required; "+
			"silent nodes do not count",
			g.formatWeight(supporting), version, g.formatWeight(required))
	}
	return nil
}

// MarketChange names the rules of a market that a vote changes. The others keep their present values.
type MarketChange struct {
	Market   string
	IsHalted *bool
	// The sizes are decimal text, or empty.
	TickSize, LotSize, OrderValueMin string
}

// CastMarketVote sends owner's votes for change: one on the halt and one on the sizes, as far as change names them.
func CastMarketVote(
	ctx context.Context, owner *client.Trader, change MarketChange, activation Activation,
) (*api.TransactionLookup, error) {
	return sendBallots(ctx, owner, func(g *Governance) ([]protocol.Operation, error) {
		markets, err := owner.Client().ListMarkets(ctx)
		if err != nil {
			return nil, err
		}
		return g.buildMarketVotes(markets.Items, change, activation)
	})
}

func listMarketBallots(current *api.Market, change MarketChange) (ballots []api.MarketChange) {
	if change.IsHalted != nil {
		ballots = append(ballots, api.MarketChange{Subject: api.MarketSubjectHalt, Halted: *change.IsHalted})
	}
	if cmp.Or(change.TickSize, change.LotSize, change.OrderValueMin) != "" {
		ballots = append(ballots, newSizesBallot(current, change))
	}
	return ballots
}

func newSizesBallot(current *api.Market, change MarketChange) api.MarketChange {
	return api.MarketChange{
		TickSize: cmp.Or(change.TickSize, current.TickSize), LotSize: cmp.Or(change.LotSize, current.LotSize),
		OrderValueMin: cmp.Or(change.OrderValueMin, current.OrderValueMin),
	}
}

func (g *Governance) buildMarketVotes(markets []api.Market, change MarketChange, activation Activation) ([]protocol.Operation, error) {
	id, err := g.catalog.FindMarket(change.Market)
	if err != nil {
		return nil, err
	}
	if len(markets) <= int(id) {
		return nil, fmt.Errorf("the node lists %d markets, expected more than %d", len(markets), id)
	}
	var votes []protocol.Operation
	for _, ballot := range listMarketBallots(&markets[id], change) {
		vote := protocol.MarketVote{Market: id}
		vote.Rules, err = g.parseMarketRules(id, ballot)
		if err == nil {
			vote.ActivationHeight, err = g.resolveActivation(activation, g.listProposedHeights(markets[id].Symbol, vote, activation), 1)
		}
		if err != nil {
			return nil, err
		}
		if market := &markets[id]; ballot.Subject != api.MarketSubjectHalt && vote.ActivationHeight < market.OpeningHeight {
			return nil, fmt.Errorf("%s opens in block %d with the sizes of its listing, so a vote on its sizes in block %d would have no effect",
				market.Symbol, market.OpeningHeight, vote.ActivationHeight)
		}
		votes = append(votes, vote)
	}
	return votes, nil
}

// listProposedHeights returns the activation height of each open proposal or repeatable change with the rules of vote.
func (g *Governance) listProposedHeights(symbol string, vote protocol.MarketVote, activation Activation) (heights []uint64) {
	changes := listRepeatableChanges(g.ScheduledMarketChanges, activation)
	for _, proposal := range g.MarketProposals {
		changes = append(changes, proposal.MarketChange)
	}
	for _, other := range changes {
		if rules, _ := g.parseMarketRules(vote.Market, other); other.Market == symbol && rules == vote.Rules {
			heights = append(heights, other.ActivationHeight)
		}
	}
	return heights
}

func (g *Governance) parseMarketRules(id protocol.MarketID, change api.MarketChange) (protocol.MarketRules, error) {
	if change.Subject == api.MarketSubjectHalt {
		return protocol.MarketRules{IsHalted: change.Halted}, nil
	}
	var errs []error
	parseSize := func(name string, asset protocol.AssetID, text string) uint64 {
		size, err := g.catalog.ParseAmount(asset, text)
		if err != nil {
			errs = append(errs, fmt.Errorf("%s: %w", name, err))
		} else if size == 0 {
			errs = append(errs, fmt.Errorf("%s is %s, expected more than 0", name, text))
		}
		return size
	}
	market := g.catalog.Markets[id]
	rules := protocol.MarketRules{
		IsHalted:      change.Halted,
		TickSize:      parseSize("tick size", market.Coin, change.TickSize),
		LotSize:       parseSize("lot size", market.Token, change.LotSize),
		OrderValueMin: parseSize("minimum order value", market.Coin, change.OrderValueMin),
	}
	return rules, errors.Join(errs...)
}

// resolveActivation returns the activation height of a vote, given those of the identical proposals.
func (g *Governance) resolveActivation(activation Activation, proposedHeights []uint64, noticeBlocks uint64) (uint64, error) {
	height := activation.Height
	switch {
	case height != 0:
	case len(proposedHeights) == 1:
		height = proposedHeights[0]
	case len(proposedHeights) == 0 && activation.Delay != (client.Period{}):
		height = g.Height + CountBlocks(activation.Delay, g.Profile)
	default:
		return 0, fmt.Errorf("%d open proposals are identical, so %w; the current height is %d",
			len(proposedHeights), ErrActivationHeightRequired, g.Height)
	}
	if heightMin := g.Height + 1 + noticeBlocks; height < heightMin {
		return 0, fmt.Errorf("activation height %d is below %d: the last vote must precede it by %s, and the next block is %d",
			height, heightMin, protocol.FormatPeriod(noticeBlocks, g.Profile), g.Height+1)
	}
	return height, nil
}
