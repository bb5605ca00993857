package connect

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/kaldera-market/kaldera/protocol"
)

const (
	listSizeDefault = 500
	listSizeMax     = 1000
	// extendedListSizeMax bounds a page of orders, fills or trades whose limit above listSizeMax lets it end with a whole millisecond.
	extendedListSizeMax = 100_000
)

// parameters holds a request's parameters as text. An empty one counts as absent.
type parameters map[string]string

func decodeForm(texts ...string) (parameters, error) {
	decoded := parameters{}
	for _, text := range texts {
		form, err := url.ParseQuery(text)
		if err != nil {
			return nil, newError(codeIllegalCharacter, "The parameters are not URL-encoded: %s.", err.Error())
		}
		for name, values := range form {
			if _, isRepeated := decoded[name]; isRepeated || len(values) > 1 {
				return nil, newError(codeRepeatedName, "Parameter %.40q is repeated.", name)
			}
			decoded[name] = values[0]
		}
	}
	return decoded, nil
}

// decodeObject keeps the text of each number and list, which a signature covers.
func decodeObject(text json.RawMessage) (parameters, error) {
	var object map[string]json.RawMessage
	if len(text) > 0 && json.Unmarshal(text, &object) != nil {
		return nil, newError(codeMissingParameter, "params is not a JSON object.")
	}
	decoded := parameters{}
	for name, value := range object {
		var content string
		if json.Unmarshal(value, &content) != nil {
			content = string(bytes.TrimSpace(value))
		}
		decoded[name] = content
	}
	return decoded, nil
}

// removeUnifiedNames removes the parameters of CCXT's unified API that agree with their translations, beside which its WebSocket
// methods send them. One that disagrees is an error, and checkNames refuses one that has no translation.
func (p parameters) removeUnifiedNames() error {
	isPostOnly := p["type"] == typeLimitMaker
	if isPostOnly && p["timeInForce"] == "PO" {
		delete(p, "timeInForce")
	}
	for name, translation := range map[string]string{
		"clientOrderId": cmp.Or(p["origClientOrderId"], p["newClientOrderId"]), "postOnly": strconv.FormatBool(isPostOnly),
		"triggerPrice": p["stopPrice"], "stopLossPrice": p["stopPrice"],
	} {
		if p[name] == "" || translation == "" {
			continue
		}
		if isPrice := strings.HasSuffix(name, "Price"); p[name] != translation && (!isPrice || !areAmountsEqual(p[name], translation)) {
			return newError(codeBadParameter, "Parameter '%s' is %.40q, but the other parameters imply %.40q.", name, p[name], translation)
		}
		delete(p, name)
	}
	return nil
}

func areAmountsEqual(first, second string) bool {
	decimals := max(protocol.CountDecimals(first), protocol.CountDecimals(second))
	firstUnits, firstErr := protocol.ParseAmount(first, decimals)
	secondUnits, secondErr := protocol.ParseAmount(second, decimals)
	return firstErr == nil && secondErr == nil && firstUnits == secondUnits
}

// checkNames refuses a parameter that is not in names, because ignoring it could change what an order does or what an answer means.
func (p parameters) checkNames(names []string) error {
	supported := append([]string{"apiKey", "timestamp", "recvWindow", "signature", "returnRateLimits"}, names...)
	for _, name := range slices.Sorted(maps.Keys(p)) {
		if !slices.Contains(supported, name) {
			return newError(codeUnknownParameter, "Parameter %.40q is not supported.", name)
		}
	}
	return nil
}

func newMissingError(name string) error {
	return newError(codeMissingParameter, "Mandatory parameter '%s' was not sent, was empty/null, or malformed.", name)
}

// parseInteger returns nil if the parameter is absent.
func (p parameters) parseInteger(name string) (*uint64, error) {
	if p[name] == "" {
		return nil, nil
	}
	value, err := strconv.ParseUint(p[name], 10, 64)
	if err != nil {
		return nil, newError(codeIllegalCharacter, "Parameter '%s' is %.40q, expected a non-negative integer.", name, p[name])
	}
	return &value, nil
}

// parseLimit reduces a limit above listSizeMax, as Binance does.
func (p parameters) parseLimit(defaultLimit int) (int, error) {
	limit, err := p.parseInteger("limit")
	switch {
	case err != nil || limit == nil:
		return defaultLimit, err
	case *limit == 0:
		return 0, newError(codeBadParameter, "Parameter 'limit' is 0, expected 1 to %d.", listSizeMax)
	default:
		return int(min(*limit, listSizeMax)), nil
	}
}

// parseMultiple returns the base units of a positive multiple of step, which has all decimals of its asset, or else filterErr.
func (p parameters) parseMultiple(name, step string, filterErr *apiError) (uint64, error) {
	if p[name] == "" {
		return 0, newMissingError(name)
	}
	decimals := protocol.CountDecimals(step)
	stepUnits, err := protocol.ParseAmount(step, decimals)
	if err != nil {
		return 0, err
	}
	amount, err := protocol.ParseAmount(p[name], decimals)
	if err != nil {
		return 0, newError(codeBadPrecision, "Parameter '%s': %s.", name, err.Error())
	}
	if amount == 0 || amount%max(stepUnits, 1) != 0 {
		return 0, filterErr.withDetail(name + " is " + p[name] + ", expected a positive multiple of " + step)
	}
	return amount, nil
}
