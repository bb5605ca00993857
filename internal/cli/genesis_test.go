package cli

import (
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/ops/launch"
	"github.com/kaldera-market/kaldera/ledger"
)

func TestCatalogShowsWhoCanIssueAToken(t *testing.T) {
	var output strings.Builder
	issuer := ledger.Address{7}
	printCatalog(&output, &launch.Summary{
		Assets:  []launch.AssetSummary{{Symbol: "KAL"}, {Symbol: "GEM", Issuer: issuer, SupplyMax: "900"}},
		Markets: []launch.MarketSummary{{Symbol: "GEM/USD", LimitBasisPoints: 25}},
	})
	text := strings.Join(strings.Fields(output.String()), " ")
	for _, expected := range []string{"KAL token 0 - fixed -", "GEM token 0 - 900 " + issuer.String(), "GEM/USD 25 basis points"} {
		if !strings.Contains(text, expected) {
			t.Errorf("the catalog is %q, expected it to contain %q", text, expected)
		}
	}
}
