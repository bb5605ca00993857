package launch

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestCatalogIssuerMustHaveTheFormOfTheChain(t *testing.T) {
	issuer, catalog := ledger.Address{0xab, 0xcd}, protocol.NewDefaultCatalog()
	market := catalog.Markets[0]
	market.Token, market.LimitBasisPoints = protocol.AssetID(len(catalog.Assets)), 100
	catalog.Assets = append(catalog.Assets, protocol.Asset{Symbol: "GEM", Decimals: catalog.Assets[catalog.Markets[0].Token].Decimals, Issuer: issuer, SupplyMax: 1000})
	catalog.Markets = append(catalog.Markets, market)
	encoded, path := string(require.Value(json.Marshal(catalog))), filepath.Join(t.TempDir(), "catalog.json")
	for _, chainID := range []ledger.ChainID{ledger.FormatEVMChainID(1337, ledger.Address{1}), "simulated"} {
		for _, text := range []string{issuer.String(), issuer.FormatEVM()} {
			require.NoError(t, os.WriteFile(path, []byte(strings.Replace(encoded, issuer.String(), text, 1)), 0o600))
			if loaded, err := LoadCatalog(path, chainID); text == chainID.FormatAddress(issuer) {
				require.NoError(t, err)
				require.Equal(t, issuer, loaded.Assets[market.Token].Issuer)
			} else {
				require.ErrorContains(t, err, "issuer of GEM")
			}
		}
	}
}
