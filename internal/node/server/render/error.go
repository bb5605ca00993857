package render

import (
	"fmt"
	"net/http"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/protocol"
)

var statusByCode = map[string]int{
	api.CodeInvalidRequest:     http.StatusBadRequest,
	api.CodeNotFound:           http.StatusNotFound,
	api.CodeOtherExchange:      http.StatusConflict,
	api.CodeNoReceipt:          http.StatusConflict,
	api.CodeMethodNotAllowed:   http.StatusMethodNotAllowed,
	api.CodeCursorExpired:      http.StatusGone,
	api.CodeTooLarge:           http.StatusRequestEntityTooLarge,
	api.CodeUpgradeRequired:    http.StatusUpgradeRequired,
	api.CodeRateLimited:        http.StatusTooManyRequests,
	api.CodeInternal:           http.StatusInternalServerError,
	api.CodeLedgerUnavailable:  http.StatusBadGateway,
	api.CodeSyncing:            http.StatusServiceUnavailable,
	api.CodeBehind:             http.StatusServiceUnavailable,
	api.CodeOverloaded:         http.StatusServiceUnavailable,
	api.CodeHistoryUnavailable: http.StatusServiceUnavailable,
}

// NewError returns the error with code and its HTTP status.
func NewError(code, format string, arguments ...any) *api.Error {
	status := statusByCode[code]
	return &api.Error{Status: status, Title: http.StatusText(status), Code: code, Detail: fmt.Sprintf(format, arguments...)}
}

var marketSeparators = strings.NewReplacer("-", "/", "_", "/")

// ParseMarket finds the market whose token and coin symbol separates by "/", "-" or "_".
func ParseMarket(catalog *protocol.Catalog, symbol string) (protocol.MarketID, error) {
	market, err := catalog.FindMarket(marketSeparators.Replace(symbol))
	if err != nil {
		return 0, NewError(api.CodeNotFound, "%v", err)
	}
	return market, nil
}
