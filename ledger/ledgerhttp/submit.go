package ledgerhttp

import (
	"context"
	"fmt"
	"net/http"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const submissionPath = "/v1/transactions?results=" + ledgerapi.CompactResults

// SubmitTransactions implements ledger.Client. It splits any number of transactions into requests
// and sends one after the other, which keeps their order. After an error, some may be pending.
func (c *Client) SubmitTransactions(
	ctx context.Context, transactions ...*ledger.SignedTransaction,
) ([]ledger.SubmitResult, error) {
	results := make([]ledger.SubmitResult, 0, len(transactions))
	for len(results) < len(transactions) {
		remaining := transactions[len(results):]
		body, count := encodeSubmission(remaining)
		if count == 0 {
			message := fmt.Sprintf("transaction exceeds the maximum of %d bytes", ledger.TransactionBytesMax)
			results = append(results,
				ledger.SubmitResult{ID: remaining[0].ComputeID(), Code: ledger.SubmitMalformed, Message: message})
			continue
		}
		response, err := c.fetchBytes(ctx, http.MethodPost, submissionPath, body, responseBytesMax)
		if err != nil {
			return nil, err
		}
		received, err := ledgerapi.DecodeResults(response)
		if err != nil {
			return nil, err
		}
		if len(received) != count {
			return nil, fmt.Errorf("the ledger returned %d results for %d transactions", len(received), count)
		}
		for index := range received {
			received[index].ID = remaining[index].ComputeID()
		}
		results = append(results, received...)
	}
	return results, nil
}

// encodeSubmission returns a request body with the first count transactions, as many as fit.
func encodeSubmission(transactions []*ledger.SignedTransaction) (body []byte, count int) {
	for count < min(len(transactions), ledgerapi.SubmissionTransactionsMax) {
		extended := ledgerapi.AppendToSubmission(body, transactions[count].Encode())
		if len(extended) > ledgerapi.SubmissionBytesMax {
			break
		}
		body, count = extended, count+1
	}
	return body, count
}

// RequestFunds asks the faucet to transfer some of every coin to address and returns the result of
// that submission. It returns ErrNotFound if the ledger has no faucet.
func (c *Client) RequestFunds(ctx context.Context, address ledger.Address) (ledger.SubmitResult, error) {
	return postJSON[ledger.SubmitResult](ctx, c, "/v1/faucet", ledgerapi.FaucetRequest{Address: address})
}
