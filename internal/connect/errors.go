package connect

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/protocol"
)

// Binance's error codes.
const (
	codeDisconnected     = -1001
	codeUnauthorized     = -1002
	codeTimeout          = -1007
	codeServerBusy       = -1008
	codeFilterFailure    = -1013
	codeUnsupported      = -1020
	codeInvalidTimestamp = -1021
	codeInvalidSignature = -1022
	codeIllegalCharacter = -1100
	codeRepeatedName     = -1101
	codeMissingParameter = -1102
	codeUnknownParameter = -1103
	codeBadPrecision     = -1111
	codeBadTimeInForce   = -1115
	codeBadOrderType     = -1116
	codeBadSide          = -1117
	codeBadInterval      = -1120
	codeBadSymbol        = -1121
	codeBadListenKey     = -1125
	codeBadParameter     = -1130
	codeOrderRejected    = -2010
	codeCancelRejected   = -2011
	codeNoSuchOrder      = -2013
	codeBadAPIKey        = -2014
	codePartialFailure   = -2021
)

// apiError is the body of a response with a status of 400 or more.
type apiError struct {
	status  int
	Code    int    `json:"code"`
	Message string `json:"msg"`
	// Detail explains a Message that programs compare with Binance's text.
	Detail string `json:"detail,omitempty"`
}

func (e *apiError) Error() string { return e.Message }

func newError(code int, format string, arguments ...any) *apiError {
	return &apiError{status: http.StatusBadRequest, Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *apiError) withStatus(status int) *apiError {
	return &apiError{status, e.Code, e.Message, e.Detail}
}

func (e *apiError) withDetail(detail string) *apiError {
	return &apiError{e.status, e.Code, e.Message, detail}
}

// CCXT or Hummingbot compares these messages.
var (
	errUnknownOutcome  = newError(codeTimeout, "Unknown error, please check your request or try again later.").withStatus(http.StatusServiceUnavailable)
	errUnknownOrder    = newError(codeCancelRejected, "Unknown order sent.")
	errNoSuchOrder     = newError(codeNoSuchOrder, "Order does not exist.")
	errMarketClosed    = newError(codeFilterFailure, "Market is closed.")
	errPriceFilter     = newError(codeFilterFailure, "Filter failure: PRICE_FILTER")
	errLotFilter       = newError(codeFilterFailure, "Filter failure: LOT_SIZE")
	errNotionalFilter  = newError(codeFilterFailure, "Filter failure: NOTIONAL")
	errUnsupported     = newError(codeUnsupported, "This operation is not supported.").withStatus(http.StatusNotFound)
	errReplacementLate = newError(codePartialFailure, "Order cancel-replace partially failed.").withStatus(http.StatusConflict)
	// Binance's statuses from 500 on mean an unknown outcome, which this is not.
	errNotExecuted = newError(codeDisconnected, "The request was not executed, and is safe to repeat.")

	errorsByReason = map[string]*apiError{
		protocol.ReasonInsufficientBalance.String(): newError(codeOrderRejected, "Account has insufficient balance for requested action."),
		protocol.ReasonWouldTrade.String():          newError(codeOrderRejected, "Order would immediately match and take."),
		protocol.ReasonNotAuthorized.String():       newError(codeOrderRejected, "This account may not place or cancel orders."),
		protocol.ReasonUnknownOrder.String():        errUnknownOrder,
		protocol.ReasonMarketHalted.String():        errMarketClosed,
		protocol.ReasonInvalidPrice.String():        errPriceFilter,
		protocol.ReasonInvalidQuantity.String():     errLotFilter,
		protocol.ReasonBelowMinimum.String():        errNotionalFilter,
		protocol.ReasonPlacementLate.String():       errNotExecuted,
		protocol.ReasonSwitchNotSet.String():        errNotExecuted,
		account.ReasonNotExecuted:                   errNotExecuted,
	}
)

func convertError(err error) *apiError {
	converted, isConverted := errors.AsType[*apiError](err)
	rejected, isRejected := errors.AsType[*account.RejectedError](err)
	problem, isProblem := errors.AsType[*api.Error](err)
	switch {
	case isConverted:
		return converted
	case errors.Is(err, account.ErrUnknownOutcome):
		return errUnknownOutcome.withDetail(err.Error())
	case isRejected && errorsByReason[rejected.Code] != nil:
		return errorsByReason[rejected.Code].withDetail(rejected.Error())
	case isRejected:
		return newError(codeOrderRejected, "%s", rejected.Error())
	case errors.Is(err, account.ErrDuplicateClientID):
		return newError(codeOrderRejected, "Duplicate order sent.")
	case errors.Is(err, account.ErrOrderNotOpen):
		return errUnknownOrder
	case errors.Is(err, account.ErrUnknownFirstOrder):
		return newError(codeBadParameter, "Parameter 'orderId' is unknown: %s.", err.Error())
	case errors.Is(err, account.ErrHistoryGap):
		return newError(codeBadParameter, "%s", err.Error())
	case errors.Is(err, account.ErrBusy):
		return newError(codeServerBusy, "%s", err.Error()).withStatus(http.StatusTooManyRequests)
	case isProblem && problem.Code == api.CodeInvalidRequest:
		return newError(codeBadParameter, "%s", problem.Detail)
	default:
		return newError(codeDisconnected, "%s", err.Error()).withStatus(http.StatusServiceUnavailable)
	}
}
