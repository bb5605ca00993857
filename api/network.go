package api

import (
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// NodeState says whether a node serves state and signs.
type NodeState string

// The states of a node.
const (
	StateSyncing NodeState = "syncing"
	StateLive    NodeState = "live"
	StateHalted  NodeState = "halted"
)

// Status describes one node. It is available in every state.
type Status struct {
	State NodeState `json:"state" enum:"syncing,live,halted"`
	AsOf
	StateHash     ledger.Hash      `json:"state_hash"`
	GenesisHash   ledger.Hash      `json:"genesis_hash,omitzero"`
	NetworkID     ledger.Hash      `json:"network_id,omitzero"`
	ChainID       ledger.ChainID   `json:"chain_id,omitzero"`
	LedgerHeight  uint64           `json:"ledger_height" doc:"The ledger's head, as last reported to this node."`
	SigningKey    ledger.PublicKey `json:"signing_key,omitzero"`
	Signing       bool             `json:"signing" doc:"Whether the node signs batches now."`
	Detail        string           `json:"detail,omitempty" doc:"Why the node is not live, is stale or is not signing."`
	Settlement    Settlement       `json:"settlement,omitzero" doc:"Absent while the node cannot tell, as when it syncs."`
	Proposals     ProposalSummary  `json:"proposals,omitzero" doc:"Absent without an open proposal, and unless the node is live."`
	PeerCount     int              `json:"peer_count"`
	HistoryHeight uint64           `json:"history_height"`
	History       Coverage         `json:"history"`
	Halt          *Halt            `json:"halt,omitempty"`
	ProxyWarning  string           `json:"proxy_warning,omitempty" doc:"What the reverse proxy that sent this request lacks."`
	Version       string           `json:"version"`

	BlockIntervalMs *uint64 `json:"block_interval_ms,omitempty" doc:"As in /v1/network, but absent if unknown. The ledger may restart with another."`
	BlockDelayMs    *uint64 `json:"block_delay_ms,omitempty" doc:"By how much the outcomes of recent blocks were repeatedly later than this node's earliest. Absent if unknown."`
}

// Halt is the evidence for which a node stopped.
type Halt struct {
	Cause         string           `json:"cause" example:"theft"`
	Detail        string           `json:"detail"`
	Height        uint64           `json:"height"`
	TransactionID ledger.Hash      `json:"transaction_id,omitzero" doc:"The custody transaction that matches no sealed batch."`
	Signers       []ledger.Address `json:"signers,omitempty" doc:"Owners of the keys that signed the transaction or the attestations."`
	// Attestations are the signed statements of a state hash that differs from this node's.
	Attestations []protocol.Attestation `json:"attestations,omitempty"`
	Headers      [][]byte               `json:"headers,omitempty" doc:"For a final_fork: the node's last signed headers, and then one of a later epoch that is not above their final block."`
	Outflow      *Outflow               `json:"outflow,omitempty" doc:"What has left custody since a halt for an upgrade."`
}

// Network holds what a client needs to build transactions. It is available in every state.
type Network struct {
	AsOf
	NetworkID           ledger.Hash    `json:"network_id" doc:"Compare it with the id from a trusted source before a payment."`
	Descriptor          []byte         `json:"descriptor" doc:"The bytes whose hash is network_id: chain id, producer key, custody address and genesis catalog."`
	SignedHead          []byte         `json:"signed_head,omitempty" doc:"The node's newest signed header, which carries the handovers of the producer key."`
	CurrentKeyNetworkID ledger.Hash    `json:"current_key_network_id,omitzero" doc:"After a handover, the network id that trusts no earlier producer key."`
	ChainID             ledger.ChainID `json:"chain_id"`
	GenesisHash         ledger.Hash    `json:"genesis_hash"`
	StartHeight         uint64         `json:"start_height"`
	CustodyAddress      ledger.Address `json:"custody_address"`
	BlockIntervalMs     uint64         `json:"block_interval_ms" doc:"0 if unknown, or if the ledger is stepped manually."`
	HasFaucet           bool           `json:"has_faucet"`
	// Catalog grows with each listing. Its amounts are in base units, and an index is the id in an operation.
	Catalog    protocol.Catalog  `json:"catalog"`
	Parameters map[string]string `json:"parameters" doc:"The current integer value of each parameter, by name."`
}

// Block is a ledger block and the state hash after it.
type Block struct {
	protocol.Checkpoint
	Final          bool   `json:"final"`
	TimestampMs    uint64 `json:"timestamp_ms" doc:"0, like the counts, in the start block and in a block that history lacks."`
	OperationCount int    `json:"operation_count"`
	TradeCount     int    `json:"trade_count"`
	PaidCount      int    `json:"paid_count" doc:"The number of payouts that this block paid."`
}

// Health is the body of the health and readiness probes.
type Health struct {
	State      NodeState       `json:"state"`
	Height     uint64          `json:"height"`
	Stale      bool            `json:"stale,omitempty"`
	Settlement SettlementState `json:"settlement,omitempty" enum:"paying,stalled,frozen"`
}

// LedgerAccount is an account on the base ledger, at the ledger's head.
type LedgerAccount struct {
	Address          ledger.Address           `json:"address"`
	Height           uint64                   `json:"height"`
	Final            bool                     `json:"final"`
	Exists           bool                     `json:"exists" doc:"An account can send only after it has received a transfer."`
	Balances         map[string]string        `json:"balances" doc:"By coin symbol."`
	Sequences        [ledger.LaneCount]uint64 `json:"sequences" doc:"The next sequence number of each lane."`
	PendingSequences [ledger.LaneCount]uint64 `json:"pending_sequences" doc:"The same, after the transactions in the mempool."`
	AuthorityVersion uint64                   `json:"authority_version"`
	Keys             []ledger.PublicKey       `json:"keys,omitempty" doc:"Only with fresh: the keys that have replaced the one from which the address derives."`
}

// The values of LedgerTransaction.Status.
const (
	// TransactionUnknown means never submitted, expired or dropped by a fork, unless SearchedFrom is set. Submitting again is safe.
	TransactionUnknown  = "unknown"
	TransactionPending  = "pending"
	TransactionIncluded = "included"
)

// LedgerTransaction is the base ledger's view of a transaction.
type LedgerTransaction struct {
	ID             ledger.Hash `json:"id"`
	Status         string      `json:"status" enum:"unknown,pending,included"`
	IncludedHeight uint64      `json:"included_height,omitempty"`
	Final          bool        `json:"final" doc:"Whether the block at included_height is final."`
	Height         uint64      `json:"height" doc:"The ledger's head."`
	SearchedFrom   uint64      `json:"searched_from,omitempty" doc:"With status unknown: the ledger's index has expired below this height, so an earlier block may include the transaction."`
}

// SubmitTransactionsMax caps SubmitRequest.Transactions.
const SubmitTransactionsMax = 100

// SubmitRequest offers signed transactions to the ledger, in order.
type SubmitRequest struct {
	// Transactions holds results of ledger.SignedTransaction.Encode, which JSON carries as base64.
	Transactions [][]byte `json:"transactions" minItems:"1" maxItems:"100"`
}

// SubmitResponse has one result for each submitted transaction. A refusal is a result, not an Error.
type SubmitResponse struct {
	Results []ledger.SubmitResult `json:"results"`
}

// FaucetRequest asks a development ledger for coins.
type FaucetRequest struct {
	Address ledger.Address `json:"address"`
}
