package node

import (
	"errors"
	"fmt"
	"io"
	"math/big"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/kaldera-market/kaldera/internal/util/fileio"
	"github.com/kaldera-market/kaldera/protocol"
)

// numberPattern bounds the digits and the exponent, and so the work of big.Rat.
var numberPattern = regexp.MustCompile(`^\d{1,40}(\.\d{1,400})?([eE][+-]?\d{1,3})?$`)

// decodePriceResponse returns the valid prices of a price source's answer, and an error for the others.
func decodePriceResponse(catalog *protocol.Catalog, body io.Reader) (marketPrices, error) {
	text, err := fileio.ReadBoundedText(body, priceResponseBytesMax)
	if err != nil {
		return nil, err
	}
	var values map[string]jsontext.Value
	if err := json.Unmarshal(text, &values); err != nil {
		return nil, fmt.Errorf(`expected a JSON object such as {"KAL/COIN": "4.25"}: %w`, err)
	}
	prices := marketPrices{}
	var failures []error
	for symbol, value := range values {
		market, price, err := parseSourcePrice(catalog, symbol, strings.Trim(string(value), `" `))
		if err != nil {
			failures = append(failures, err)
			continue
		}
		if _, isDuplicate := prices[market]; isDuplicate {
			return nil, fmt.Errorf("market %s has two prices", catalog.FormatMarket(market))
		}
		prices[market] = price
	}
	return prices, errors.Join(failures...)
}

// parseSourcePrice accepts any precision and an exponent. It rounds down, which never raises the limit,
// but not to 0, which would abstain.
func parseSourcePrice(catalog *protocol.Catalog, symbol, text string) (protocol.MarketID, uint64, error) {
	market, err := catalog.FindMarket(symbol)
	if err != nil {
		return 0, 0, err
	}
	if !numberPattern.MatchString(text) {
		return 0, 0, fmt.Errorf("price of %s is %.40q, expected a non-negative number", catalog.FormatMarket(market), text)
	}
	number, _ := new(big.Rat).SetString(text) // numberPattern matches only valid text.
	units := new(big.Int).SetUint64(protocol.ComputeScale(catalog.Assets[catalog.Markets[market].Coin].Decimals))
	units.Quo(units.Mul(units, number.Num()), number.Denom())
	if !units.IsUint64() || units.Uint64() > protocol.AmountMax {
		return 0, 0, fmt.Errorf("price of %s is %.40q, which exceeds the maximum amount", catalog.FormatMarket(market), text)
	}
	return market, max(units.Uint64(), uint64(number.Sign())), nil
}
