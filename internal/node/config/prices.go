package config

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/protocol"
)

const pricesHeader = "# Prices that this node reports, in coins per token. A change needs no restart.\n"

// priceText is a TOML string or number as it was written, so that no price passes through a float.
type priceText struct{ text string }

// UnmarshalText implements encoding.TextUnmarshaler.
func (p *priceText) UnmarshalText(text []byte) error {
	p.text = string(text)
	return nil
}

// LoadPrices reads a price file: decimal text by market symbol. A missing file sets no price.
func LoadPrices(path string) (map[string]string, error) {
	text, err := loadText(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("load prices: %w", err)
	}
	prices, err := decodePrices(text)
	if err != nil {
		return nil, fmt.Errorf(`%s: %w; expected lines such as "KAL/COIN" = "4.25"`, path, err)
	}
	return prices, nil
}

func decodePrices(text []byte) (map[string]string, error) {
	var decoded map[string]priceText
	if err := decodeTOML(text, &decoded); err != nil {
		return nil, err
	}
	prices := make(map[string]string, len(decoded))
	for market, price := range decoded {
		prices[market] = price.text
	}
	return prices, nil
}

// SavePrices atomically replaces a price file. The node can read it whichever user has saved it.
func SavePrices(path string, prices map[string]string) error {
	text, err := toml.Marshal(prices)
	if err != nil {
		return err
	}
	return fileio.SavePublic(path, append([]byte(pricesHeader), text...))
}

// SplitUnlistedPrices separates the markets that catalog lacks but a listing could add, because their coin exists.
func SplitUnlistedPrices(catalog *protocol.Catalog, texts map[string]string) (others map[string]string, unlistedMarkets []string) {
	others = map[string]string{}
	for symbol, text := range texts {
		_, coin, _ := strings.Cut(strings.ToUpper(symbol), "/")
		_, isCoin := catalog.FindCoin(coin)
		if _, err := catalog.FindMarket(symbol); err != nil && isCoin {
			unlistedMarkets = append(unlistedMarkets, symbol)
		} else {
			others[symbol] = text
		}
	}
	return others, unlistedMarkets
}

// ParsePrices converts decimal text by market symbol to base units by market.
func ParsePrices(catalog *protocol.Catalog, texts map[string]string) (map[protocol.MarketID]uint64, error) {
	prices := map[protocol.MarketID]uint64{}
	for symbol, text := range texts {
		market, err := catalog.FindMarket(symbol)
		if err != nil {
			return nil, err
		}
		if _, isDuplicate := prices[market]; isDuplicate {
			return nil, fmt.Errorf("market %s has two prices", catalog.FormatMarket(market))
		}
		prices[market], err = catalog.ParseAmount(catalog.Markets[market].Coin, text)
		if err != nil {
			return nil, fmt.Errorf("price of %s: %w", catalog.FormatMarket(market), err)
		}
	}
	return prices, nil
}
