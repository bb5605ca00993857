package render

import (
	"errors"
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

// NewWaitError returns the error of a submission whose wait has ended with cause. After status 429 or 503, a client may report that
// nothing was sent, and its caller would sign again.
func NewWaitError(cause error) *api.Error {
	prefix := ""
	if answer, isAnswer := errors.AsType[*api.Error](cause); isAnswer && answer.Code == api.CodeHistoryUnavailable {
		prefix = api.HistoryUnavailablePrefix
	}
	return NewError(api.CodeLedgerUnavailable, "%sthe transactions were submitted, but the wait failed: %v", prefix, cause)
}
