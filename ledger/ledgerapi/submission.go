package ledgerapi

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
)

// Limits on the body of one POST /v1/transactions.
const (
	SubmissionBytesMax        = 1 << 20
	SubmissionTransactionsMax = 4096
)

const submissionFormatVersion = 1

// AppendToSubmission appends an encoded signed transaction to a request body, which may be empty.
func AppendToSubmission(body, transaction []byte) []byte {
	if len(body) == 0 {
		body = append(body, submissionFormatVersion)
	}
	return codec.AppendBytes(body, transaction)
}

// SplitSubmission returns the encoded signed transactions of a request body. They alias body.
func SplitSubmission(body []byte) ([][]byte, error) {
	reader := codec.NewReader(body)
	reader.ReadVersion("submission", submissionFormatVersion)
	var transactions [][]byte
	for reader.Len() > 0 {
		if transactions = append(transactions, reader.ReadBytes("transaction", len(body))); len(transactions) > SubmissionTransactionsMax {
			reader.Failf("more than %d transactions", SubmissionTransactionsMax)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode submission: %w", err)
	}
	return transactions, nil
}
