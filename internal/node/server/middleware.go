package server

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/admission"
)

// contentSecurityPolicy lets the page load from and talk to its own origin only, since it holds keys.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' data:; " +
	"font-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

type clientContextKey struct{}

// serveRequest sets the headers that every response has, identifies the client and routes the request.
func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	header := writer.Header()
	header.Set("X-Content-Type-Options", "nosniff")
	if s.isSignerOverloaded() {
		header.Set("Connection", "close")
	}
	// Any origin may call the API: its data is public, and a transaction carries its own signature.
	if strings.HasPrefix(request.URL.Path, "/v1/") || request.URL.Path == "/openapi.json" {
		header.Set("Access-Control-Allow-Origin", "*")
		header.Set("Access-Control-Expose-Headers", api.HeadHeader)
		header.Set("Cache-Control", "no-store")
		s.setHeadHeader(header)
		if request.Method == http.MethodOptions {
			header.Set("Access-Control-Allow-Headers", "Content-Type, "+api.GenesisHeader)
			header.Set("Access-Control-Max-Age", "86400")
			writer.WriteHeader(http.StatusNoContent)
			return
		}
	}
	ctx := context.WithValue(request.Context(), clientContextKey{}, s.limits.identifyClient(request))
	if s.options.Genesis.ChainID.IsEVM() {
		ctx = context.WithValue(ctx, targetContextKey{}, request.URL.Path+"?"+request.URL.RawQuery)
	}
	s.mux.ServeHTTP(writer, request.WithContext(ctx))
}

type targetContextKey struct{}

// getRequestTarget returns the request's path and query on an EVM chain, and "" on another.
func getRequestTarget(ctx context.Context) string {
	target, _ := ctx.Value(targetContextKey{}).(string)
	return target
}

func getClient(ctx context.Context) client { return ctx.Value(clientContextKey{}).(client) }

// registerHandler adds a route that huma does not serve.
func (s *Server) registerHandler(pattern string, cost int, serve func(http.ResponseWriter, *http.Request) error, parameters ...*huma.Param) {
	s.mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		err := s.limits.chargeClient(getClient(request.Context()), cost)
		if err == nil && strings.Contains(pattern, "/v1/") {
			err = validateQuery(request.URL.RawQuery, parameters)
		}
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
	sender := getClient(request.Context())
	err := s.limits.chargeClient(sender, costAdmission+computeBodyCost(request))
	if err == nil && request.URL.Path != "/v1/status" {
		err = cmp.Or(s.admitRead(ctx, sender), s.shedRequest(request.Context(), false))
	}
	if err == nil {
		err = validateQuery(request.URL.RawQuery, ctx.Operation().Parameters)
	}
	if err != nil {
		s.writeRefusal(writer, err)
		return
	}
	err = s.limits.uploads.ServeUpload(writer, request, sender.key, ctx.Operation().MaxBodyBytes, func(buffered *http.Request) {
		request.Body = buffered.Body
		next(huma.WithContext(ctx, buffered.Context()))
	})
	if err != nil {
		s.writeRefusal(writer, convertUploadError(err))
	}
}

// admitRead refuses the read that precedes an order together with the order. An order that was never signed costs one
// request less, and leaves no gap in its lane.
func (s *Server) admitRead(ctx huma.Context, sender client) error {
	if ctx.Operation().OperationID == preflightOperationID && ctx.Query("market") != "" {
		if err := s.admitOrderRequest(sender, 0); err != nil {
			return err
		}
	}
	return s.admitWork(admission.ClassRead, sender, 1, 0)
}

func computeBodyCost(request *http.Request) int {
	if request.ContentLength < 0 || request.ContentLength > requestBytesMax {
		return requestBytesMax / bodyBytesPerCost
	}
	return int(request.ContentLength) / bodyBytesPerCost
}
