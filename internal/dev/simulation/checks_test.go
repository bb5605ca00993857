package simulation

import (
	"testing"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

// 14 of 20 signers collude, and one of them is suspended. 30% of its weight is 1,500,001.5, which the rules round up.
func TestMinorityCheckAllowsExactlyTheRoundingOfASuspendedKey(t *testing.T) {
	genesis := replaytest.NewGenesis(20, 1)
	s := newSimulation(1, Options{}, new(Result))
	for index := range genesis.Operators {
		genesis.Operators[index].Bond = 5_000_005
		s.nodes = append(s.nodes, &node{index: index, owner: genesis.Operators[index].Owner, keys: []*ledger.PrivateKey{replaytest.SigningKey(index)}})
	}
	s.network, s.coalition = &workload.Network{Exchange: genesis}, coalition{percentMax: safeUnsuspendedPercent, founders: s.nodes[:14], members: s.nodes[:14]}
	c, producer := &checker{simulation: s, reference: require.Value(replay.New(genesis))}, replaytest.NewProducer(genesis)
	s.checker = c
	for len(c.getRegistry().Active().Suspended) == 0 && producer.Height() < 200 {
		transactions := producer.NewHeartbeats(c.reference.Final())[5:]
		for _, batch := range c.reference.State().Payouts().Outstanding() {
			transactions = append(transactions, replaytest.IncludeBatch(batch))
		}
		c.head = require.Value(c.reference.Apply(producer.Produce(transactions...)))
	}
	authority := c.getRegistry().Active().Authority
	require.Equal(t, authority.Threshold, authority.SumWeight(s.findSigners(&authority, s.coalition.hasMember)))
	c.checkMinorityControl(&authority, nil)
	require.Equal(t, 0, s.result.Counts[violationMinorityControl])
	authority.Threshold--
	c.checkMinorityControl(&authority, nil)
	require.Equal(t, 1, s.result.Counts[violationMinorityControl])
}

func TestRecoveryPhaseOutlastsAReplayFromTheGenesis(t *testing.T) {
	s := newSimulation(1, Options{NodeCount: NodesMin}, new(Result))
	require.NoError(t, s.buildNetwork(1))
	s.runBlocks(100, func() {})
	s.blockApplyMs = blockIntervalMs / 10
	s.startProcessWithChain(s.getMinorityNode(), require.Value(replay.New(s.network.Exchange)))
	s.checker.recordFaults()
	s.runRecoveryPhase()
	require.Equal(t, nil, s.result.Violations)
}
