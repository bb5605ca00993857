package fault

import (
	"context"
	"errors"

	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

var errLedgerUnreachable = errors.New("injected fault: the ledger is unreachable")

// faultyLedger wraps the calls that a node makes.
type faultyLedger struct {
	ledgerapi.Client
	injector *Injector
}

// NewLedgerClient implements node.Environment.
func (i *Injector) NewLedgerClient(url string, chainID ledger.ChainID) (ledgerapi.Client, error) {
	client, err := ledgerhttp.NewSigningClient(url, chainID)
	return faultyLedger{client, i}, err
}

// checkLedgerReachable rereads the file, so a change takes effect before the next block.
func (i *Injector) checkLedgerReachable() error {
	if i.reloadSettings().LedgerDisconnected {
		return errLedgerUnreachable
	}
	return nil
}

func callIfReachable[T any](l faultyLedger, call func() (T, error)) (result T, err error) {
	if err := l.injector.checkLedgerReachable(); err != nil {
		return result, err
	}
	return call()
}

func (l faultyLedger) GetInfo(ctx context.Context) (ledger.Info, error) {
	return callIfReachable(l, func() (ledger.Info, error) { return l.Client.GetInfo(ctx) })
}

func (l faultyLedger) GetDetails(ctx context.Context) (ledgerapi.Details, error) {
	return callIfReachable(l, func() (ledgerapi.Details, error) { return l.Client.GetDetails(ctx) })
}

func (l faultyLedger) GetBlock(ctx context.Context, height uint64) ([]byte, error) {
	return callIfReachable(l, func() ([]byte, error) { return l.Client.GetBlock(ctx, height) })
}

func (l faultyLedger) GetAccount(ctx context.Context, address ledger.Address) (ledger.Account, error) {
	return callIfReachable(l, func() (ledger.Account, error) { return l.Client.GetAccount(ctx, address) })
}

func (l faultyLedger) GetTransactionStatus(ctx context.Context, id ledger.Hash) (ledgerapi.TransactionStatus, error) {
	return callIfReachable(l, func() (ledgerapi.TransactionStatus, error) { return l.Client.GetTransactionStatus(ctx, id) })
}

func (l faultyLedger) GetResumeStatus(ctx context.Context) (ledgerapi.ResumeStatus, error) {
	return callIfReachable(l, func() (ledgerapi.ResumeStatus, error) { return l.Client.GetResumeStatus(ctx) })
}

func (l faultyLedger) SendReport(ctx context.Context, report ledgerapi.Report) error {
	if err := l.injector.checkLedgerReachable(); err != nil {
		return err
	}
	return l.Client.SendReport(ctx, report)
}

// handleIfReachable returns a handler that fails instead of calling handle while the ledger is cut off.
func handleIfReachable[Update any](l faultyLedger, handle func(Update) error) func(Update) error {
	return func(update Update) error {
		if err := l.injector.checkLedgerReachable(); err != nil {
			return err
		}
		return handle(update)
	}
}

func (l faultyLedger) FollowBlocks(ctx context.Context, fromHeight uint64, handle func(ledger.BlockUpdate) error) error {
	return l.Client.FollowBlocks(ctx, fromHeight, handleIfReachable(l, handle))
}

func (l faultyLedger) FollowShards(ctx context.Context, fromHeight uint64, keys []*ledger.PrivateKey, handle func(shard.Update) error) error {
	return l.Client.FollowShards(ctx, fromHeight, keys, handleIfReachable(l, handle))
}

func (l faultyLedger) FetchShards(ctx context.Context, request shard.Request, keys []*ledger.PrivateKey, handle func(shard.Update) error) error {
	return l.Client.FetchShards(ctx, request, keys, handleIfReachable(l, handle))
}

func (l faultyLedger) SubmitTransactions(ctx context.Context, signed ...*ledger.SignedTransaction) ([]ledger.SubmitResult, error) {
	return callIfReachable(l, func() ([]ledger.SubmitResult, error) {
		filtered := signed
		for _, mode := range l.injector.settings.Load().listModes() {
			filtered = faulty.FilterSubmission(mode, l.injector.peers.Load().getKey(), filtered)
		}
		if filtered == nil {
			return faulty.ReportAccepted(signed), nil
		}
		return l.Client.SubmitTransactions(ctx, filtered...)
	})
}
