package simulation

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/protocol"
)

// noticeBlocks stands for the day of notice.
const noticeBlocks = 15

// drawGenesis shortens the periods, so that suspensions, returns, votes and unbonding happen within a run.
// The bounds on weight keep their defaults.
func (s *simulation) drawGenesis(rulesVersion uint64) workload.Genesis {
	nodeCount := NodesMin + s.random.IntN(10)
	if s.drawPercent(4) {
		nodeCount = 25
	}
	if s.hasLargeBook() {
		nodeCount = NodesMin
	}
	nodeCount = cmp.Or(s.options.NodeCount, nodeCount)
	genesis := workload.NewGenesis(traderCount+attackerCount, traderBalance, 0, 0)
	genesis.Bonds = s.drawBonds(nodeCount)
	genesis.NoCustodyPriority = s.drawPercent(10)
	genesis.Parameters = map[string]uint64{
		protocol.RulesVersion.String():            rulesVersion,
		protocol.SignersMin.String():              uint64(max(nodeCount*drawElement(s, 1, 2)/3, NodesMin)),
		protocol.BondMin.String():                 uint64(min(slices.Min(genesis.Bonds), initialCollateral/500)),
		protocol.HeartbeatIntervalBlocks.String(): 4,
		protocol.FeedFreshBlocks.String():         10,
		protocol.SilenceBlocks.String():           10,
		protocol.CooldownBlocks.String():          10,
		protocol.ReweightIntervalBlocks.String():  15,
		protocol.UnbondingBlocks.String():         10,
	}
	if rulesVersion == 1 { // It lacks the parameters below.
		return genesis
	}
	genesis.Parameters[protocol.NoticeBlocks.String()] = noticeBlocks
	genesis.Parameters[protocol.FreezeBlocks.String()] = 20
	genesis.Parameters[protocol.SnapshotIntervalBlocks.String()] = snapshotIntervalBlocks
	// One flood fills the state.
	genesis.Parameters[protocol.OrdersMax.String()] = s.selectOrdersMax()
	genesis.Parameters[protocol.AccountsMax.String()] = 2 * workload.NodesMax * 3 / 4
	if protocol.GetRules(rulesVersion).HasClosing {
		genesis.Parameters[protocol.ClosingNoticeBlocks.String()] = closingNoticeBlocks
	}
	if protocol.GetRules(rulesVersion).ParameterCount > protocol.CustodyCapBasisPoints && nodeCount%4 == 0 {
		genesis.Parameters[protocol.CustodyCapBasisPoints.String()] = 3 * protocol.BasisPointsPerUnit
	}
	if protocol.GetRules(rulesVersion).HasConditions && s.isExtendedSeed() && s.result.Seed%successorPeriod == 0 {
		genesis.Parameters[protocol.ExchangeIDRequired.String()] = 1
	}
	return genesis
}

// drawBonds returns equal bonds, bonds that differ up to twofold, or bonds that differ up to a
// thousandfold. The smallest half sums to about initialCollateral.
func (s *simulation) drawBonds(nodeCount int) []workload.Amount {
	bonds := slices.Repeat([]workload.Amount{workload.Unit}, nodeCount)
	s.hasSkewedBonds = s.drawPercent(30)
	isUnequal := s.drawPercent(50)
	for index := range bonds {
		if isUnequal {
			bonds[index] += workload.Amount(s.random.Uint64N(workload.Unit))
		}
		if s.hasSkewedBonds {
			bonds[index] *= drawElement[workload.Amount](s, 1, 1, 30, 1_000)
		}
	}
	var collateral workload.Amount
	for _, bond := range slices.Sorted(slices.Values(bonds))[:nodeCount/2] {
		collateral += bond
	}
	for index, bond := range bonds {
		bonds[index] = bond * initialCollateral / collateral
	}
	return bonds
}
