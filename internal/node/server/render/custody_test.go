package render

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestLimitAndVoteStateTheCustodyCapWithItsUnit(t *testing.T) {
	genesis := replaytest.NewGenesis(4, 1)
	genesis.Parameters[protocol.CustodyCap] = 5_000_000
	state, renderer := exchange.New(genesis), Renderer{Catalog: &genesis.Catalog}
	exposure := state.GetExposure()
	exposure.Idle[replaytest.Coin], exposure.Idle[replaytest.USD] = 8_000, 0
	limit := renderer.RenderLimit(api.AsOf{}, exposure, state.Signers())
	require.Equal(t, []string{"5000.000", "2.000"}, []string{limit.CustodyCap, limit.CustodyValue})
	require.Equal(t, "The vote to set custody_cap to 5000 base units (5.000 KAL) from block 9 was recorded.",
		renderer.describeApplied("vote", protocol.Vote{Parameter: protocol.CustodyCap, Value: 5000, ActivationHeight: 9}))
}

func TestExplanationsNameEveryCause(t *testing.T) {
	for text, expected := range map[string]string{
		ExplainReason(protocol.ReasonInvalidRecipient).Explanation: "sender",
		ExplainReason(protocol.ReasonExpired).Explanation:          "dead-man switch",
		Renderer{}.describeApplied("unbond", protocol.Unbond{}):    "signers_min",
	} {
		if !strings.Contains(text, expected) {
			t.Errorf("%q does not mention %q", text, expected)
		}
	}
}
