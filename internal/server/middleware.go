package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/httpserve"
	"github.com/kaldera-market/kaldera/internal/server/render"
)

// contentSecurityPolicy lets the page load from and talk to its own origin only, since it holds keys.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; " +
	"font-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

const validationErrorsReportedMax = 4

type clientContextKey struct{}

// serveRequest sets the headers that every response has, identifies the client and routes the request.
func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("X-Content-Type-Options", "nosniff")
	// Any origin may call the API: its data is public, and a transaction carries its own signature.
	if strings.HasPrefix(request.URL.Path, "/v1/") || request.URL.Path == "/openapi.json" {
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Cache-Control", "no-store")
		if request.Method == http.MethodOptions {
			header.Set("Access-Control-Allow-Headers", "Content-Type")
			header.Set("Access-Control-Max-Age", "86400")
			writer.WriteHeader(http.StatusNoContent)
			return
		}
	}
	ctx := context.WithValue(request.Context(), clientContextKey{}, s.limits.identifyClient(request))
	s.mux.ServeHTTP(writer, request.WithContext(ctx))
}

func getClient(ctx context.Context) client { return ctx.Value(clientContextKey{}).(client) }

// registerHandler adds a route that huma does not serve.
func (s *Server) registerHandler(pattern string, cost int, serve func(http.ResponseWriter, *http.Request) error) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		err := s.limits.chargeClient(getClient(request.Context()), cost)
		if err == nil {
			err = serve(writer, request)
		}
		if err != nil {
			s.writeRefusal(writer, err)
		}
	})
}

// admitOperation is the huma middleware that charges for a request and its body before they are
// parsed, so that invalid requests count too.
func (s *Server) admitOperation(ctx huma.Context, next func(huma.Context)) {
	request, writer := humago.Unwrap(ctx)
	bodyBytes := request.ContentLength
	if bodyBytes < 0 || bodyBytes > requestBytesMax {
		bodyBytes = requestBytesMax
	}
	sender := getClient(request.Context())
	if err := s.limits.chargeClient(sender, costAdmission+int(bodyBytes)/bodyBytesPerCost); err != nil {
		s.writeRefusal(writer, err)
		return
	}
	err := s.limits.uploads.ServeUpload(writer, request, sender.key, ctx.Operation().MaxBodyBytes, func(buffered *http.Request) {
		request.Body = buffered.Body
		next(huma.WithContext(ctx, buffered.Context()))
	})
	if err != nil {
		s.writeRefusal(writer, convertUploadError(err))
	}
}

func convertUploadError(err error) error {
	if tooLarge, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return render.NewError(api.CodeTooLarge, "request body exceeds the limit of %d bytes", tooLarge.Limit)
	}
	if errors.Is(err, httpserve.ErrEvicted) {
		return render.NewError(api.CodeOverloaded, "%v", httpserve.ErrEvicted)
	}
	return render.NewError(api.CodeInvalidRequest, "request body is malformed or did not arrive in time")
}

func (s *Server) writeRefusal(writer http.ResponseWriter, err error) {
	refusal := s.recordRefusal(err, writer.Header())
	writer.Header().Set("Content-Type", refusal.ContentType(""))
	writer.WriteHeader(refusal.Status)
	_ = json.NewEncoder(writer).Encode(refusal) // A write fails only if the client is gone.
}

// recordRefusal counts err, adds its response headers to header and returns its response body.
func (s *Server) recordRefusal(err error, header http.Header) *api.Error {
	refusal, isExpected := errors.AsType[*api.Error](err)
	if !isExpected {
		s.options.Logger.Error("API request failed", "error", err)
		refusal = render.NewError(api.CodeInternal, "the request failed; the node's log has the cause")
	}
	if refusal.Status == http.StatusTooManyRequests || refusal.Status == http.StatusServiceUnavailable {
		header.Set("Retry-After", "1")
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
