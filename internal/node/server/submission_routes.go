package server

import (
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/admission"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/history"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	submitPattern = "POST /v1/transactions"
	// requestSignaturesMax keeps the verification of one request within costMax.
	requestSignaturesMax = costMax
)

// awaitableStages lists the values of until, in the order in which a transaction reaches them.
var awaitableStages = []api.Stage{api.StageQueued, api.StageMempool, api.StageIncluded, api.StagePaid, api.StageFinal}

func (s *Server) registerSubmissionRoutes() {
	registerOperation(s, ledgerTag, s.submitTransactions,
		operation{fromLedger, submitPattern, "submit-transactions", "Submit signed transactions, and get the ledger's answer"})

	schemas := s.api.OpenAPI().Components.Schemas
	body := &huma.MediaType{Schema: schemas.Schema(reflect.TypeFor[api.SubmissionRequest](), true, "")}
	s.registerWaitRoute(
		operation{pattern: "POST " + api.SubmissionsPath, id: "submit-and-wait", summary: "Submit signed transactions, and wait for their outcomes"},
		s.serveSubmission, &huma.RequestBody{Required: true, Content: map[string]*huma.MediaType{"application/json": body}})

	until := schemas.Schema(reflect.TypeFor[api.SubmissionRequest](), false, "").Properties["until"]
	s.registerWaitRoute(
		operation{pattern: "GET " + api.SubmissionsPath + "/{id}", id: "wait-for-transaction", summary: "Wait for the outcome of a transaction"},
		s.serveWait, nil,
		&huma.Param{Name: "id", In: "path", Required: true, Schema: &huma.Schema{Type: huma.TypeString}},
		&huma.Param{Name: "until", In: "query", Required: true, Schema: until})
}

// registerWaitRoute adds a route whose response is a sequence of api.SubmissionUpdate.
func (s *Server) registerWaitRoute(
	route operation, serve func(http.ResponseWriter, *http.Request) error, body *huma.RequestBody, parameters ...*huma.Param,
) {
	description := describeOperation[api.SubmissionUpdate](s, ledgerTag, route)
	description.RequestBody, description.Parameters = body, parameters
	response := description.Responses["200"]
	response.Description = "One update on each line"
	response.Content = map[string]*huma.MediaType{api.SubmissionContentType: response.Content["application/json"]}
	s.api.OpenAPI().AddOperation(&description)
	requestCount := s.metrics.requests.WithLabelValues(route.id)
	s.registerHandler(route.pattern, costAdmission, func(writer http.ResponseWriter, request *http.Request) error {
		requestCount.Inc()
		if _, err := s.getServingStatus(); err != nil {
			return err
		}
		if err := s.shedRequest(request.Context(), false); err != nil {
			return err
		}
		release, err := s.limits.admitWait(getClient(request.Context()))
		if err != nil {
			return err
		}
		defer release()
		defer s.limits.holdConnection()()
		return serve(writer, request)
	}, parameters...)
}

func validateUntil(location string, until api.Stage) error {
	if !slices.Contains(awaitableStages, until) {
		return render.NewError(api.CodeInvalidRequest, "%s.until is %.40q, expected one of %v", location, until, awaitableStages)
	}
	return nil
}

func (s *Server) serveSubmission(writer http.ResponseWriter, request *http.Request) error {
	if expected := request.Header.Get(api.GenesisHeader); expected != "" && !strings.EqualFold(expected, s.genesisHash.String()) {
		return render.NewError(api.CodeOtherExchange, "header %s is %.64q, but this node has genesis %s; nothing was submitted", api.GenesisHeader, expected, s.genesisHash)
	}
	body, err := s.readSubmissionRequest(writer, request)
	if err != nil {
		return err
	}
	receipts, err := s.forwardTransactions(request.Context(), body.Transactions, true)
	if err != nil {
		return err
	}
	if err := s.streamUpdates(writer, request, newReceiptWaits(receipts), body.Until); err != nil {
		return render.NewWaitError(err)
	}
	return nil
}

func (s *Server) readSubmissionRequest(writer http.ResponseWriter, request *http.Request) (body api.SubmissionRequest, err error) {
	sender := getClient(request.Context())
	if cost := computeBodyCost(request); cost > 0 {
		if err := s.limits.chargeClient(sender, cost); err != nil {
			return body, err
		}
	}
	uploadErr := s.limits.uploads.ServeUpload(writer, request, sender.key, requestBytesMax, func(buffered *http.Request) {
		err = json.UnmarshalRead(buffered.Body, &body, json.RejectUnknownMembers(true))
	})
	switch {
	case uploadErr != nil:
		return body, convertUploadError(uploadErr)
	case err != nil:
		return body, render.NewError(api.CodeInvalidRequest, "body is malformed: %.200s", err)
	default:
		return body, validateUntil("body", body.Until)
	}
}

func (s *Server) serveWait(writer http.ResponseWriter, request *http.Request) error {
	waits := make([]transactionWait, 1)
	if err := ledger.DecodeHex("path.id", waits[0].id[:], []byte(request.PathValue("id"))); err != nil {
		return render.NewError(api.CodeInvalidRequest, "%v", err)
	}
	until := api.Stage(request.URL.Query().Get("until"))
	if err := validateUntil("query", until); err != nil {
		return err
	}
	return s.streamUpdates(writer, request, waits, until)
}

// forwardTransactions decodes the transactions of one request and queues them for the ledger.
func (s *Server) forwardTransactions(ctx context.Context, encoded [][]byte, waitsForMempool bool) ([]forwarder.Receipt, error) {
	if len(encoded) == 0 || len(encoded) > api.SubmitTransactionsMax {
		return nil, render.NewError(api.CodeInvalidRequest,
			"body.transactions has %d entries, expected 1 to %d", len(encoded), api.SubmitTransactionsMax)
	}
	sender := getClient(ctx)
	request := forwarder.Request{ClientKey: sender.key, WaitsForMempool: waitsForMempool, ReplacesHeld: s.getNodeStatus().State != api.StateLive}
	for index := range encoded {
		transaction, err := forwarder.DecodeTransaction(encoded[index])
		if err != nil {
			return nil, render.NewError(api.CodeInvalidRequest, "transactions[%d]: %v; nothing was submitted", index, err)
		}
		request.Transactions = append(request.Transactions, transaction)
	}
	if err := s.admitTransactions(sender, &request); err != nil {
		return nil, err
	}
	s.gateway.Activate()
	receipts, err := s.enqueueRequest(ctx, sender, request)
	switch {
	case err == nil:
		return receipts, nil
	case errors.Is(err, ctx.Err()):
		return nil, newLedgerUnavailableError()
	default:
		return nil, render.NewError(api.CodeOverloaded, "%v, so nothing was submitted; retry or use another node", err)
	}
}

// enqueueRequest is Forwarder.Submit with the signatures verified in a batch.
func (s *Server) enqueueRequest(ctx context.Context, sender client, request forwarder.Request) ([]forwarder.Receipt, error) {
	if !slices.ContainsFunc(request.Transactions, func(transaction *forwarder.Transaction) bool { return !s.gateway.Forwarder.IsHeld(transaction) }) {
		return s.gateway.Forwarder.Submit(request)
	}
	type result struct {
		receipts []forwarder.Receipt
		err      error
	}
	results := make(chan result, 1)
	handle := func(receipts []forwarder.Receipt, err error) {
		s.chargeForgeries(sender, receipts)
		results <- result{receipts, err}
	}
	if err := s.gateway.Forwarder.Enqueue(ctx, request, handle); err != nil {
		return nil, err
	}
	select {
	case submitted := <-results:
		return submitted.receipts, submitted.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// admitTransactions applies the limits of the client and of the node. They count only the transactions that the node
// does not hold yet, so that a client which repeats its requests in an overload does not lock itself out.
func (s *Server) admitTransactions(sender client, request *forwarder.Request) error {
	signatureCount, orderBytes, urgentBytes, urgentSignatureCount := 0, 0, 0, 0
	for _, transaction := range request.Transactions {
		if s.gateway.Forwarder.IsHeld(transaction) {
			continue
		}
		if signatureCount += transaction.CountSignatures(); transaction.IsUrgent {
			urgentBytes, urgentSignatureCount = urgentBytes+transaction.WorkBytes, urgentSignatureCount+transaction.CountSignatures()
		} else {
			orderBytes += transaction.WorkBytes
		}
	}
	if signatureCount > requestSignaturesMax {
		return render.NewError(api.CodeTooLarge, "the transactions have %d signatures, the maximum is %d", signatureCount, requestSignaturesMax)
	}
	last := request.Transactions[len(request.Transactions)-1]
	// A no-op lowers no risk, so it carries no order.
	carriesOrders := last.IsUrgent && slices.ContainsFunc(last.Signed.Transaction.Operations, func(operation ledger.Operation) bool { return !isNoOp(operation) })
	switch err := s.checkForgeries(sender); {
	case signatureCount == 0:
		return nil
	case err != nil:
		return err
	case !last.IsUrgent || (orderBytes > 0 && !carriesOrders):
		request.IsDeferrable = true
		return s.admitOrderRequest(sender, orderBytes+urgentBytes)
	case orderBytes > 0:
		// A client's cancels cannot use up what its withdrawal or its cancellation of all orders needs.
		overdraftBytes := float64(admission.OverdraftBytes)
		if slices.ContainsFunc(last.Signed.Transaction.Operations, isWithdrawOrCancelAll) {
			overdraftBytes *= 2
		}
		if err := s.admitOrders(sender, orderBytes, overdraftBytes); err != nil {
			return err
		}
	}
	return s.admitUrgent(sender, urgentSignatureCount, urgentBytes, 0, last)
}

// isWithdrawOrCancelAll reports whether operation withdraws or cancels all orders, which a trader rarely needs to repeat.
func isWithdrawOrCancelAll(operation ledger.Operation) bool {
	decoded, _ := (&history.Request{Payload: operation.Data}).DecodeOperation(ledger.Address{})
	switch decoded.(type) {
	case protocol.Withdraw, protocol.CancelAll:
		return true
	default:
		return false
	}
}

func isNoOp(operation ledger.Operation) bool {
	decoded, _ := protocol.DecodeOperation(operation.Data)
	_, found := decoded.(protocol.NoOp)
	return found
}

type submitInput struct{ Body submitRequest }

// submitRequest refuses unknown fields itself, because huma does not validate this body.
type submitRequest api.SubmitRequest

// UnmarshalJSON implements json.Unmarshaler.
func (r *submitRequest) UnmarshalJSON(encoded []byte) error {
	return json.Unmarshal(encoded, (*api.SubmitRequest)(r), json.RejectUnknownMembers(true))
}

func (s *Server) submitTransactions(ctx context.Context, input *submitInput) (response api.SubmitResponse, err error) {
	receipts, err := s.forwardTransactions(ctx, input.Body.Transactions, false)
	for _, receipt := range receipts {
		result := s.waitForResult(ctx, receipt)
		if result.Code == "" {
			return api.SubmitResponse{}, newLedgerUnavailableError()
		}
		response.Results = append(response.Results, result)
	}
	return response, err
}

// waitForResult returns receipt.GetResult once the ledger has answered or ctx has ended.
func (s *Server) waitForResult(ctx context.Context, receipt forwarder.Receipt) ledger.SubmitResult {
	changed := wait.NewSignal()
	defer s.gateway.Watchers.Watch(receipt.GetTransaction().ID, changed.Send)()
	for {
		if result := receipt.GetResult(); result.Code != "" || !changed.Receive(ctx) {
			return result
		}
	}
}
