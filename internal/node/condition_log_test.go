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
	addedOwner, suspending := replaytest.OwnerKey(4).Address(), *four
	five.Version, suspending.Version, suspending.Suspended = four.Version+1, four.Version+2, []ledger.Address{addedOwner}
	paying := api.Settlement{State: api.SettlementPaying}
	stalled := api.Settlement{State: api.SettlementStalled, PriceStale: true, MissingSigners: []ledger.Address{addedOwner}}
	for index, step := range []struct {
		settlement      api.Settlement
		active          *registry.Set
		expectedPattern string
	}{
		{paying, four, `^$`},
		{stalled, four, `WARN msg="payouts stopped".*` + addedOwner.String() + `.*\n.*price is stale`},
		{stalled, four, `^$`},
		{paying, four, `payouts resumed.*\n.*price is current`},
		{paying, five, `joined=\[` + addedOwner.String() + `] left=\[]`},
		{paying, &suspending, `was suspended" owner=` + addedOwner.String()},
		{paying, five, `returned" owner=` + addedOwner.String()},
	} {
		output.Reset()
		conditions.logChanges(slog.New(slog.NewTextHandler(&output, nil)), step.settlement, step.active)
		if !regexp.MustCompile(step.expectedPattern).MatchString(output.String()) {
			t.Errorf("step %d logged %q, expected a match of %q", index, output.String(), step.expectedPattern)
		}
	}
}
