package server

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strings"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/node/server/stream"
	"github.com/kaldera-market/kaldera/internal/util/panics"
	"github.com/kaldera-market/kaldera/protocol"
)

func (s *Server) registerRoutes() {
	s.api = newHumaAPI(s.mux)
	s.api.UseMiddleware(s.admitOperation)
	schemas := s.api.OpenAPI().Components.Schemas
	schemas.RegisterTypeAlias(reflect.TypeFor[protocol.Parameters](), reflect.TypeFor[map[string]uint64]())
	schemas.RegisterTypeAlias(reflect.TypeFor[encodedBook](), reflect.TypeFor[api.Book]())
	s.registerNodeRoutes()
	s.registerBlockRoutes()
	s.registerMarketRoutes()
	s.registerAccountRoutes()
	s.registerLookupRoutes()
	s.registerReceiptRoute()
	s.registerCustodyRoutes()
	s.registerCheckpointRoutes()
	s.registerLedgerRoutes()
	s.registerSubmissionRoutes()
	s.registerCoinGeckoRoutes()
	s.registerStreamRoute()
	s.registerTraderStreamRoute()
	correctSchemas(schemas)

	encodeDocument := sync.OnceValues(func() ([]byte, error) { return json.Marshal(s.api.OpenAPI()) })
	s.registerHandler("GET /openapi.json", costHistory, func(writer http.ResponseWriter, _ *http.Request) error {
		document, err := encodeDocument()
		if err == nil {
			writer.Header().Set("Content-Type", "application/json")
			_, _ = writer.Write(document) // A write fails only if the client is gone.
		}
		return err
	})
	if s.options.Metrics != nil {
		s.registerHandler("GET /metrics", costHistory, func(writer http.ResponseWriter, request *http.Request) error {
			// The handler admits few requests at once, so it must not wait for a client to read.
			buffered := &bufferedResponse{ResponseWriter: writer}
			s.options.Metrics.ServeHTTP(buffered, request)
			_ = s.limits.writeBody(writer, getClient(request.Context()), buffered.body) // It fails only if the client is gone or too slow.
			return nil
		})
	}
	s.registerHandler("/", costState, s.servePage)
}

// bufferedResponse collects the body of a response instead of sending it.
type bufferedResponse struct {
	http.ResponseWriter
	body []byte
}

func (r *bufferedResponse) Write(content []byte) (int, error) {
	r.body = append(r.body, content...)
	return len(content), nil
}

func (s *Server) registerStreamRoute() {
	description := describeOperation[api.StreamMessage](s, "Streams", operation{
		pattern: "GET " + api.StreamPath, id: "open-stream", summary: "WebSocket: send x-client-message, receive StreamMessage",
	})
	description.Responses = map[string]*huma.Response{
		"101":     description.Responses["200"],
		"default": description.Responses["default"],
	}
	clientMessage := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[api.StreamRequest](), false, "")
	description.Extensions = map[string]any{"x-client-message": clientMessage}
	s.api.OpenAPI().AddOperation(&description)
	s.registerHandler("GET "+api.StreamPath, costState, s.serveStream)
}

// checkUpgrade returns an error unless the node can serve request as a WebSocket.
func (s *Server) checkUpgrade(request *http.Request) error {
	if _, err := s.getServingStatus(); err != nil {
		return err
	}
	if !request.ProtoAtLeast(1, 1) || !strings.EqualFold(request.Header.Get("Upgrade"), "websocket") ||
		!strings.Contains(strings.ToLower(strings.Join(request.Header.Values("Connection"), ",")), "upgrade") {
		return render.NewError(api.CodeUpgradeRequired, "%s is a WebSocket, but the request asks for no upgrade; "+
			"a reverse proxy must use HTTP/1.1 and forward the Upgrade and Connection headers", request.URL.Path)
	}
	return nil
}

func (s *Server) serveStream(writer http.ResponseWriter, request *http.Request) error {
	if err := s.checkUpgrade(request); err != nil {
		return err
	}
	sender := getClient(request.Context())
	release, err := s.limits.admitSubscriber(sender)
	if err != nil {
		return err
	}
	connection, err := stream.Accept(writer, request, sender.key, func(isCostly bool) error {
		if isCostly {
			return s.limits.chargeClient(sender, costResume)
		}
		return s.limits.chargeClient(sender, costState)
	}, func() bool { return s.limits.valueRate.tryCharge(sender, costValueRead) })
	if err != nil {
		release()
		return nil //nolint:nilerr // Accept has answered.
	}
	connection.ChargeRecords = func(recordCount int) error { return s.limits.chargeClient(sender, recordCount/resumedRecordsPerCost) }
	connection.ChargeBytes = func(ctx context.Context, byteCount, firstCopyBytes int) error {
		if firstCopyBytes > 0 && s.isFeedCurrent() {
			byteCount -= firstCopyBytes - firstCopyBytes/firstCopyDivisor
		}
		return s.limits.waitForStreamRate(ctx, sender, byteCount)
	}
	connection.Account = workAccount{s.work, sender}
	// Returning frees the stack, the buffers and the headers of the request.
	go panics.CatchAndLog(s.options.Logger, "serve a stream", func() {
		defer release()
		s.serveSubscriber(sender, connection)
	})
	return nil
}

func (s *Server) serveSubscriber(sender client, connection *stream.Connection) {
	defer s.limits.holdConnection()()
	s.metrics.subscribers.Inc()
	defer s.metrics.subscribers.Dec()
	cause := s.hub.ServeConnection(context.WithValue(s.lifetime, clientContextKey{}, sender), connection, s.watchTransaction)
	if errors.Is(cause, stream.ErrSlowSubscriber) {
		s.metrics.slowSubscribers.Inc()
	}
}
