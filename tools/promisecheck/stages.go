package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// stageReport is what one line of a submission's response told a trader about one transaction.
type stageReport struct {
	api.AsOf
	Host            string      `json:"host"`
	ReceivedMs      int64       `json:"received_ms"`
	ID              ledger.Hash `json:"id"`
	Stage           api.Stage   `json:"stage"`
	InclusionHeight uint64      `json:"inclusion_height,omitempty"`
	// LedgerState is set in the copy that probeMempool records.
	LedgerState ledgerapi.TransactionState `json:"ledger_state,omitempty"`
}

// stageTransport records the responses to submissions as the client reads them.
type stageTransport struct {
	http.Transport
	recorder *recorder
}

func (r *recorder) newTraderHTTPClient() *http.Client {
	return &http.Client{Transport: &stageTransport{http.Transport{MaxIdleConnsPerHost: r.traderCount}, r}}
}

// RoundTrip implements http.RoundTripper.
func (t *stageTransport) RoundTrip(httpRequest *http.Request) (*http.Response, error) {
	httpResponse, err := t.Transport.RoundTrip(httpRequest)
	if err == nil && httpResponse.StatusCode == http.StatusOK && strings.HasPrefix(httpRequest.URL.Path, api.SubmissionsPath) {
		httpResponse.Body = &stageReader{ReadCloser: httpResponse.Body, recorder: t.recorder, host: httpRequest.URL.Host}
	}
	return httpResponse, err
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
			s.recordStages(s.partialLine)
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

func (s *stageReader) recordStages(line []byte) {
	r, update := s.recorder, decodeUpdate(line)
	for _, progress := range update.Transactions {
		report := stageReport{AsOf: update.AsOf, Host: s.host, ReceivedMs: r.getElapsedMs(), ID: progress.ID, Stage: progress.Stage}
		if progress.Outcome != nil {
			report.InclusionHeight = progress.Outcome.Inclusion.Height
		}
		r.writeEntry(entry{Stage: &report})
		if report.Stage == api.StageMempool {
			select {
			case r.mempoolReports <- report:
			default:
			}
		}
	}
}

// probeMempool asks the ledger about a sample of the transactions that a gateway has just reported as admitted.
func (r *recorder) probeMempool(ctx context.Context) {
	for wait.Sleep(ctx, replicaPollInterval) {
		select {
		case <-ctx.Done():
		case report := <-r.mempoolReports:
			if status, err := r.ledger.GetTransactionStatus(ctx, report.ID); err == nil {
				report.LedgerState, report.ReceivedMs = status.State, r.getElapsedMs()
				r.writeEntry(entry{Stage: &report})
			}
		}
	}
}
