package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/evmwallet"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// traderRetryBudget is how long a Trader repeats a read that no node could answer. It covers an election or a restart.
const traderRetryBudget = time.Minute

// TraderOptions tunes a Trader. The zero value waits for finality.
type TraderOptions struct {
	SenderOptions
	Confirmation Confirmation
	// Account, if set, is the account that granted the key with GrantTradeKey, and for which the Trader trades.
	Account ledger.Address
	// AllowStalledDeposits skips the check that returns ErrSettlementStalled.
	AllowStalledDeposits bool
	// OnProgress, if set, is called on the waiting goroutine when the state of a transaction changes.
	OnProgress func(Progress)
}

// Trader acts for one key through the nodes of a Client. It is safe for concurrent use.
//
// Each method that sends a transaction waits for its outcome, including the payment of a
// withdrawal or a refund. The type of an error says what happened:
//
//   - *RejectedError: the exchange rejected an operation, for good unless Provisional is set. The outcome is returned too.
//   - ErrPaymentRefused: the payout is claimable. The outcome is returned too.
//   - ErrPartiallyExecuted: the call has taken effect, but has missed its goal. The outcome is returned too.
//   - *UnconfirmedError: the transaction may still execute.
//   - any other error, such as *RefusedError or ErrOverloaded: nothing was executed.
type Trader struct {
	client *Client
	sender *Sender
	// key is nil if it is on another machine.
	key        *ledger.PrivateKey
	keyAddress ledger.Address
	// wallet is nil unless key is that of an EVM wallet, and owns the account.
	wallet         *evmwallet.Wallet
	network        *api.Network
	options        TraderOptions
	preflightReads singleflight.Group
	// firstOrderRead, unless nil, is closed once the first order has had its preflight. The mutex guards it.
	firstOrderRead chan struct{}
	// rulesVersion is the highest that a node has reported.
	rulesVersion atomic.Uint64
	nextOrderID  atomic.Uint64

	mutex sync.Mutex
	// observedHeight is the newest block that an outcome has reflected and that a signed header confirms.
	observedHeight uint64
	// preflightsByMarket holds the last preflight of each market symbol.
	preflightsByMarket map[string]preflight
	// lastPreflight is the newest of any market, or zero.
	lastPreflight preflight
	// liveTime is when a preflight last found the exchange running.
	liveTime time.Time
	// orderedAmounts sums the funds of all limit orders by asset, and committedAmounts of those whose call has returned.
	// Both may wrap around.
	orderedAmounts, committedAmounts [protocol.AssetsMax]uint64
	// reuseStartTime is the time of the last endPreflightReuse. Only a later preflight may be reused.
	reuseStartTime time.Time
}

// NewTrader connects key to the exchange. ctx bounds only the connection; call Close to stop.
//
// On an EVM chain, key is a wallet's or a trade-only key. A wallet sends its payments, grants and revocations as EVM
// transactions, which need WithEVMEndpoint and gas.
func (c *Client) NewTrader(ctx context.Context, key *ledger.PrivateKey, options TraderOptions) (*Trader, error) {
	trader, err := c.connectTrader(ctx, key.Address(), options)
	if err != nil {
		return nil, err
	}
	if err := checkKeyType(trader.network.ChainID, key, options.Account); err != nil {
		trader.Close()
		return nil, err
	}
	if trader.key = key; key.PublicKey().IsEVM() && !trader.isDelegated() {
		contract := evmwallet.Contract{Network: trader.sender.verifier.Network(), Endpoint: c.evmEndpoint}
		trader.wallet = &evmwallet.Wallet{Contract: contract, Key: key, PollInterval: trader.sender.options.PollInterval, AllowanceLock: semaphore.NewWeighted(1)}
	}
	return trader, nil
}

// Close stops resubmitting. Call WaitAllFinal first unless the Trader waits for finality anyway.
func (t *Trader) Close() { t.sender.Close() }

// WaitAllFinal waits until every transaction sent so far is final or has failed. It returns, joined and only once, the
// error of each call that returned before finality and whose transaction then ended differently, as after a fork.
// That covers every status, fill and amount that the call returned as settled, and no height.
func (t *Trader) WaitAllFinal(ctx context.Context) error {
	if err := t.sender.WaitAllFinal(ctx); err != nil {
		return err
	}
	t.sender.mutex.Lock()
	finalHeight := t.sender.finalHeight
	t.sender.mutex.Unlock()
	t.observeFinalHeight(finalHeight)
	return t.sender.takeLateFailures()
}

// Address returns the account for which the Trader acts: TraderOptions.Account, or else that of its key.
func (t *Trader) Address() ledger.Address { return cmp.Or(t.options.Account, t.keyAddress) }

// Network returns the network as it was when the Trader connected. The caller must not modify it.
func (t *Trader) Network() *api.Network { return t.network }

// Ledger returns the base ledger through the Trader's nodes. Its reads reflect every outcome returned so far.
func (t *Trader) Ledger() Ledger { return t.getRetryingClient().NewLedgerProxy(t.network) }

// Client returns a client whose reads reflect every outcome that the Trader has returned so far.
func (t *Trader) Client() *Client {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	view := t.client.WithMinHeight(t.observedHeight)
	view.trader = t
	return view
}

// observeHeight makes later reads reflect the block that an outcome names, and returns the height that it has adopted. Only a signed
// header raises it, because a false height would fail every read. Without verifiesHeights, lowerFalseHeight repairs that.
func (t *Trader) observeHeight(height uint64) uint64 {
	if head, _ := t.sender.heads.GetNewest(); t.verifiesHeights() {
		height = min(height, head.Height)
	}
	return t.raiseObservedHeight(height)
}

func (t *Trader) raiseObservedHeight(height uint64) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.observedHeight = max(t.observedHeight, height)
	return height
}

// observeFinalHeight is observeHeight for a final block. A replaced branch can have another block at that height, but ends less
// than ledger.FinalityDepth above it, so reads must reach that depth. A stream sends no header with the finality of an outcome.
func (t *Trader) observeFinalHeight(height uint64) uint64 {
	if adopted := t.observeHeight(height); adopted < height || height == 0 {
		return adopted
	}
	return t.raiseObservedHeight(height + ledger.FinalityDepth)
}

// observeOutcome is observeHeight for outcome, whose Height it lowers to the result.
func (t *Trader) observeOutcome(outcome *api.TransactionLookup) {
	height := t.observeHeight(outcome.Height)
	if outcome.Inclusion != nil && outcome.Inclusion.Final {
		height = max(height, t.observeFinalHeight(outcome.Inclusion.Height))
	}
	if height < outcome.Height {
		outcome.Height, outcome.BlockHash = height, ledger.Hash{}
	}
}

// getRetryingClient is Client for the reads of the Trader's own calls, which wait while no node can answer.
func (t *Trader) getRetryingClient() *Client {
	view := t.Client()
	view.caller.RetryBudget = traderRetryBudget
	return view
}

// Execute sends operations in one transaction, without checking them first, and waits for the outcome. If they
// include an order and no withdrawal, an overload fails all of them with ErrOverloaded.
func (t *Trader) Execute(ctx context.Context, operations ...protocol.Operation) (*api.TransactionLookup, error) {
	if len(operations) != 1 || !isCancel(operations[0]) {
		defer t.endPreflightReuse()
	}
	return t.executeOperations(ctx, sendOptions{}, operations...)
}

func isCancel(operation protocol.Operation) bool {
	_, isCancelOrder := operation.(protocol.CancelOrder)
	return isCancelOrder
}

func (t *Trader) executeOperations(ctx context.Context, options sendOptions, operations ...protocol.Operation) (*api.TransactionLookup, error) {
	hasWithdrawal, hasQuotes := false, false
	for _, operation := range operations {
		switch operation := operation.(type) {
		case protocol.PlaceOrder:
			options.placedIDs = append(options.placedIDs, operation.ID)
		case protocol.ReplaceOrder:
			options.replacedIDs = append(options.replacedIDs, operation.ID)
			if operation.Order.ID != operation.ID {
				options.placedIDs = append(options.placedIDs, operation.Order.ID)
			}
		case protocol.ReplaceLadder:
			hasQuotes = hasQuotes || operation.CountQuotes() > 0
		case protocol.Swap:
			options.placedIDs = append(options.placedIDs, operation.ID)
		case protocol.Withdraw:
			hasWithdrawal = true
		}
	}
	options.undoesCalls = slices.ContainsFunc(operations, canUndoCalls)
	options.isOrder = (hasQuotes || len(options.placedIDs)+len(options.replacedIDs) > 0) && !hasWithdrawal
	operations, err := t.delegateOperations(operations)
	if err != nil {
		return nil, err
	}
	return t.executeOnExchange(ctx, NewDataRequest(t.key, operations...), options)
}

// ExecuteRequest is Execute for ledger operations on any lane. At least one must concern the exchange.
func (t *Trader) ExecuteRequest(
	ctx context.Context, lane uint8, operations ...ledger.Operation,
) (*api.TransactionLookup, error) {
	if t.isDelegated() {
		return nil, ErrTradeOnlyKey
	}
	defer t.endPreflightReuse()
	options := sendOptions{undoesCalls: slices.ContainsFunc(t.sender.decodeOperations(operations), canUndoCalls)}
	return t.executeOnExchange(ctx, Request{Key: t.key, Lane: lane, Operations: operations}, options)
}

func (t *Trader) executeOnExchange(ctx context.Context, request Request, options sendOptions) (_ *api.TransactionLookup, err error) {
	if options.registration == nil {
		ctx, options.registration = t.sender.registerRequest(ctx, request.Operations)
		defer options.registration.finish(&err)
	}
	if err := t.checkReceiptsAvailable(ctx, request.Operations); err != nil {
		return nil, err
	}
	if err := t.checkExchange(ctx, request.Operations); err != nil {
		return nil, err
	}
	return t.sendAndWait(ctx, request, options)
}
