package service

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	mempoolPath = "/replica/mempool"
	// mempoolTransferTimeout covers a full mempool with its signatures at 100 Mbit/s.
	mempoolTransferTimeout = 30 * time.Second
)

// releaseMempool starts to send the pending transactions to the successor, once after each handover. The caller holds
// state.mutex. Whatever discards the mempool calls it first. A submission that ends after the handover is repeated by its replica.
func (r *replica) releaseMempool() {
	successorIndex, found := r.group.TakeSuccessor()
	if !found {
		return
	}
	transactions := r.state.ledger.ListPending(r.state.uncommitted != nil)
	go func() {
		ctx, cancel := context.WithTimeout(r.group.Lifetime(), mempoolTransferTimeout)
		defer cancel()
		if err := r.sendMempool(ctx, successorIndex, transactions); err != nil {
			r.config.Logger.Warn("the new leader has not received the mempool, so the senders must resubmit", "error", err)
		}
	}()
}

func (r *replica) sendMempool(ctx context.Context, successorIndex int, transactions [][]byte) error {
	for len(transactions) > 0 {
		// The length prefixes and one more transaction fit in the other half.
		var body []byte
		for count := 0; len(transactions) > 0 && count < ledgerapi.SubmissionTransactionsMax && len(body) < ledgerapi.SubmissionBytesMax/2; count++ {
			body, transactions = ledgerapi.AppendToSubmission(body, transactions[0]), transactions[1:]
		}
		url := r.peers.GetURL(successorIndex).String() + mempoolPath + "?results=" + ledgerapi.CompactResults
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
		if err != nil {
			return err
		}
		response, err := httpapi.FetchResponse(r.peers, request)
		if err != nil {
			return err
		}
		if response.StatusCode != http.StatusOK {
			return fmt.Errorf("replica %d answered with status %d", successorIndex, response.StatusCode)
		}
	}
	return nil
}

// acceptMempool returns the other end of sendMempool. The request can precede this replica's election.
func (r *replica) acceptMempool(admit http.Handler) http.HandlerFunc {
	admit = httpapi.WithClient(admit, r.config.Limits, r.credentials)
	return func(writer http.ResponseWriter, request *http.Request) {
		for timeout := time.After(r.peers.ElectionWaitTimeout); ; {
			leadership, changed := r.group.GetLeadership()
			if leadership != nil && leadership.IsLocal {
				admit.ServeHTTP(writer, request.WithContext(markVerified(request.Context())))
				return
			}
			select {
			case <-changed:
				continue
			case <-timeout:
			case <-request.Context().Done():
			}
			httpapi.WriteError(writer, httpapi.ErrNotLeader)
			return
		}
	}
}
