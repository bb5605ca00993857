package protocol

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/kaldera-market/kaldera/ledger"
)

// ParseDepositMemo parses the memo of a deposit of coin, which selects the market of an order:
//
//	(empty)
//	deposit [ADDRESS]
//	buy|sell QUANTITY TOKEN @ PRICE
//	cancel ID|all
//	withdraw AMOUNT COIN [to ADDRESS]
//
// Letter case and the amount of white space do not matter. Any other text is an error.
func ParseDepositMemo(catalog *Catalog, coin AssetID, memo string) (DepositMemo, error) {
	words, err := splitMemo(memo)
	if err != nil || len(words) == 0 {
		return DepositMemo{}, err
	}
	var parsed DepositMemo
	switch command, arguments := words[0], words[1:]; command {
	case "deposit":
		parsed.Beneficiary, err = parseMemoBeneficiary(arguments)
	case "buy":
		parsed.Operation, err = parseMemoOrder(catalog, coin, Buy, arguments)
	case "sell":
		parsed.Operation, err = parseMemoOrder(catalog, coin, Sell, arguments)
	case "cancel":
		parsed.Operation, err = parseMemoCancel(arguments)
	case "withdraw":
		parsed.Operation, err = parseMemoWithdraw(catalog, arguments)
	default:
		err = errors.New("expected deposit, buy, sell, cancel or withdraw as the first word")
	}
	if err != nil {
		return DepositMemo{}, fmt.Errorf("memo %.80q: %w", memo, err)
	}
	return parsed, nil
}

// splitMemo returns the lowercase words of memo, with "@" as a word of its own. It refuses
// non-ASCII words, because Unicode case folding maps some of them to ASCII (U+212A to "k").
func splitMemo(memo string) ([]string, error) {
	if len(memo) > ledger.MemoBytesMax {
		return nil, fmt.Errorf("memo has %d bytes, the maximum is %d", len(memo), ledger.MemoBytesMax)
	}
	for _, character := range memo {
		if character > unicode.MaxASCII && !unicode.IsSpace(character) {
			return nil, fmt.Errorf("memo %.80q has the non-ASCII character %U", memo, character)
		}
	}
	return strings.Fields(strings.ReplaceAll(strings.ToLower(memo), "@", " @ ")), nil
}

func parseMemoBeneficiary(arguments []string) (ledger.Address, error) {
	switch len(arguments) {
	case 0:
		return ledger.Address{}, nil
	case 1:
		return parseMemoAddress(arguments[0])
	default:
		return ledger.Address{}, errors.New("expected deposit [ADDRESS]")
	}
}

// parseMemoAddress refuses the zero address, which DepositMemo reserves for the sender.
func parseMemoAddress(text string) (ledger.Address, error) {
	address, err := ledger.ParseAddress(text)
	if err == nil && address.IsZero() {
		err = fmt.Errorf("address %s is the zero address", text)
	}
	return address, err
}

// parseMemoAmount parses an amount and an asset symbol, with or without a space between them, at
// the start of words. It returns the words after them.
func parseMemoAmount(catalog *Catalog, words []string) (asset AssetID, amount uint64, rest []string, err error) {
	var number, symbol string
	if len(words) > 0 {
		symbol = strings.TrimLeft(words[0], "0123456789.")
		number, rest = strings.TrimSuffix(words[0], symbol), words[1:]
	}
	if symbol == "" && len(rest) > 0 {
		symbol, rest = rest[0], rest[1:]
	}
	asset, err = catalog.FindAsset(symbol)
	if err != nil {
		return 0, 0, nil, fmt.Errorf("expected a decimal amount and an asset: %w", err)
	}
	amount, err = catalog.ParseAmount(asset, number)
	return asset, amount, rest, err
}

func parseMemoOrder(catalog *Catalog, coin AssetID, side Side, arguments []string) (Operation, error) {
	token, quantity, rest, err := parseMemoAmount(catalog, arguments)
	if err != nil {
		return nil, err
	}
	if len(rest) != 2 || rest[0] != "@" {
		return nil, fmt.Errorf("expected %s QUANTITY TOKEN @ PRICE", side)
	}
	market, found := catalog.FindPair(token, coin)
	if !found {
		return nil, fmt.Errorf("no market trades %s against the deposited coin", catalog.Assets[token].Symbol)
	}
	price, err := catalog.ParseAmount(coin, rest[1])
	return PlaceOrder{Market: market, Side: side, Price: price, Quantity: quantity}, err
}

func parseMemoCancel(arguments []string) (Operation, error) {
	if len(arguments) == 1 {
		if arguments[0] == "all" {
			return CancelAll{Market: AllMarkets}, nil
		}
		if id, err := strconv.ParseUint(arguments[0], 10, 64); err == nil {
			return CancelOrder{ID: id}, nil
		}
	}
	return nil, errors.New("expected cancel ID or cancel all")
}

func parseMemoWithdraw(catalog *Catalog, arguments []string) (Operation, error) {
	asset, amount, rest, err := parseMemoAmount(catalog, arguments)
	if err != nil {
		return nil, err
	}
	if !catalog.IsCoin(asset) {
		return nil, fmt.Errorf("%s is a token, and only coins can be withdrawn", catalog.Assets[asset].Symbol)
	}
	withdraw := Withdraw{Asset: asset, Amount: amount}
	if len(rest) == 2 && rest[0] == "to" {
		withdraw.To, err = parseMemoAddress(rest[1])
	} else if len(rest) > 0 {
		err = errors.New("expected withdraw AMOUNT COIN [to ADDRESS]")
	}
	return withdraw, err
}
