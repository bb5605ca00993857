package service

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
)

const (
	jsonRequestBytesMax    = 4 << 10
	costlyResponseBytesMax = 64 << 20
)

// statusError is an error with the HTTP status that reports it.
type statusError struct {
	error
	statusCode int
}

func newStatusError(statusCode int, format string, arguments ...any) error {
	return &statusError{fmt.Errorf(format, arguments...), statusCode}
}

// newBadRequest blames err on the client.
func newBadRequest(err error) error {
	if tooLarge, found := errors.AsType[*http.MaxBytesError](err); found {
		return newStatusError(http.StatusRequestEntityTooLarge, "request body exceeds %d bytes", tooLarge.Limit)
	}
	if errors.Is(err, httpserve.ErrEvicted) {
		return &statusError{err, http.StatusServiceUnavailable}
	}
	return &statusError{err, http.StatusBadRequest}
}

func writeError(writer http.ResponseWriter, err error) {
	statusCode := http.StatusInternalServerError
	if withStatus, found := errors.AsType[*statusError](err); found {
		statusCode = withStatus.statusCode
	} else if errors.Is(err, store.ErrNotFound) {
		statusCode = http.StatusNotFound
	} else if isLeadershipError(err) {
		statusCode = http.StatusServiceUnavailable
	}
	httpserve.WriteError(writer, statusCode, err.Error())
}

func setBinaryContentType(writer http.ResponseWriter) {
	writer.Header().Set("Content-Type", "application/octet-stream")
	writer.Header().Set("X-Content-Type-Options", "nosniff")
}

// writeBytes answers with err if it is not nil, and otherwise with content.
func writeBytes(writer http.ResponseWriter, content []byte, err error) {
	if err != nil {
		writeError(writer, err)
		return
	}
	setBinaryContentType(writer)
	_, _ = writer.Write(content) // A write fails only if the client is gone.
}

// handleJSON answers each request with the result of compute.
func handleJSON[Result any](compute func(*http.Request) (Result, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		if result, err := compute(request); err != nil {
			writeError(writer, err)
		} else {
			httpserve.WriteJSON(writer, http.StatusOK, result)
		}
	}
}

// handleCostlyJSON is handleJSON for a query that takes milliseconds. Such queries share a few slots:
// they would take the cores from admission, and a block waits for all that have begun to read the disk.
// The responses that wait for their clients share costlyResponseBytesMax.
func handleCostlyJSON[Result any](slots *semaphore.Weighted, compute func(*http.Request) (Result, error)) http.HandlerFunc {
	responses := httpserve.NewBudget(costlyResponseBytesMax)
	encodeResult := func(request *http.Request) ([]byte, error) {
		if err := slots.Acquire(request.Context(), 1); err != nil {
			return nil, &statusError{err, http.StatusServiceUnavailable}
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
			writeError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
		_ = responses.WriteDownload(writer, getClient(request).key, len(encoded), func(output io.Writer) error { // A failure closes the connection.
			_, err := output.Write(encoded)
			return err
		})
	}
}

func decodeJSONRequest[Body any](request *http.Request) (body Body, err error) {
	decoder := json.NewDecoder(http.MaxBytesReader(nil, request.Body, jsonRequestBytesMax))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		return body, newBadRequest(fmt.Errorf("decode the request body: %w", err))
	}
	return body, nil
}

// parseUintParameter parses a path or query parameter. Empty text yields defaultValue.
func parseUintParameter(name, text string, defaultValue uint64) (uint64, error) {
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, newStatusError(http.StatusBadRequest, "%s is %.40q, expected an unsigned 64-bit integer", name, text)
	}
	return value, nil
}
