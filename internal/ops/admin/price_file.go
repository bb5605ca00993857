package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/gofrs/flock"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/protocol"
)

// PriceFile is the file from which a node reads the prices that its operator sets.
type PriceFile struct {
	Path    string
	Catalog *protocol.Catalog
	// apiAddress is where the node listens.
	apiAddress string
}

// OpenPriceFile returns the price file of the node in directory. The file need not exist.
func OpenPriceFile(directory string) (*PriceFile, error) {
	settings, err := config.Load(directory)
	if err != nil {
		return nil, err
	}
	if settings.Price.File == "" {
		return nil, fmt.Errorf("price.file is empty in %s, so the node reads no price file", config.FileName)
	}
	genesisFile, err := os.Open(settings.GenesisFile)
	if err != nil {
		return nil, fmt.Errorf("genesis_file: %w", err)
	}
	defer genesisFile.Close()
	catalog, err := decodeGenesisCatalog(json.NewDecoder(fileio.DecodeText(genesisFile)))
	if err != nil {
		return nil, fmt.Errorf("read the catalog of %s: %w", settings.GenesisFile, err)
	}
	return &PriceFile{Path: settings.Price.File, Catalog: catalog, apiAddress: settings.API.Listen}, nil
}

// decodeGenesisCatalog stops before the allocations, which take seconds and a gigabyte to decode for a
// million traders.
func decodeGenesisCatalog(decoder *json.Decoder) (*protocol.Catalog, error) {
	catalog := new(protocol.Catalog)
	missingFields := map[json.Token]any{
		"assets": &catalog.Assets, "markets": &catalog.Markets, "bond_asset": &catalog.BondAsset,
	}
	for len(missingFields) > 0 {
		name, err := decoder.Token()
		if err == nil && name != json.Delim('{') {
			err = decoder.Decode(cmp.Or[any](missingFields[name], new(json.RawMessage)))
		}
		if err != nil {
			return nil, err
		}
		delete(missingFields, name)
	}
	return catalog, catalog.Validate()
}

// LoadListings adds the listed markets to Catalog. It asks the node, which must be running.
func (f *PriceFile) LoadListings(ctx context.Context) error {
	nodes, err := client.New("http://" + f.apiAddress)
	if err != nil {
		return err
	}
	network, err := nodes.GetNetwork(ctx)
	if err == nil {
		f.Catalog = &network.Catalog
	}
	return err
}

// ListMarkets returns the primary markets, and then the others that prices names.
func (f *PriceFile) ListMarkets(prices map[string]string) (symbols []string) {
	for market := range protocol.MarketID(f.Catalog.CountPrimaryMarkets()) {
		symbols = append(symbols, f.Catalog.FormatMarket(market))
	}
	for _, symbol := range slices.Sorted(maps.Keys(prices)) {
		if !slices.Contains(symbols, symbol) {
			symbols = append(symbols, symbol)
		}
	}
	return symbols
}

// SetPrice saves the decimal price of a market, or removes it if price is empty. It returns all of
// the file's prices by market symbol.
func (f *PriceFile) SetPrice(marketSymbol, price string) (map[string]string, error) {
	market, err := f.Catalog.FindMarket(marketSymbol)
	if err != nil {
		return nil, err
	}
	// The file itself cannot hold the lock, because each save replaces it.
	lock := flock.New(f.Path+".lock", flock.SetPermissions(0o644))
	if err := lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", lock.Path(), err)
	}
	defer lock.Close()
	prices, err := config.LoadPrices(f.Path)
	if err != nil {
		return nil, err
	}
	marketSymbol = f.Catalog.FormatMarket(market)
	maps.DeleteFunc(prices, func(symbol, _ string) bool { return strings.EqualFold(symbol, marketSymbol) })
	if price != "" {
		prices[marketSymbol] = price
	}
	listedPrices, _ := config.SplitUnlistedPrices(f.Catalog, prices)
	if _, err := config.ParsePrices(f.Catalog, listedPrices); err != nil {
		return nil, err
	}
	return prices, config.SavePrices(f.Path, prices)
}
