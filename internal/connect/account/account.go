package account

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	retryDelay = time.Second
	// statusAgeMax is how long a node's status counts. A node repeats it every api.StatusIntervalMax.
	statusAgeMax = 2 * api.StatusIntervalMax
	// grantReadBlocks is the number of blocks between two reads of the key's grant.
	grantReadBlocks = 8
)

var (
	// ErrUnknownOutcome means that an operation may have executed, or still may.
	ErrUnknownOutcome = errors.New("no final block is known to have decided the request")
	// ErrNotCurrent means that the connector is starting or reaches no current node. Nothing was sent.
	ErrNotCurrent = errors.New("the connector does not have the current state of the exchange")
)

// Options configures an Account.
type Options struct {
	// Directory has a store for each network.
	Directory string
	Key       *ledger.PrivateKey
	// Account is zero if Key trades for its own address.
	Account ledger.Address
	// CancelAfter is the period of the dead-man switch. With zero, a switch that would cancel the key's orders is removed once.
	CancelAfter time.Duration
	// HistoryNodes has a client of each single node, because their histories can differ in length.
	HistoryNodes []*client.Client
	// ObserveChanges and ObserveBalances receive what has become final, in order. They must not block or call the Account.
	ObserveChanges  func([]Change)
	ObserveBalances func([]api.Balance)
	// ObserveGap is called if some changes will never reach ObserveChanges.
	ObserveGap func()
	Logger     *slog.Logger
}

// State is what an Account knows besides its Store.
type State struct {
	// Markets follows the votes.
	Markets []api.Market
	// Balances are those of the final block balanceHeight, or nil.
	Balances      []api.Balance
	balanceHeight uint64
	// The store has every event up to appliedHeight, the last of which is at changedHeight.
	appliedHeight, changedHeight uint64
	// currentTime is when a current node last sent its status, or zero.
	currentTime time.Time
	// isFenced is set once no transaction of an earlier process can execute, and isSettled once the store has all their outcomes.
	isFenced, isSettled bool
}

// Account trades for one account, and reports only its final state. It is safe for concurrent use.
type Account struct {
	*Store
	options Options
	logger  *slog.Logger
	nodes   *client.Client
	trader  *client.Trader
	// execute is executeOperations, and settle the trader's SettleTransaction, except in tests.
	settle     func(context.Context, *client.UnconfirmedError) (*api.TransactionLookup, error)
	execute    executeFunction
	window     sequenceWindow
	orderLimit orderLimit
	arrivals   arrivals
	// Cancels have their own queue, because a transaction without orders needs no credit.
	orderQueue, cancelQueue chan *request
	// awaitedOrders has the OrderKey of each PlaceOrder in progress.
	awaitedOrders sync.Map
	// unsignedRequests maps the id of the last order of each call in progress to the call's []*request.
	unsignedRequests sync.Map
	// sequenceReserved is sent after each reservation in window.
	sequenceReserved wait.Signal
	// verifiedNodes has each of Options.HistoryNodes that serves the trader's network.
	verifiedNodes sync.Map
	// activity is sent for each sign of the bot. hasOrdered is set once the dead-man switch has an order to protect.
	activity      wait.Signal
	hasOrdered    atomic.Bool
	deadManSwitch switchState
	stop          context.CancelFunc
	workers       sync.WaitGroup

	lacksGrant atomic.Bool
	stateMutex sync.Mutex
	state      wait.Value[State]
}

// Open loads the account's store and starts to follow the exchange. ctx bounds only the connection; call Close to stop.
func Open(ctx context.Context, nodes *client.Client, options Options) (_ *Account, err error) {
	a := &Account{
		options: options, logger: options.Logger, activity: wait.NewSignal(), sequenceReserved: wait.NewSignal(),
		orderQueue: make(chan *request, PendingCountMax), cancelQueue: make(chan *request, PendingCountMax),
	}
	traderOptions := client.TraderOptions{Account: options.Account}
	traderOptions.IsKeyShared = true
	traderOptions.ReserveSequence = a.reserveSequence
	if a.trader, err = nodes.NewTrader(ctx, options.Key, traderOptions); err != nil {
		return nil, err
	}
	// The store belongs to the Trader's network, even if the user has given no id.
	a.nodes = nodes.WithNetworkID(a.trader.Network().NetworkID)
	markets, err := a.nodes.ListMarkets(ctx)
	if err == nil {
		err = a.checkOptions(ctx)
	}
	var directory string
	if err == nil {
		directory, err = findStoreDirectory(options.Directory, a.trader.Network())
	}
	if err == nil {
		a.Store, err = openStore(vfs.Default, directory, a.trader.Address(), options.Key.Address())
	}
	if err != nil {
		a.trader.Close()
		return nil, err
	}
	a.observeChanges, a.execute, a.settle = options.ObserveChanges, a.executeOperations, a.trader.SettleTransaction
	a.window.configure(a.trader.Network())
	a.orderLimit.configure(a.trader.Network().ChainID.IsEVM())
	a.state.Store(State{Markets: markets.Items})
	earlierOrders, earlierBound := a.ListLiveOrders(""), a.sequenceBound
	a.hasOrdered.Store(slices.ContainsFunc(earlierOrders, func(order Order) bool { return order.ClientID != "" }))
	ctx, a.stop = context.WithCancel(context.WithoutCancel(ctx))
	a.workers.Go(func() { a.followAccount(ctx) })
	a.workers.Go(func() { a.followVenue(ctx) })
	a.workers.Go(func() { a.settleEarlierProcess(ctx, earlierBound, earlierOrders) })
	a.workers.Go(func() { a.sendRequests(ctx, a.orderQueue) })
	a.workers.Go(func() { a.sendRequests(ctx, a.cancelQueue) })
	a.workers.Go(func() { a.renewSwitch(ctx) })
	return a, nil
}

func (a *Account) checkOptions(ctx context.Context) error {
	if err := a.readGrant(ctx); err != nil {
		return err
	} else if !a.CanTrade() {
		return fmt.Errorf("account %s has not granted the key %s, or the grant has ended; see `kaldera trade-key grant`", a.trader.Address(), a.options.Key.Address())
	}
	return a.checkSwitchPeriod(ctx)
}

// readGrant updates the result of CanTrade.
func (a *Account) readGrant(ctx context.Context) error {
	keyAddress := a.options.Key.Address()
	if a.trader.Address() == keyAddress {
		return nil
	}
	controls, err := a.nodes.GetControls(ctx, a.trader.Address())
	if err == nil {
		a.lacksGrant.Store(!slices.ContainsFunc(controls.TradeKeys, func(granted api.TradeKey) bool { return granted.Key == keyAddress }))
	}
	return err
}

// CanTrade reports whether the key could trade for the account within the last grantReadBlocks blocks.
func (a *Account) CanTrade() bool { return !a.lacksGrant.Load() }

// Close stops at once. The next Open settles the orders that are pending.
func (a *Account) Close() error {
	a.stop()
	a.trader.Close()
	a.workers.Wait()
	var err error
	if state, _ := a.state.Load(); state.isFenced {
		err = errors.Join(a.saveHadOrdered(a.hasOrdered.Load() || !state.isSettled), a.saveSequenceBound(a.window.unusedSequence.Load()+1))
	}
	return errors.Join(err, a.database.Close())
}

// GetNodes returns a client that reads only from the nodes of the Account's network.
func (a *Account) GetNodes() *client.Client { return a.nodes }

// GetNetworkID returns the id of the Account's network.
func (a *Account) GetNetworkID() ledger.Hash { return a.trader.Network().NetworkID }

// Address returns the address of the account.
func (a *Account) Address() ledger.Address { return a.trader.Address() }

func (a *Account) updateState(modify func(*State)) {
	a.stateMutex.Lock()
	defer a.stateMutex.Unlock()
	state, _ := a.state.Load()
	modify(&state)
	a.state.Store(state)
}

// GetMarkets returns the newest markets, which the caller must not modify.
func (a *Account) GetMarkets() []api.Market {
	state, _ := a.state.Load()
	return state.Markets
}

func (a *Account) waitForState(ctx context.Context, isAwaited func(*State) bool) (State, error) {
	for {
		state, changed := a.state.Load()
		if isAwaited(&state) {
			return state, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return state, ErrNotCurrent
		}
	}
}

func (s *State) isNodeCurrent() bool { return time.Since(s.currentTime) < statusAgeMax }

// WaitUntilNodeCurrent waits until a current node answers.
func (a *Account) WaitUntilNodeCurrent(ctx context.Context) error {
	_, err := a.waitForState(ctx, (*State).isNodeCurrent)
	return err
}

// WaitUntilSettled waits until the store has every outcome of earlier processes. No later Change can have been reported by one of them.
func (a *Account) WaitUntilSettled(ctx context.Context) error {
	_, err := a.waitForState(ctx, func(state *State) bool { return state.isSettled })
	return err
}

// WaitUntilReady waits until the store is current, has every order of earlier processes, and orders are sent at once.
func (a *Account) WaitUntilReady(ctx context.Context) error {
	_, err := a.waitForState(ctx, func(state *State) bool { return state.isSettled && state.Balances != nil && state.isNodeCurrent() })
	return err
}

// GetBalances returns final balances that reflect everything that the store had when the call began.
func (a *Account) GetBalances(ctx context.Context) ([]api.Balance, error) {
	start, err := a.waitForState(ctx, func(state *State) bool { return state.isSettled })
	if err != nil {
		return nil, err
	}
	state, err := a.waitForState(ctx, func(state *State) bool {
		return state.Balances != nil && state.balanceHeight >= start.changedHeight && state.isNodeCurrent()
	})
	return state.Balances, err
}
