package server

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/httpserve"
)

const (
	validationErrorsReportedMax = 4
	retryAfterMsMin             = 500
	retryAfterMsMax             = 2000
)

func drawRetryAfterMs() uint64 {
	return retryAfterMsMin + rand.Uint64N(retryAfterMsMax-retryAfterMsMin)
}

func convertUploadError(err error) error {
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return render.NewError(api.CodeTooLarge, "request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	if errors.Is(err, httpserve.ErrEvicted) {
		return render.NewError(api.CodeOverloaded, "%v", httpserve.ErrEvicted)
	}
	return render.NewError(api.CodeOverloaded, "the request body did not arrive whole and in time, or the node is stopping; send it again")
}

func (s *Server) writeRefusal(writer http.ResponseWriter, err error) {
	refusal := s.recordRefusal(err, writer.Header(), "")
	writer.Header().Set("Content-Type", refusal.ContentType(""))
	writer.WriteHeader(refusal.Status)
	_ = json.NewEncoder(writer).Encode(refusal) // A write fails only if the client is gone.
}

// recordRefusal counts err, adds its response headers to header and returns its response body.
func (s *Server) recordRefusal(err error, header http.Header, requestTarget string) *api.Error {
	refusal, isExpected := errors.AsType[*api.Error](err)
	if !isExpected {
		s.options.Logger.Error("API request failed", "error", err)
		refusal = render.NewError(api.CodeInternal, "the request failed; the node's log has the cause")
	}
	if refusal.Status == http.StatusTooManyRequests || refusal.Status == http.StatusServiceUnavailable {
		refusal.RetryAfterMs = cmp.Or(refusal.RetryAfterMs, drawRetryAfterMs())
		header.Set("Retry-After", strconv.FormatUint((refusal.RetryAfterMs+999)/1000, 10))
	}
	if detail := string(api.FormatAccountsInResponse(s.options.Genesis.ChainID, []byte(refusal.Detail), requestTarget)); detail != refusal.Detail {
		refusal = new(*refusal)
		refusal.Detail = detail
	}
	s.metrics.errors.WithLabelValues(refusal.Code).Inc()
	return refusal
}

// Package variables are huma's only way to set its error type and the nullability of arrays.
func init() {
	huma.DefaultArrayNullable = false
	huma.NewError = newValidationError
}

// newValidationError converts huma's refusal of a request. It never repeats a request body.
func newValidationError(status int, message string, causes ...error) huma.StatusError {
	for _, cause := range causes[:min(len(causes), validationErrorsReportedMax)] {
		if detail, isDetail := errors.AsType[*huma.ErrorDetail](cause); isDetail {
			message += fmt.Sprintf("; %.80s: %.200s", detail.Location, detail.Message)
		}
	}
	if status == http.StatusRequestEntityTooLarge {
		return render.NewError(api.CodeTooLarge, "%s", message)
	}
	return render.NewError(api.CodeInvalidRequest, "%s", message)
}
