package admin

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestSetPriceChangesOnlyItsMarket(t *testing.T) {
	file := &PriceFile{Path: filepath.Join(t.TempDir(), "prices.toml"), Catalog: new(protocol.NewDefaultCatalog())}
	for _, change := range [][2]string{{"kal/coin", "4"}, {"ORE/USD", "0.5"}, {"KAL/USD", "1"}, {"KAL/COIN", "4.25"},
		{"kal/usd", ""}} {
		if _, err := file.SetPrice(change[0], change[1]); err != nil {
			t.Fatal(err)
		}
	}
	_, err := file.SetPrice("KAL/COIN", "4,5")
	require.ErrorContains(t, err, `"4,5" is not a decimal number`)
	prices, err := config.LoadPrices(file.Path)
	if err != nil {
		t.Fatal(err)
	}
	require.Equal(t, map[string]string{"KAL/COIN": "4.25", "ORE/USD": "0.5"}, prices)
}

func FuzzDecodeGenesisCatalog(f *testing.F) {
	encoded, err := json.Marshal(replaytest.NewGenesis(1, 1))
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		catalog, err := decodeGenesisCatalog(json.NewDecoder(bytes.NewReader(encoded)))
		if err != nil {
			return
		}
		if market, err := catalog.FindMarket(catalog.FormatMarket(0)); market != 0 || err != nil {
			t.Fatalf("the symbol of market 0 selects %d, %v", market, err)
		}
	})
}

func TestPriceFileOpensWithAGenesisThatHasAByteOrderMark(t *testing.T) {
	directory, settings := t.TempDir(), config.NewDefault()
	settings.Ledger.URLs = []string{"http://ledger.invalid"}
	require.NoError(t, config.Save(directory, settings))
	genesis := replaytest.NewGenesis(1, 1)
	encoded := append([]byte("\ufeff"), require.Value(json.Marshal(genesis))...)
	require.NoError(t, os.WriteFile(require.Value(config.Load(directory)).GenesisFile, encoded, 0o600))
	file, err := OpenPriceFile(directory)
	require.NoError(t, err)
	require.Equal(t, genesis.Catalog, *file.Catalog)
}

func TestConcurrentSetPriceCallsLoseNoPrice(t *testing.T) {
	file := PriceFile{Path: filepath.Join(t.TempDir(), "prices.toml"), Catalog: new(protocol.NewDefaultCatalog())}
	var group errgroup.Group
	for market := range protocol.MarketID(len(file.Catalog.Markets)) {
		group.Go(func() error {
			_, err := file.SetPrice(file.Catalog.FormatMarket(market), "2")
			return err
		})
	}
	require.NoError(t, group.Wait())
	require.Equal(t, len(file.Catalog.Markets), len(require.Value(config.LoadPrices(file.Path))))
}

// The file's owner becomes whoever ran the command, who may not be the node's user.
func TestSetPriceLeavesAFileThatEveryUserCanRead(t *testing.T) {
	file := &PriceFile{Path: filepath.Join(t.TempDir(), "prices.toml"), Catalog: new(protocol.NewDefaultCatalog())}
	require.NoError(t, os.WriteFile(file.Path, nil, 0o600))
	require.Value(file.SetPrice("KAL/COIN", "4"))
	require.Equal(t, 0o644, require.Value(os.Stat(file.Path)).Mode().Perm())
}
