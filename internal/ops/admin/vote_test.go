package admin

import (
	"context"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const nextRulesVersion = protocol.SupportedRulesVersion + 1

// newTestGovernance returns four equal signers at block 100, of which supporterCount announce the next rules version.
func newTestGovernance(supporterCount int) *Governance {
	g := &Governance{
		Signers: &api.Signers{AsOf: api.AsOf{Height: 100}, Operators: make([]api.Operator, 4)},
		catalog: new(protocol.NewDefaultCatalog()), weights: []uint64{1_000, 1_000, 1_000, 1_000},
		parameters: protocol.NewDefaultParameters(), genesisParameters: protocol.NewDefaultParameters(),
	}
	for index := range supporterCount {
		g.Operators[index].SupportedRulesVersion = nextRulesVersion
	}
	return g
}

func TestPrematureRulesVersionVoteIsRefused(t *testing.T) {
	_, err := newTestGovernance(3).buildVote(protocol.RulesVersion, nextRulesVersion, Activation{Delay: client.Period{BlockCount: 30_000}})
	require.ErrorContains(t, err, "premature: nodes with weight 3.000")
	_, err = newTestGovernance(4).buildVote(protocol.RulesVersion, nextRulesVersion, Activation{Delay: client.Period{BlockCount: 30_000}})
	require.NoError(t, err)
}

func TestVoteForRulesVersion5WaitsForHeaderVersion2(t *testing.T) {
	g, headerVersion := newTestGovernance(4), ledger.Version1
	g.parameters[protocol.RulesVersion] = 4
	getHeaderVersion := func(context.Context) (uint8, error) { return headerVersion, nil }
	require.ErrorContains(t, g.checkHeaderVersion(t.Context(), 5, getHeaderVersion), "must run `kaldera ledger upgrade` first")
	require.NoError(t, g.checkHeaderVersion(t.Context(), 4, getHeaderVersion))
	headerVersion = ledger.Version2
	require.NoError(t, g.checkHeaderVersion(t.Context(), 5, getHeaderVersion))
}

func TestVoteThatCannotPassIsRefusedWithItsCause(t *testing.T) {
	g := newTestGovernance(0)
	_, err := g.buildVote(protocol.UnbondingBlocks, 1, Activation{Delay: client.Period{BlockCount: 30_000}})
	require.ErrorContains(t, err, "at least its genesis value 201600")
	_, err = g.buildVote(protocol.BondMin, 1, Activation{Height: 28_900})
	require.ErrorContains(t, err, "28900 is below 28901")
}

func TestMarketVoteKeepsOtherRulesAndJoinsTheIdenticalProposal(t *testing.T) {
	g := newTestGovernance(0)
	markets := make([]api.Market, len(g.catalog.Markets))
	markets[1] = api.Market{Symbol: "KAL/USD", Halted: true, TickSize: "0.001", LotSize: "0.010", OrderValueMin: "1.000"}
	for height, tickSize := range map[uint64]string{150: "0.020", 160: "0.050"} {
		g.MarketProposals = append(g.MarketProposals, MarketProposal{MarketChange: api.MarketChange{
			Market: "KAL/USD", TickSize: tickSize, LotSize: "0.010", OrderValueMin: "1.000", ActivationHeight: height,
		}})
	}
	vote := require.Value(g.buildMarketVotes(markets, MarketChange{Market: "kal/usd", TickSize: "0.05"}, Activation{}))
	require.Equal(t, []protocol.Operation{protocol.MarketVote{
		Market: 1, Rules: protocol.MarketRules{TickSize: 50, LotSize: 10, OrderValueMin: 1_000}, ActivationHeight: 160,
	}}, vote)
	for _, lotSize := range []string{"0", "0.0001", "1,5"} {
		_, err := g.buildMarketVotes(markets, MarketChange{Market: "KAL/USD", LotSize: lotSize}, Activation{Delay: client.Period{BlockCount: 9}})
		require.ErrorContains(t, err, "lot size")
	}
}

func TestHaltAndSizesGetSeparateVotes(t *testing.T) {
	g := newTestGovernance(0)
	markets := make([]api.Market, len(g.catalog.Markets))
	markets[1] = api.Market{Symbol: "KAL/USD", Halted: true, TickSize: "0.001", LotSize: "0.010", OrderValueMin: "1.000"}
	g.MarketProposals = []MarketProposal{{MarketChange: api.MarketChange{Market: "KAL/USD", Subject: api.MarketSubjectHalt, ActivationHeight: 150}}}
	sizes := protocol.MarketVote{Market: 1, Rules: protocol.MarketRules{TickSize: 50, LotSize: 10, OrderValueMin: 1_000}, ActivationHeight: 109}
	change, activation := MarketChange{Market: "KAL/USD", TickSize: "0.05"}, Activation{Delay: client.Period{BlockCount: 9}}
	require.Equal(t, []protocol.Operation{sizes}, require.Value(g.buildMarketVotes(markets, change, activation)))
	change.IsHalted = new(false)
	require.Equal(t, []protocol.Operation{protocol.NewHaltVote(1, false, 150), sizes}, require.Value(g.buildMarketVotes(markets, change, activation)))
}

func TestRulesVoteCountsLiveSupportersInTheActiveSetToo(t *testing.T) {
	g := newTestGovernance(4)
	g.Operators[0].Health = "silent"
	require.ErrorContains(t, g.checkSupport(nextRulesVersion), "premature: nodes with weight 3.000")
	g = newTestGovernance(3)
	g.weights[3] = 900
	require.NoError(t, g.checkSupport(nextRulesVersion))
	g.Operators[0].ReturnHeight = 300
	require.ErrorContains(t, g.checkSupport(nextRulesVersion), "premature: nodes with weight 2.000")
}

func TestActivationDelayReschedulesAPassedChange(t *testing.T) {
	g := newTestGovernance(0)
	g.ScheduledChanges = []api.ParameterChange{{Parameter: protocol.CustodyCap.String(), Value: 7, ActivationHeight: 4_900}}
	g.ScheduledMarketChanges = []api.MarketChange{{Market: "KAL/USD", Subject: api.MarketSubjectHalt, Halted: true, ActivationHeight: 4_900}}
	markets := make([]api.Market, len(g.catalog.Markets))
	markets[1].Symbol = "KAL/USD"
	for activation, expected := range map[Activation]uint64{{}: 4_900, {Delay: client.Period{BlockCount: 25}}: 125} {
		require.Equal(t, expected, require.Value(g.buildVote(protocol.CustodyCap, 7, activation)).ActivationHeight)
		require.Equal(t, []protocol.Operation{protocol.NewHaltVote(1, true, expected)},
			require.Value(g.buildMarketVotes(markets, MarketChange{Market: "KAL/USD", IsHalted: new(true)}, activation)))
	}
}
