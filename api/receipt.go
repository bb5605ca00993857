package api

import "github.com/kaldera-market/kaldera/ledger"

const (
	// HeadHeader names the HTTP response header that holds the signed header of the node's head, in base64.
	HeadHeader = "Kaldera-Head"
	// CodeNoReceipt is the Error.Code of a node that will never have the requested part of a receipt.
	CodeNoReceipt = "no_receipt"
	// OutcomeLinksMax caps OutcomeProof.Links.
	OutcomeLinksMax = 4096
	// ReceiptBytesMax bounds the JSON form of a Receipt: three leaves, an outcome page and its links.
	ReceiptBytesMax = 8 << 20
)

// ReceiptPart names the part of a Receipt for which a request waits.
type ReceiptPart string

// The values of a receipt request's parameter until.
const (
	PartFinal   ReceiptPart = "final"
	PartOutcome ReceiptPart = "outcome"
	PartPayment ReceiptPart = "payment"
)

// Receipt holds the proofs that a node has for one transaction. Package proof verifies it. An absent part proves nothing.
type Receipt struct {
	AsOf
	Transaction *InclusionProof `json:"transaction,omitempty" doc:"The transaction in a final block."`
	Conflict    *InclusionProof `json:"conflict,omitempty" doc:"Another final transaction with the same sender, lane and sequence number."`
	Outcome     *OutcomeProof   `json:"outcome,omitempty" doc:"Which of the transaction's operations took effect."`
	Payment     *InclusionProof `json:"payment,omitempty" doc:"The final custody transaction that pays the operation's withdrawal or refund."`
	EVMPayment  *EVMPayment     `json:"evm_payment,omitempty" doc:"On an EVM chain, in place of payment. It needs no other part."`
	Detail      string          `json:"detail,omitempty" doc:"Why the requested part is absent."`
}

// InclusionProof shows that a block holds the transactions of Leaf.
type InclusionProof struct {
	Headers [][]byte      `json:"headers" doc:"The signed header of the block, and then those of the descendants that make it final."`
	Leaf    []byte        `json:"leaf"`
	Path    []ledger.Hash `json:"path" doc:"The siblings from the leaf to the root of the block's body."`
}

// OutcomeProof links an outcome page to the value of the outcome chain that a batch has published.
type OutcomeProof struct {
	Page     []byte          `json:"page"`
	Path     []ledger.Hash   `json:"path" doc:"The siblings from the page to the root of the block's pages."`
	Previous ledger.Hash     `json:"previous" doc:"The chain's value before the transaction's block."`
	Links    []ledger.Hash   `json:"links" doc:"The links of the later blocks that the batch covers."`
	Batch    InclusionProof  `json:"batch,omitzero" optional:"true" doc:"It has one header, because the batch need not be final."`
	EVMBatch *EVMCertificate `json:"evm_batch,omitempty" doc:"On an EVM chain, in place of batch."`
}
