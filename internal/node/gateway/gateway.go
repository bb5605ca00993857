package gateway

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/chainfeed"
	"github.com/kaldera-market/kaldera/internal/node/gateway/accounts"
	"github.com/kaldera-market/kaldera/internal/node/gateway/forwarder"
	"github.com/kaldera-market/kaldera/internal/node/gateway/outcomes"
	"github.com/kaldera-market/kaldera/internal/node/gateway/relayfees"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// The delay after a download of the ledger's accounts that failed, or that the node's chain does not connect to.
const (
	loadDelayInitial = time.Second
	loadDelayMax     = time.Minute
)

// Ledger is what a Gateway needs from the base ledger.
type Ledger interface {
	forwarder.Ledger
	GetAccountTable(ctx context.Context) (*ledgerapi.AccountTable, error)
}

// Gateway connects the parts. It is safe for concurrent use.
type Gateway struct {
	Forwarder *forwarder.Forwarder
	Outcomes  *outcomes.Index
	Accounts  accounts.Table
	Watchers  Watchers

	// ReadChain calls read with the node's chain, which is nil until that is loaded. Only an EVM chain needs it.
	ReadChain func(read func(*replay.Chain))
	// GetClosing returns that of the node's status, which may be nil. It is called for every transaction.
	GetClosing func() *api.Closing
	// IsSyncing reports that the node cannot tell yet whether the exchange has closed.
	IsSyncing func() bool
	// IsHalted reports that the node applies no more blocks, and so will never learn of a closing or a successor.
	IsHalted func() bool

	// relayFees is nil unless the ledger is an EVM chain.
	relayFees *relayfees.Guard
	ledger    Ledger
	logger    *slog.Logger
	isActive  atomic.Bool
	// blockTime is when the last block arrived, or nil.
	blockTime atomic.Pointer[time.Time]
	branch    atomic.Pointer[outcomes.Branch]
	// head is that of the last AddBlock, and only its goroutine uses it.
	head ledger.Header
	// unloaded wakes loadAccounts.
	unloaded wait.Signal
}

// New returns a Gateway that ignores blocks until Activate. findFinalHeight is that of forwarder.Options.
func New(genesis *protocol.Genesis, base Ledger, findFinalHeight func(id ledger.Hash) uint64, logger *slog.Logger) *Gateway {
	g := &Gateway{Outcomes: outcomes.NewIndex(genesis), ledger: base, logger: logger, unloaded: wait.NewSignal()}
	g.GetClosing, g.IsSyncing = func() *api.Closing { return nil }, func() bool { return false }
	g.IsHalted = func() bool { return false }
	g.Accounts.Profile = genesis.Profile()
	g.branch.Store(new(outcomes.Branch))
	options := forwarder.Options{
		ChainID: genesis.ChainID, Profile: genesis.Profile(), Ledger: base, FindHeight: g.Outcomes.FindHeightFrom, GetSequence: g.Accounts.GetSequence,
		FindFinalHeight: findFinalHeight, CheckTransaction: g.checkTransaction, IsInvalid: g.isInvalid, HandleChange: g.handleStateChange, Logger: logger,
	}
	if genesis.EVM != nil {
		g.relayFees = relayfees.NewGuard(genesis.Custody.Address)
	}
	g.Forwarder = forwarder.New(options)
	return g
}

// checkTransaction refuses no transaction whose sequence number is used: that cannot execute, and its client needs the true outcome.
func (g *Gateway) checkTransaction(submitted *forwarder.Transaction) (refusal ledger.SubmitResult) {
	isSyncing, isHalted := g.IsSyncing(), g.IsHalted()
	transaction, closing := &submitted.Signed.Transaction, g.GetClosing()
	isClosed := closing != nil && closing.Stage == api.ClosingClosed
	isForSuccessor := (isClosed || ((isSyncing || isHalted) && !isHarmless(submitted))) && isRejectedAfterClosing(transaction.Operations)
	if !isForSuccessor && g.relayFees == nil {
		return refusal
	}
	if next, isKnown := g.Accounts.GetSequence(transaction.Sender, transaction.Lane); (isKnown && transaction.Sequence < next) || g.Outcomes.FindHeight(submitted.ID) != 0 {
		return refusal
	}
	if isForSuccessor && !isClosed {
		message := "the node is syncing, so it cannot tell whether the exchange has closed; retry or use another node"
		if isHalted {
			message = "the node has halted, so it sends no operation that a successor of its exchange could execute; use another node"
		}
		return ledger.SubmitResult{ID: submitted.ID, Code: ledger.SubmitMempoolFull, Message: message}
	}
	if isForSuccessor {
		return ledger.SubmitResult{ID: submitted.ID, Code: api.SubmitVenueClosed, Message: "the operation was not sent, because " + closing.Describe()}
	}
	g.ReadChain(func(chain *replay.Chain) {
		if refusal = (ledger.SubmitResult{Code: ledger.SubmitMempoolFull, Message: "the node has not loaded its state"}); chain != nil {
			// A client would retry each transaction on its own, and so out of order. The Forwarder keeps the order, and withholds credit meanwhile.
			if refusal = g.relayFees.Admit(chain.State(), transaction); refusal.Code == ledger.SubmitMempoolFull {
				submitted.IsPostponed = true
			}
		}
	})
	refusal.ID = submitted.ID
	return refusal
}

// isHarmless reports whether submitted only cancels or revokes, so that a syncing or halted node may send it to whichever exchange runs.
func isHarmless(submitted *forwarder.Transaction) bool {
	return submitted.IsUrgent && !slices.ContainsFunc(submitted.Signed.Transaction.Operations, func(operation ledger.Operation) bool {
		decoded, _ := protocol.DecodeOperation(operation.Data)
		_, isWithdrawal := decoded.(protocol.Withdraw)
		return isWithdrawal
	})
}

// isRejectedAfterClosing reports whether a closed exchange rejects one of operations. An operation names no exchange, so a
// successor on the same ledger would execute it. The cancel in a key rotation is meant for both.
func isRejectedAfterClosing(operations []ledger.Operation) (isRejected bool) {
	for _, operation := range operations {
		if operation.Kind() == ledger.KindSetAuthority {
			return false
		}
		decoded, err := protocol.DecodeOperation(operation.Data)
		isRejected = isRejected || (err == nil && decoded != nil && !exchange.IsAllowedAfterClosing(decoded))
	}
	return isRejected
}

// isInvalid reports whether pending has expired, is signed under a replaced authority, or transfers more than its sender has.
func (g *Gateway) isInvalid(pending *ledger.Transaction) bool {
	if (pending.ExpiryHeight != 0 && pending.ExpiryHeight <= g.head.Height) || (pending.ExpiryTimeMs != 0 && pending.ExpiryTimeMs < g.head.TimestampMs) {
		return true
	}
	if pending.AuthorityVersion < g.Accounts.GetAuthorityVersion(pending.Sender) {
		return true
	}
	if !slices.ContainsFunc(pending.Operations, func(operation ledger.Operation) bool { return operation.Transfer != nil }) {
		return false
	}
	account, isKnown := g.Accounts.GetAccount(pending.Sender)
	for _, operation := range pending.Operations {
		if transfer := operation.Transfer; isKnown && transfer != nil && transfer.To != pending.Sender {
			if transfer.Amount > account.Balances[transfer.Coin] {
				return true
			}
			account.Balances[transfer.Coin] -= transfer.Amount
		}
	}
	return false
}

// handleStateChange leaves an included transaction to AddBlock. Otherwise a block would wake all of its requests at
// once, and under the Forwarder's lock.
func (g *Gateway) handleStateChange(id ledger.Hash, stage api.Stage) {
	if stage != api.StageIncluded || g.Outcomes.FindHeight(id) == 0 {
		g.Watchers.wakeOne(id)
	}
}

// Activate must precede the first use of a part. Until then a signer without clients spends nothing on them.
func (g *Gateway) Activate() {
	if !g.isActive.Load() && !g.isActive.Swap(true) {
		g.unloaded.Send()
	}
}

// IsActive reports whether Activate has been called.
func (g *Gateway) IsActive() bool { return g.isActive.Load() }

// PrepareBlock does the work on block that needs no other. The next AddBlock, on the same goroutine, uses the result.
func (g *Gateway) PrepareBlock(block *chainfeed.Block) {
	if g.isActive.Load() {
		g.Outcomes.PrepareBlock(block)
	}
}

// AddBlock must follow each block that the node applies, in order. Several updates are the consecutive blocks of a fork. Clients
// see them as one change, so a transaction that only moves to another block is neither revoked nor sent to the ledger again.
func (g *Gateway) AddBlock(updates ...chainfeed.Update) {
	g.blockTime.Store(new(time.Now()))
	if g.relayFees != nil {
		for _, update := range updates {
			g.relayFees.AddBlock(update.Block.Block)
		}
	}
	if !g.isActive.Load() {
		return
	}
	// The accounts come first, so that a client which sees an outcome also reads its effect on the wallet.
	for _, update := range updates {
		g.Accounts.AddBlock(update.Source, update.BlockHash)
	}
	changedIDs, isContinuous := g.Outcomes.AddBlock(updates...)
	g.head = updates[len(updates)-1].Source.Header
	g.Forwarder.HandleBlock(updates[0].Height, updates[len(updates)-1].Height)
	g.branch.Store(g.Outcomes.CopyBranch())
	if isContinuous {
		g.Watchers.wakeEach(changedIDs)
	} else {
		g.Watchers.wakeAll()
	}
	if !g.Accounts.IsLoaded() {
		g.unloaded.Send()
	}
}

// GetBranch returns the newest blocks that the Forwarder has seen.
func (g *Gateway) GetBranch() *outcomes.Branch { return g.branch.Load() }

// GetBlockSilence returns the time since the last block, or 0 before the first.
func (g *Gateway) GetBlockSilence() time.Duration {
	if blockTime := g.blockTime.Load(); blockTime != nil {
		return time.Since(*blockTime)
	}
	return 0
}

// Run calls the ledger until ctx ends.
func (g *Gateway) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { g.loadAccounts(ctx) })
	g.Forwarder.Run(ctx)
}

func (g *Gateway) loadAccounts(ctx context.Context) {
	for g.unloaded.Receive(ctx) {
		for delay := time.Duration(0); !g.Accounts.IsLoaded() && wait.Sleep(ctx, delay); {
			table, err := g.ledger.GetAccountTable(ctx)
			if err == nil {
				g.Accounts.Load(table)
			} else if delay == 0 && ctx.Err() == nil {
				g.logger.Warn("loading the ledger's accounts failed; each wallet read asks the ledger meanwhile", "error", err)
			}
			delay = backoff.ComputeNext(delay, loadDelayInitial, loadDelayMax)
		}
	}
}
