package ledgerapi

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

// Limits on the body of one POST /v1/transactions.
const (
	SubmissionBytesMax        = 1 << 20
	SubmissionTransactionsMax = 4096
)

const (
	submissionFormatVersion = 1
	resultTextBytesMax      = 4096
)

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
		transactions = append(transactions, reader.ReadBytes("transaction", len(body)))
		if len(transactions) > SubmissionTransactionsMax {
			reader.Failf("more than %d transactions", SubmissionTransactionsMax)
		}
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode submission: %w", err)
	}
	return transactions, nil
}

// EncodeResults returns the response body for a submission: an id, a code and a message for each transaction.
func EncodeResults(results []ledger.SubmitResult) []byte {
	body := codec.AppendCount([]byte{submissionFormatVersion}, len(results))
	for _, result := range results {
		body = codec.AppendBytes(codec.AppendBytes(append(body, result.ID[:]...), result.Code), result.Message)
	}
	return body
}

// DecodeResults decodes the result of EncodeResults.
func DecodeResults(body []byte) ([]ledger.SubmitResult, error) {
	reader := codec.NewReader(body)
	reader.ReadVersion("submission results", submissionFormatVersion)
	results := make([]ledger.SubmitResult, reader.ReadCount("results", SubmissionTransactionsMax))
	for index := range results {
		reader.ReadFixed(results[index].ID[:])
		results[index].Code = ledger.SubmitCode(reader.ReadString("code", resultTextBytesMax))
		results[index].Message = reader.ReadString("message", resultTextBytesMax)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode submission results: %w", err)
	}
	return results, nil
}
