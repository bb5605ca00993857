package server

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/kaldera-market/kaldera/evm/internal/store"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

func (s *server) postTransactions(request *http.Request) ([]byte, error) {
	body, err := io.ReadAll(http.MaxBytesReader(nil, request.Body, ledgerapi.SubmissionBytesMax))
	if err != nil {
		return nil, newBadRequest(fmt.Errorf("read a submission of at most %d bytes: %w", ledgerapi.SubmissionBytesMax, err))
	}
	transactions, err := ledgerapi.SplitSubmission(body)
	if err != nil {
		return nil, newBadRequest(err)
	}
	results := make([]ledger.SubmitResult, len(transactions))
	for index, encoded := range transactions {
		// A pending transaction aliases its input, which must not keep the whole body in memory.
		signed, err := ledger.DecodeSignedTransaction(append([]byte(nil), encoded...))
		if err != nil {
			results[index] = ledger.SubmitResult{Code: ledger.SubmitMalformed, Message: err.Error()}
		} else if results[index], err = s.mempool.SubmitTransaction(signed); err != nil {
			return nil, err
		}
	}
	if request.URL.Query().Get("results") == ledgerapi.CompactResults {
		return ledgerapi.EncodeCompactResults(results), nil
	}
	return ledgerapi.EncodeResults(results), nil
}

func (s *server) postCertificates(request *http.Request) (status ledgerapi.RelayStatus, err error) {
	const bodyBytesMax = 16 << 10
	var signatures []ledger.Signature
	if err = json.NewDecoder(http.MaxBytesReader(nil, request.Body, bodyBytesMax)).Decode(&signatures); err == nil {
		err = s.mempool.AddCertificates(signatures)
	}
	if err != nil {
		return status, newBadRequest(fmt.Errorf("read a list of certificates: %w", err))
	}
	return s.mempool.GetRelayStatus(), nil
}

func (s *server) getTransactionStatus(request *http.Request) (ledgerapi.TransactionStatus, error) {
	status := ledgerapi.TransactionStatus{State: ledgerapi.StateUnknown}
	if err := ledger.DecodeHex("id", status.ID[:], []byte(request.PathValue("id"))); err != nil {
		return status, newBadRequest(err)
	}
	err := s.store.Read(func(view *store.View) {
		switch status.Height = view.FindTransaction(status.ID); {
		case status.Height > ledger.ComputeFinalHeight(view.Head.Height):
			status.State = ledgerapi.StateIncluded
		case status.Height > 0:
			status.State = ledgerapi.StateFinal
		case s.mempool.IsPending(status.ID):
			status.State = ledgerapi.StatePending
		}
	})
	return status, err
}
