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
	submissionFormatVersion     = 1
	compactResultsFormatVersion = 2
	resultTextBytesMax          = 4096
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
		body = appendOutcome(append(body, result.ID[:]...), result)
	}
	return body
}

// CompactResults is the value of the query parameter "results" that selects EncodeCompactResults.
const CompactResults = "compact"

// EncodeCompactResults is EncodeResults for a client that computes the ids itself: each distinct pair of a code and
// a message, and then the index of its pair for each transaction. An accepted transaction takes 1 byte instead of 42.
func EncodeCompactResults(results []ledger.SubmitResult) []byte {
	var outcomes []byte
	outcomeIndexes, indexes := map[ledger.SubmitResult]uint64{}, make([]uint64, len(results))
	for resultIndex, result := range results {
		result.ID = ledger.Hash{}
		index, found := outcomeIndexes[result]
		if !found {
			index = uint64(len(outcomeIndexes))
			outcomeIndexes[result] = index
			outcomes = appendOutcome(outcomes, result)
		}
		indexes[resultIndex] = index
	}
	body := codec.AppendCount([]byte{compactResultsFormatVersion}, len(outcomeIndexes))
	return codec.AppendUints(append(body, outcomes...), indexes)
}

func appendOutcome(body []byte, result ledger.SubmitResult) []byte {
	return codec.AppendBytes(codec.AppendBytes(body, result.Code), result.Message)
}

// DecodeResults decodes the result of EncodeResults, or that of EncodeCompactResults with zero ids.
func DecodeResults(body []byte) ([]ledger.SubmitResult, error) {
	reader := codec.NewReader(body)
	version := reader.ReadUint8()
	if version != submissionFormatVersion && version != compactResultsFormatVersion {
		reader.Failf("version is %d, expected %d or %d", version, submissionFormatVersion, compactResultsFormatVersion)
	}
	results := make([]ledger.SubmitResult, reader.ReadCount("results", SubmissionTransactionsMax))
	for index := range results {
		if version == submissionFormatVersion {
			reader.ReadFixed(results[index].ID[:])
		}
		results[index].Code = ledger.SubmitCode(reader.ReadString("code", resultTextBytesMax))
		results[index].Message = reader.ReadString("message", resultTextBytesMax)
	}
	if version == compactResultsFormatVersion {
		results = expandOutcomes(reader, results)
	}
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode submission results: %w", err)
	}
	return results, nil
}

func expandOutcomes(reader *codec.Reader, outcomes []ledger.SubmitResult) []ledger.SubmitResult {
	indexes := reader.ReadUints("outcome indexes", SubmissionTransactionsMax)
	results := make([]ledger.SubmitResult, len(indexes))
	for resultIndex, index := range indexes {
		if index >= uint64(len(outcomes)) {
			reader.Failf("outcome index is %d, expected less than %d", index, len(outcomes))
			break
		}
		results[resultIndex] = outcomes[index]
	}
	return results
}
