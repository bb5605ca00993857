package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// stageReport is what one line of a submission's response, or one statement of a trader stream, told a trader about one transaction.
type stageReport struct {
	api.AsOf
	Host            string      `json:"host"`
	ReceivedMs      int64       `json:"received_ms"`
	ID              ledger.Hash `json:"id"`
	Stage           api.Stage   `json:"stage"`
	InclusionHeight uint64      `json:"inclusion_height,omitempty"`
	IsStreamed      bool        `json:"is_streamed,omitempty"`
	// LedgerState and Sender are set in the copy that probeMempool records.
	LedgerState ledgerapi.TransactionState `json:"ledger_state,omitempty"`
	Sender      ledger.Address             `json:"sender,omitzero"`
}

// stageTransport records the responses to submissions, and the trader streams, as the client reads them.
type stageTransport struct {
	http.Transport
	recorder *recorder
	// refusesStreams imitates a proxy without WebSockets, so that the client submits over HTTP.
	refusesStreams bool
}

func (r *recorder) newTraderHTTPClient(refusesStreams bool) *http.Client {
	return &http.Client{Transport: &stageTransport{http.Transport{MaxIdleConnsPerHost: r.traderCount}, r, refusesStreams}}
}

// RoundTrip implements http.RoundTripper.
func (t *stageTransport) RoundTrip(httpRequest *http.Request) (*http.Response, error) {
	isStream := httpRequest.URL.Path == traderstream.Path
	if isStream && t.refusesStreams {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody, Request: httpRequest}, nil
	}
	if httpRequest.URL.Path == api.SubmissionsPath && httpRequest.GetBody != nil {
		t.recordSenders(httpRequest)
	}
	httpResponse, err := t.Transport.RoundTrip(httpRequest)
	if err != nil {
		return nil, err
	}
	if connection, isUpgraded := httpResponse.Body.(io.ReadWriteCloser); isStream && isUpgraded {
		httpResponse.Body = &streamObserver{ReadWriteCloser: connection, recorder: t.recorder, host: httpRequest.URL.Host, inclusionHeights: map[uint64]uint64{}}
	} else if httpResponse.StatusCode == http.StatusOK && strings.HasPrefix(httpRequest.URL.Path, api.SubmissionsPath) {
		httpResponse.Body = &stageReader{ReadCloser: httpResponse.Body, recorder: t.recorder, host: httpRequest.URL.Host}
	}
	return httpResponse, nil
}

// recordSenders skips what it cannot decode, which leaves checkStages without an excuse for that transaction.
func (t *stageTransport) recordSenders(httpRequest *http.Request) {
	var submission api.SubmissionRequest
	if body, err := httpRequest.GetBody(); err != nil || json.NewDecoder(body).Decode(&submission) != nil {
		return
	}
	for _, encoded := range submission.Transactions {
		if signed, err := ledger.DecodeSignedTransaction(encoded); err == nil {
			t.recorder.recordSender(signed)
		}
	}
}

// recordSender returns the id of signed.
func (r *recorder) recordSender(signed *ledger.SignedTransaction) ledger.Hash {
	id := signed.ComputeID()
	r.senders.Store(id, signed.Transaction.Sender)
	return id
}

type stageReader struct {
	io.ReadCloser
	recorder    *recorder
	host        string
	partialLine []byte
}

func (s *stageReader) Read(buffer []byte) (int, error) {
	byteCount, err := s.ReadCloser.Read(buffer)
	for part := range bytes.Lines(buffer[:byteCount]) {
		s.partialLine = append(s.partialLine, part...)
		if part[len(part)-1] == '\n' {
			s.recorder.recordLine(stageReport{Host: s.host}, s.partialLine)
			s.partialLine = nil
		}
	}
	return byteCount, err
}

// decodeUpdate turns an invalid line into one transaction without a stage, which checkStages refuses.
func decodeUpdate(line []byte) (update api.SubmissionUpdate) {
	lacksInclusion := func(progress api.TransactionProgress) bool {
		return progress.Outcome != nil && progress.Outcome.Inclusion == nil
	}
	if json.Unmarshal(line, &update) != nil || slices.ContainsFunc(update.Transactions, lacksInclusion) {
		return api.SubmissionUpdate{Transactions: []api.TransactionProgress{{}}}
	}
	return update
}

// recordLine records a copy of report for each transaction of one line of a submission.
func (r *recorder) recordLine(report stageReport, line []byte) {
	update := decodeUpdate(line)
	for _, progress := range update.Transactions {
		report.AsOf, report.ID, report.Stage, report.InclusionHeight = update.AsOf, progress.ID, progress.Stage, 0
		if progress.Outcome != nil {
			report.InclusionHeight = progress.Outcome.Inclusion.Height
		}
		r.recordStage(report)
	}
}

func (r *recorder) recordStage(report stageReport) {
	report.ReceivedMs = r.getElapsedMs()
	r.writeEntry(entry{Stage: &report})
	if report.Stage == api.StageMempool {
		select {
		case r.mempoolReports <- report:
		default:
		}
	}
}

// probeMempool asks the ledger about a sample of the transactions that a gateway has just reported as admitted.
func (r *recorder) probeMempool(ctx context.Context) {
	for wait.Sleep(ctx, replicaPollInterval) {
		select {
		case <-ctx.Done():
		case report := <-r.mempoolReports:
			if state, err := r.fetchLedgerState(ctx, report.ID); err == nil {
				report.LedgerState, report.ReceivedMs = state, r.getElapsedMs()
				sender, _ := r.senders.Load(report.ID)
				report.Sender, _ = sender.(ledger.Address)
				r.writeEntry(entry{Stage: &report})
			}
		}
	}
}

// fetchLedgerState returns the ledger's state of transaction id. On an EVM chain each deriver has its own mempool, so the
// transaction is unknown only if every deriver says so.
func (r *recorder) fetchLedgerState(ctx context.Context, id ledger.Hash) (_ ledgerapi.TransactionState, failure error) {
	if r.evm == nil {
		status, err := r.ledger.GetTransactionStatus(ctx, id)
		return status.State, err
	}
	for _, deriver := range r.replicas {
		status, err := deriver.GetTransactionStatus(ctx, id)
		if err == nil && status.State != ledgerapi.StateUnknown {
			return status.State, nil
		}
		failure = errors.Join(failure, err)
	}
	return ledgerapi.StateUnknown, failure
}
