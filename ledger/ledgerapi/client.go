package ledgerapi

import (
	"context"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// Client is ledger.Client, shard.Source and the queries of a block explorer. Settlement depends on none of those
// queries: they serve traders through a node's API, find a launch's deposits and explain delays in an audit.
type Client interface {
	ledger.Client
	shard.Source
	// Ping returns nil if the endpoint's own process answers, which it does without a leader too.
	Ping(ctx context.Context) error
	// SetDiscoveredURLs names replicas that the client may use in place of its own URL, for as long as that fails.
	SetDiscoveredURLs(urls []string)
	// GetActiveURL returns the client's own URL, or the one that it uses in its place.
	GetActiveURL() string
	// IsFirstURLActive reports whether the client uses its own URL.
	IsFirstURLActive() bool
	// ReturnToFirstURL reports whether the client has returned to its own URL, which must have the block at heightMin.
	ReturnToFirstURL(ctx context.Context, heightMin uint64) bool
	// GetDetails returns the ledger's identity, head, special accounts and optional features.
	GetDetails(ctx context.Context) (Details, error)
	// GetAttachment returns the document that was stored with the ledger's genesis, or ledger.ErrNotFound.
	GetAttachment(ctx context.Context) ([]byte, error)
	// GetAccountTable returns the accounts at a recent block, from which a follower can continue.
	GetAccountTable(ctx context.Context) (*AccountTable, error)
	// GetCommittedAccount returns an account at a recent block, without the mempool.
	GetCommittedAccount(ctx context.Context, address ledger.Address) (ledger.Account, error)
	// GetTransactionStatus locates a transaction. One that the ledger does not have is in StateUnknown.
	GetTransactionStatus(ctx context.Context, id ledger.Hash) (TransactionStatus, error)
	// ListTransfers returns up to limit transfers from or to address, newest first.
	ListTransfers(ctx context.Context, address ledger.Address, cursor string, limit int) (TransferPage, error)
	// ListForks returns every fork of the chain, oldest first.
	ListForks(ctx context.Context) ([]Fork, error)
	// ListHolds returns every past and active hold, oldest first.
	ListHolds(ctx context.Context) ([]Hold, error)
	// GetHeads returns the signed headers that end at height, or at the head if that is lower.
	GetHeads(ctx context.Context, height uint64) (SignedHeads, error)
	// ListHeaders returns the signed headers of count final blocks from firstHeight on, also of pruned ones.
	ListHeaders(ctx context.Context, firstHeight uint64, count int) ([][]byte, error)
	// GetResumeStatus returns the proposal for which the ledger awaits reports, if there is one.
	GetResumeStatus(ctx context.Context) (ResumeStatus, error)
	// SendReport answers a proposal.
	SendReport(ctx context.Context, report Report) error
	// ShowHeads sends headers that the ledger compares with its chain.
	ShowHeads(ctx context.Context, heads SignedHeads) error
	// CertifyRelay gives the relay of an EVM chain's deriver the certificates of keys.
	CertifyRelay(ctx context.Context, chainID ledger.ChainID, keys []*ledger.PrivateKey) error
	// RequestFunds asks a development ledger's faucet for coins.
	RequestFunds(ctx context.Context, address ledger.Address) (ledger.SubmitResult, error)
}

// PingPath is the route of Client.Ping. Its answer is empty.
const PingPath = "/v1/ping"
