package scenario

import (
	"context"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// BaseLedger is what differs between a run on the simulated ledger and one on an EVM chain. Its start block has height 0.
type BaseLedger interface {
	// GetCluster returns the nodes. Its Ledger serves the blocks.
	GetCluster() *devnet.Cluster
	// ListLedgerURLs returns the endpoints of a client beside node 0.
	ListLedgerURLs() []string
	// StartNetwork returns once every node is live.
	StartNetwork(ctx context.Context) error
	NewSender(ctx context.Context, options client.SenderOptions) (Sender, error)
	// ExtendChain produces the next block, after replacing depth blocks. It returns once the cluster's Ledger has it.
	ExtendChain(ctx context.Context, depth uint64, mode ledgerapi.ForkMode) error
	// SetHold keeps custody's transactions out of the next blocks, or ends that.
	SetHold(ctx context.Context, isHeld bool) error
	// IsBatchPending reports whether batch waits for a block with a threshold of signatures.
	IsBatchPending(ctx context.Context, batch *payout.Batch) (bool, error)
	// WaitForBatches returns once the next block can include as many of the outstanding batches as it holds.
	WaitForBatches(ctx context.Context, batches []*payout.Batch) error
	// ReplayBatch reports whether the ledger would execute signed, which authority has signed, once more.
	ReplayBatch(ctx context.Context, signed *ledger.SignedTransaction, authority *ledger.Authority) (isAccepted bool, err error)
	// DescribeChain adds to network and to report what only the base ledger knows about the finished chain.
	DescribeChain(ctx context.Context, network *audit.Network, report *Report) error
	SaveManifest() (*devnet.Manifest, error)
	Close() error
}

// Sender is the part of a client.Sender that a trace needs. Send may return no submissions.
type Sender interface {
	SetAccount(state ledger.Account)
	Send(ctx context.Context, requests ...client.Request) ([]*client.Submission, error)
	GetStats() client.SenderStats
	Close()
}

// simulatedLedger is the BaseLedger of a runner without Options.OpenEVM.
type simulatedLedger struct{ *runner }

func (l simulatedLedger) GetCluster() *devnet.Cluster             { return l.cluster }
func (l simulatedLedger) ListLedgerURLs() []string                { return l.cluster.ListReplicaURLs(0) }
func (l simulatedLedger) StartNetwork(ctx context.Context) error  { return l.cluster.Start(ctx) }
func (l simulatedLedger) SaveManifest() (*devnet.Manifest, error) { return l.cluster.SaveManifest() }
func (l simulatedLedger) Close() error                            { return l.cluster.Close() }

func (l simulatedLedger) NewSender(ctx context.Context, options client.SenderOptions) (Sender, error) {
	return client.NewSender(ctx, l.cluster.Ledger, options)
}

func (l simulatedLedger) SetHold(ctx context.Context, isHeld bool) error {
	return l.cluster.Ledger.SetHold(ctx, l.cluster.Network.Custody, isHeld)
}

func (l simulatedLedger) IsBatchPending(ctx context.Context, batch *payout.Batch) (bool, error) {
	custody, err := l.cluster.Ledger.GetAccount(ctx, l.cluster.Network.Custody)
	return batch.Transaction.Sequence < custody.PendingSequences[protocol.LaneTransfer], err
}

func (l simulatedLedger) WaitForBatches(ctx context.Context, batches []*payout.Batch) error {
	if len(batches) == 0 {
		return nil
	}
	return PollUntil(ctx, func() (bool, error) { return l.IsBatchPending(ctx, batches[len(batches)-1]) })
}

func (l simulatedLedger) ReplayBatch(ctx context.Context, signed *ledger.SignedTransaction, _ *ledger.Authority) (bool, error) {
	results, err := l.cluster.Ledger.SubmitTransactions(ctx, signed)
	return err == nil && results[0].IsPending(), err
}

// DescribeChain adds nothing, because the audit reads the ledger's own records.
func (simulatedLedger) DescribeChain(context.Context, *audit.Network, *Report) error { return nil }
