package protocol

import (
	"fmt"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// OutcomePageLength is the number of a block's transactions whose failures one outcome page lists.
	OutcomePageLength = 256
	// kindOutcomes, like kindCheckpoint, is not the kind of an Operation.
	kindOutcomes = 65
)

// Failure is an operation that had no effect. Every other operation of its block took effect.
type Failure struct {
	// TransactionIndex is the index in the block, and OperationIndex the index in that transaction.
	TransactionIndex int
	OperationIndex   int
	Reason           Reason
	// IsRefunded is set for a deposit that custody returns. Except for ReasonDepositLost, a deposit that failed without it was credited to its sender,
	// and only its memo had no effect.
	IsRefunded bool
}

// EncodeOutcomePages returns the pages of a block of transactionCount transactions. failures is in execution order.
// Pages without a failure exist too, because they prove success.
func EncodeOutcomePages(transactionCount int, failures []Failure) [][]byte {
	pages := make([][]byte, (transactionCount+OutcomePageLength-1)/OutcomePageLength)
	for pageIndex := range pages {
		count := 0
		for count < len(failures) && failures[count].TransactionIndex/OutcomePageLength == pageIndex {
			count++
		}
		page := codec.AppendCount(codec.AppendCount(nil, pageIndex), count)
		for _, failure := range failures[:count] {
			page = codec.AppendCount(codec.AppendCount(page, failure.TransactionIndex), failure.OperationIndex)
			page = codec.AppendBool(append(page, byte(failure.Reason)), failure.IsRefunded)
		}
		pages[pageIndex], failures = page, failures[count:]
	}
	if len(failures) > 0 {
		panic(fmt.Sprintf("protocol: failure of transaction %d is out of order, or outside a block of %d transactions",
			failures[0].TransactionIndex, transactionCount))
	}
	return pages
}

// DecodeOutcomePage decodes one result of EncodeOutcomePages.
func DecodeOutcomePage(page []byte) (pageIndex int, failures []Failure, err error) {
	reader := codec.NewReader(page)
	pageIndex = readIndex(reader, "page index", ledger.OperationsPerBlockMax/OutcomePageLength)
	for count := reader.ReadCount("failures", ledger.OperationsPerBlockMax); len(failures) < count && reader.Err() == nil; {
		failures = append(failures, Failure{
			TransactionIndex: readIndex(reader, "transaction index", ledger.OperationsPerBlockMax),
			OperationIndex:   readIndex(reader, "operation index", ledger.OperationsMax),
			Reason:           Reason(reader.ReadUint8()),
			IsRefunded:       reader.ReadBool(),
		})
	}
	if err := reader.Finish(); err != nil {
		return 0, nil, fmt.Errorf("decode outcome page: %w", err)
	}
	return pageIndex, failures, nil
}

func readIndex(reader *codec.Reader, field string, length uint64) int {
	index := reader.ReadUint()
	if index >= length {
		reader.Failf("%s is %d, expected less than %d", field, index, length)
		return 0
	}
	return int(index)
}

// HashOutcomePages returns the Merkle leaf hash of each page.
func HashOutcomePages(pages [][]byte) []ledger.Hash {
	hashes := make([]ledger.Hash, len(pages))
	for index, page := range pages {
		hashes[index] = ledger.HashLeaf(page)
	}
	return hashes
}

// ComputeOutcomeLink returns what a block adds to the outcome chain.
func ComputeOutcomeLink(chainID ledger.ChainID, blockHash ledger.Hash, transactionCount int, failures []Failure) ledger.Hash {
	root := ledger.ComputeMerkleRoot(HashOutcomePages(EncodeOutcomePages(transactionCount, failures)))
	return ComputeOutcomeLinkOfRoot(chainID, blockHash, root)
}

// ComputeOutcomeLinkOfRoot is ComputeOutcomeLink for the Merkle root of the block's pages.
func ComputeOutcomeLinkOfRoot(chainID ledger.ChainID, blockHash, root ledger.Hash) ledger.Hash {
	return ledger.ComputeDigest("kaldera/block-outcomes", chainID, blockHash[:], root[:])
}

// ExtendOutcomeChain returns the chain's value after the block with link. previous is zero for the chain's first block.
func ExtendOutcomeChain(chainID ledger.ChainID, previous, link ledger.Hash) ledger.Hash {
	return ledger.ComputeDigest("kaldera/outcome-chain", chainID, previous[:], link[:])
}

// OutcomeCommitment is the value of the outcome chain after the final block at Height.
type OutcomeCommitment struct {
	Height uint64
	Chain  ledger.Hash
}

// EncodeOutcomeData returns the payload of the data operation with which a batch publishes commitment.
func EncodeOutcomeData(commitment OutcomeCommitment) []byte {
	return append(codec.AppendUint([]byte{OperationFormatVersion, kindOutcomes}, commitment.Height), commitment.Chain[:]...)
}

// DecodeOutcomeData decodes the result of EncodeOutcomeData. For any other payload, isCommitment is false.
func DecodeOutcomeData(data []byte) (commitment OutcomeCommitment, isCommitment bool) {
	reader := codec.NewReader(data)
	if reader.ReadUint8() != OperationFormatVersion || reader.ReadUint8() != kindOutcomes {
		return OutcomeCommitment{}, false
	}
	commitment.Height = reader.ReadUint()
	reader.ReadFixed(commitment.Chain[:])
	if reader.Finish() != nil {
		return OutcomeCommitment{}, false
	}
	return commitment, true
}
