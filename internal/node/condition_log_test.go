package node

import (
	"log/slog"
	"regexp"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestStallsStalePricesAndRotationsAreLoggedOnce(t *testing.T) {
	var output strings.Builder
	var conditions conditionLog
	four, five := registry.NewGenesisSet(replaytest.NewGenesis(4, 1)), registry.NewGenesisSet(replaytest.NewGenesis(5, 1))
	newcomer, suspending := replaytest.OwnerKey(4).Address(), *four
	five.Version, suspending.Version, suspending.Suspended = four.Version+1, four.Version+2, []ledger.Address{newcomer}
	paying := api.Settlement{State: api.SettlementPaying}
	stalled := api.Settlement{State: api.SettlementStalled, PriceStale: true, MissingSigners: []ledger.Address{newcomer}}
	for index, step := range []struct {
		settlement      api.Settlement
		active          *registry.Set
		expectedPattern string
	}{
		{paying, four, `^$`},
		{stalled, four, `WARN msg="payouts stopped".*` + newcomer.String() + `.*\n.*price is stale`},
		{stalled, four, `^$`},
		{paying, four, `payouts resumed.*\n.*price is current`},
		{paying, five, `joined=\[` + newcomer.String() + `] left=\[]`},
		{paying, &suspending, `was suspended" owner=` + newcomer.String()},
		{paying, five, `returned" owner=` + newcomer.String()},
	} {
		output.Reset()
		conditions.logChanges(slog.New(slog.NewTextHandler(&output, nil)), step.settlement, step.active)
		if !regexp.MustCompile(step.expectedPattern).MatchString(output.String()) {
			t.Errorf("step %d logged %q, expected a match of %q", index, output.String(), step.expectedPattern)
		}
	}
}
