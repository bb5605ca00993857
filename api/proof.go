package api

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// CertificateBytesMax bounds the JSON form of a Certificate, which holds one block in base64.
const CertificateBytesMax = ledger.BlockBytesMax * 3 / 2

// Certificate shows that custody published a checkpoint in a final block. Package proof verifies it.
type Certificate struct {
	Block       []byte          `json:"block,omitempty" doc:"The encoded block that holds the custody transaction."`
	Descendants [][]byte        `json:"descendants,omitempty" doc:"The signed headers of the next two blocks."`
	EVM         *EVMCertificate `json:"evm,omitempty" doc:"On an EVM chain, in place of the other fields."`
}

// BalanceProof links one account's balances to the state hash of a checkpoint. Package proof verifies it.
type BalanceProof struct {
	Checkpoint protocol.Checkpoint `json:"checkpoint"`
	// The account tree hashes four leaves into a bucket, and four nodes into their parent.
	BucketIndex    uint64          `json:"bucket_index"`
	Leaves         [][]byte        `json:"leaves" doc:"The four accounts of the bucket. An unused slot is empty."`
	Siblings       [][]ledger.Hash `json:"siblings" doc:"The three other children at each level, from the bucket upward."`
	Scalars        []byte          `json:"scalars" doc:"The field of the state hash that precedes the root of the accounts."`
	TrailingFields [][]byte        `json:"trailing_fields" doc:"The fields of the state hash that follow that root."`
	Listings       []byte          `json:"listings,omitempty" doc:"The encoding of the listed tokens and markets, if there are any."`
}

// Snapshot describes a state that a node serves. Nothing in it is verified.
type Snapshot struct {
	protocol.Checkpoint
	CertificateBytes uint64 `json:"certificate_bytes"`
	StateBytes       uint64 `json:"state_bytes"`
}

// Snapshots lists a node's checkpointed snapshots, newest first.
type Snapshots struct {
	Items []Snapshot `json:"items"`
}
