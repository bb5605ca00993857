package httpapi

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"golang.org/x/sync/semaphore"

	"github.com/kaldera-market/kaldera/internal/ledgersim/store"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// keySignatureBytesMax exceeds the JSON of a ledger.KeySignature, and fixedFieldsBytesMax that of a request's other fields.
	keySignatureBytesMax = 256
	fixedFieldsBytesMax  = 1 << 10
	// JSONRequestBytesMax fits a ledgerapi.HandoverRequest with an approval of each seat, and the largest ledgerapi.Report, whose headers are in base64.
	JSONRequestBytesMax = fixedFieldsBytesMax + max(ledger.AuthorityKeysMax*keySignatureBytesMax,
		ledgerapi.ReportKeysMax*keySignatureBytesMax+ledgerapi.SignedHeadsMax*ledger.SignedHeaderBytesMax*4/3)
	costlyResponseBytesMax = 64 << 20
)

// statusError is an error with the HTTP status that reports it.
type statusError struct {
	error
	statusCode int
}

// WithStatus returns err, which WriteError reports with StatusCode.
func WithStatus(err error, statusCode int) error { return &statusError{err, statusCode} }

// NewStatusError is WithStatus for a formatted message.
func NewStatusError(statusCode int, format string, arguments ...any) error {
	return WithStatus(fmt.Errorf(format, arguments...), statusCode)
}

// NewBadRequest blames err on the client.
func NewBadRequest(err error) error {
	if tooLarge, found := errors.AsType[*http.MaxBytesError](err); found {
		return NewStatusError(http.StatusRequestEntityTooLarge, "request body exceeds %d bytes", tooLarge.Limit)
	}
	if errors.Is(err, httpserve.ErrEvicted) {
		return WithStatus(err, http.StatusServiceUnavailable)
	}
	return WithStatus(err, http.StatusBadRequest)
}

// WriteError answers with err and its status, which is 500 by default.
func WriteError(writer http.ResponseWriter, err error) {
	statusCode := http.StatusInternalServerError
	switch reported, found := errors.AsType[*statusError](err); {
	case found:
		statusCode = reported.statusCode
	case errors.Is(err, store.ErrNotFound):
		statusCode = http.StatusNotFound
	case errors.Is(err, store.ErrPruned):
		statusCode = http.StatusGone
	case IsLeadershipError(err):
		statusCode = http.StatusServiceUnavailable
	}
	httpserve.WriteError(writer, statusCode, err.Error())
}

// SetBinaryContentType marks a response as bytes that no browser may interpret.
func SetBinaryContentType(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
}

// WriteBytes answers with err if it is not nil, and otherwise with content.
func WriteBytes(writer http.ResponseWriter, content []byte, err error) {
	if err != nil {
		WriteError(writer, err)
		return
	}
	SetBinaryContentType(writer)
	_, _ = writer.Write(content) // A write fails only if the client is gone.
}

// HandleJSON answers each request with the result of compute.
func HandleJSON[Result any](compute func(*http.Request) (Result, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if result, err := compute(request); err != nil {
			WriteError(writer, err)
		} else {
			httpserve.WriteJSON(writer, http.StatusOK, result)
		}
	}
}

// HandleCostlyJSON is HandleJSON for a query that takes milliseconds. Such queries share a few slots:
// they would take the cores from admission, and a block waits for all that have begun to read the disk.
// The responses that wait for their clients share costlyResponseBytesMax.
func HandleCostlyJSON[Result any](slots *semaphore.Weighted, compute func(*http.Request) (Result, error)) http.HandlerFunc {
	responses := httpserve.NewBudget(costlyResponseBytesMax)
	encodeResult := func(request *http.Request) ([]byte, error) {
		if err := slots.Acquire(request.Context(), 1); err != nil {
			return nil, WithStatus(err, http.StatusServiceUnavailable)
		}
		defer slots.Release(1)
		result, err := compute(request)
		if err != nil {
			return nil, err
		}
		encoded, err := json.Marshal(result)
		return append(encoded, '\n'), err
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		encoded, err := encodeResult(request)
		if err != nil {
			WriteError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
		_ = responses.WriteDownload(writer, GetClient(request).Key, len(encoded), func(output io.Writer) error { // A failure closes the connection.
			_, err := output.Write(encoded)
			return err
		})
	}
}

// DecodeJSONRequest decodes a small body without unknown fields. Its errors have status 400 or 413.
func DecodeJSONRequest[Body any](request *http.Request) (body Body, err error) {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, JSONRequestBytesMax))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return body, NewBadRequest(fmt.Errorf("decode the request body: %w", err))
	}
	return body, nil
}

// ParseUintParameter parses a path or query parameter. Empty text yields defaultValue.
func ParseUintParameter(name, text string, defaultValue uint64) (uint64, error) {
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, NewStatusError(http.StatusBadRequest, "%s is %.40q, expected an unsigned 64-bit integer", name, text)
	}
	return value, nil
}

// SerializeHandler runs handler for one request at a time, so that scrapes use at most one core. A client that does not
// read its response delays no other.
func SerializeHandler(handler http.Handler) http.HandlerFunc {
	slot := semaphore.NewWeighted(1)
	computeResponse := func(request *http.Request) *BufferedResponse {
		defer slot.Release(1)
		return BufferResponse(handler, request)
	}
	return func(writer http.ResponseWriter, request *http.Request) {
		if err := slot.Acquire(request.Context(), 1); err != nil {
			WriteError(writer, WithStatus(err, http.StatusServiceUnavailable))
			return
		}
		computeResponse(request).CopyTo(writer)
	}
}

// NewRefusalHandler answers every request with the same error.
func NewRefusalHandler(statusCode int, message string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) { httpserve.WriteError(writer, statusCode, message) }
}
