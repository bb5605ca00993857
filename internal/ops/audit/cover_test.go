package audit

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestDepositAboveTheMultipleOfTheBondsIsReported(t *testing.T) {
	genesis := replaytest.NewGenesis(operatorCount, 2)
	genesis.Parameters[protocol.CustodyCapBasisPoints] = protocol.BasisPointsPerUnit
	f := newFixtureAt(t, genesis)
	f.produceBlock(f.NewDeposit(alice, replaytest.USD, f.getRegistry().ComputeCustodyCap()-1, ""), f.NewDeposit(bob, replaytest.USD, 2, ""))
	f.expectViolations(Conditions{})

	f = newFixtureAt(t, genesis)
	f.Prices.ByCoin[replaytest.USD] /= 2
	f.produceBlock(f.NewDeposit(alice, replaytest.USD, f.getRegistry().ComputeCustodyCap(), ""))
	f.expectViolations(Conditions{}, "G2 but the cap is at most")
}
