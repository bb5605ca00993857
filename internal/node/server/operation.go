package server

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"reflect"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/kaldera-market/kaldera/api"
)

// What a request takes from its client's rate limit. A list costs one more for every itemsPerCost
// items that it asks for.
const (
	// costAdmission is the part of every cost that is charged before the request is parsed.
	costAdmission = 1
	costState     = 1
	costHistory   = 3
	costLedger    = 3
	// costResume is the cost of a subscription with a cursor, which may replay many updates.
	costResume    = 10
	costStatement = 50
	costMax       = 200

	itemsPerCost          = 50
	resumedRecordsPerCost = 1000
	bodyBytesPerCost      = 4 << 10
	// inlineCostMax is the cost above which a read of the state needs a worker.
	inlineCostMax = costState + 100/itemsPerCost

	// workerTimeoutDivisor is the part of the wait timeout that a request may spend in the queue for a worker.
	workerTimeoutDivisor = 5

	// requestBytesMax holds the largest ledger transaction in base64.
	requestBytesMax = 512 << 10
)

// source says what an operation reads.
type source int

const (
	fromState source = iota
	fromHistory
	fromLedger
)

var costBySource = [...]int{fromState: costState, fromHistory: costHistory, fromLedger: costLedger}

// operation describes a route of the OpenAPI document.
type operation struct {
	source source
	// pattern is the method, a space and the path.
	pattern, id, summary string
}

// sizedInput is the input of an operation whose cost depends on its parameters.
type sizedInput interface{ getExtraCost() int }

// waitingInput is the input of an operation that its client lets wait, beyond the server's own timeout.
type waitingInput interface{ getTimeout() time.Duration }

// describeOperation returns the OpenAPI entry of an operation whose response body has type O.
func describeOperation[O any](s *Server, tag string, route operation) huma.Operation {
	method, path, _ := strings.Cut(route.pattern, " ")
	describeBody := func(description, contentType string, body reflect.Type) *huma.Response {
		schema := s.api.OpenAPI().Components.Schemas.Schema(body, true, route.id)
		return &huma.Response{Description: description, Content: map[string]*huma.MediaType{contentType: {Schema: schema}}}
	}
	description := huma.Operation{
		Method: method, Path: path, OperationID: route.id, Summary: route.summary, Tags: []string{tag},
		MaxBodyBytes:    bodyBytesPerCost,
		BodyReadTimeout: -1, // admitOperation has read the body.
		Responses: map[string]*huma.Response{
			"200":     describeBody("OK", "application/json", reflect.TypeFor[O]()),
			"default": describeBody("Error", "application/problem+json", reflect.TypeFor[api.Error]()),
		},
	}
	if route.pattern == submitPattern {
		// huma would build a generic value and an error for each element of a large invalid body.
		description.MaxBodyBytes, description.SkipValidateBody = requestBytesMax, true
	}
	return description
}

// registerOperation adds a route whose parameters huma parses into I and validates.
func registerOperation[I, O any](s *Server, tag string, handle func(context.Context, *I) (O, error), route operation) {
	requestCount, requestSeconds := s.metrics.requests.WithLabelValues(route.id), s.metrics.requestSeconds
	huma.Register(s.api, describeOperation[O](s, tag, route), func(ctx context.Context, input *I) (*huma.StreamResponse, error) {
		startTime, cost := time.Now(), costBySource[route.source]
		if sized, isSized := any(input).(sizedInput); isSized {
			cost += sized.getExtraCost()
		}
		if page, isPage := any(input).(interface{ setStartStatus(NodeStatus) }); isPage {
			page.setStartStatus(s.getNodeStatus())
		}
		timeout := s.options.waitTimeout
		if waiting, isWaiting := any(input).(waitingInput); isWaiting {
			timeout += waiting.getTimeout()
		}
		var body []byte
		err := s.executeWithTimeout(ctx, timeout, route.source, cost, func(ctx context.Context) error {
			output, err := handle(ctx, input)
			if err == nil {
				body, err = s.encodeResponse(output, getRequestTarget(ctx))
			}
			return err
		})
		requestCount.Inc()
		requestSeconds.Observe(time.Since(startTime).Seconds())
		if err != nil {
			header := make(http.Header)
			return nil, huma.ErrorWithHeaders(s.recordRefusal(err, header, getRequestTarget(ctx)), header)
		}
		// The body is already encoded, so that a worker is free before a slow client reads.
		return &huma.StreamResponse{Body: func(response huma.Context) {
			_, writer := humago.Unwrap(response)
			writer.Header().Set("Content-Type", "application/json")
			s.setHeadHeader(writer.Header())                     // The operation may have waited for a block.
			_ = s.limits.writeBody(writer, getClient(ctx), body) // A write fails only if the client is gone or too slow.
		}}, nil
	})
}

func (s *Server) encodeOutput(output any) ([]byte, error) { return s.encodeResponse(output, "") }

func (s *Server) encodeResponse(output any, requestTarget string) ([]byte, error) {
	if cached, isEncoded := output.(interface{ getEncoded() []byte }); isEncoded {
		return cached.getEncoded(), nil
	}
	encoded, err := json.Marshal(output)
	return api.FormatAccountsInResponse(s.options.Genesis.ChainID, encoded, requestTarget), err
}

// executeOperation charges the client and calls attempt. While that fails with api.CodeBehind, it
// calls it again after each block, until the wait timeout.
func (s *Server) executeOperation(ctx context.Context, from source, cost int, attempt func(context.Context) error) error {
	return s.executeWithTimeout(ctx, s.options.waitTimeout, from, cost, attempt)
}

func (s *Server) executeWithTimeout(ctx context.Context, timeout time.Duration, from source, cost int, attempt func(context.Context) error) error {
	if err := s.limits.chargeClient(getClient(ctx), cost-costAdmission); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	needsWorker := from == fromHistory || (from == fromState && cost > inlineCostMax)
	for {
		_, headReplaced := s.history.GetHead()
		var err error
		if needsWorker {
			err = s.runOnWorker(ctx, s.workers, attempt)
		} else {
			err = attempt(ctx)
		}
		if !hasCode(err, api.CodeBehind) {
			return err
		}
		select {
		case <-headReplaced:
		case <-ctx.Done():
			return err
		}
	}
}

func (s *Server) runOnWorker(ctx context.Context, workers *workerPool, work func(context.Context) error) error {
	if err := s.shedRequest(ctx, true); err != nil {
		return err
	}
	queueCtx, cancel := context.WithTimeout(ctx, s.options.waitTimeout/workerTimeoutDivisor)
	defer cancel()
	acquired, err := s.work.acquireWorker(queueCtx, workers)
	if err != nil {
		return err
	}
	defer acquired.releaseWorker()
	if workers != s.lookupWorkers {
		if err := s.admitCostlyRead(queueCtx); err != nil {
			return err
		}
	}
	return work(ctx)
}

func hasCode(err error, code string) bool {
	refusal, isRefusal := errors.AsType[*api.Error](err)
	return isRefusal && refusal.Code == code
}
