package account

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// sentTransaction waits for the test to send its result, which is a protocol.Reason or an error.
type sentTransaction struct {
	operations []protocol.Operation
	result     chan any
	height     uint64
}

// startScriptedAccount returns a ready Account, and its transactions.
func startScriptedAccount(t *testing.T, fileSystem vfs.FS) (*Account, <-chan *sentTransaction) {
	a := &Account{Store: openTestStore(t, fileSystem), orderQueue: make(chan *request, 8), cancelQueue: make(chan *request, 8)}
	a.window.configure(new(api.Network))
	a.orderLimit.configure(false)
	a.state.Store(State{Balances: []api.Balance{}, isFenced: true, isSettled: true, currentTime: time.Now()})
	transactions := make(chan *sentTransaction)
	a.execute = func(_ context.Context, operations []protocol.Operation) (*api.TransactionLookup, error) {
		sent := &sentTransaction{operations: operations, result: make(chan any)}
		transactions <- sent
		outcome := api.OperationOutcome{Status: api.OperationApplied}
		switch result := (<-sent.result).(type) {
		case error:
			return nil, result
		case protocol.Reason:
			if result != protocol.ReasonNone {
				outcome = api.OperationOutcome{Status: api.OperationRejected, Reason: &api.Reason{Code: result.String()}}
			}
		}
		return &api.TransactionLookup{Inclusion: &api.Inclusion{Height: sent.height}, Operations: []api.OperationOutcome{outcome}}, nil
	}
	a.settle = func(_ context.Context, unconfirmed *client.UnconfirmedError) (*api.TransactionLookup, error) {
		return nil, unconfirmed
	}
	a.workers.Go(func() { a.sendRequests(t.Context(), a.orderQueue) })
	a.workers.Go(func() { a.sendRequests(t.Context(), a.cancelQueue) })
	t.Cleanup(a.workers.Wait)
	return a, transactions
}

func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	return result
}

func startOrder(ctx context.Context, a *Account) <-chan error {
	return startCall(func() error {
		_, err := a.PlaceOrder(ctx, Placement{ClientID: "a", Terms: api.Order{Market: testMarket, Quantity: "10.0"}})
		return err
	})
}

func TestOrderIsOnDiskBeforeItIsSent(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	a, transactions := startScriptedAccount(t, fileSystem)
	placed := startOrder(t.Context(), a)
	sent := <-transactions
	_, err := addOrder(openTestStore(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})), "a")
	sent.result <- protocol.ReasonWouldTrade
	require.ErrorContains(t, <-placed, "would_trade")
	require.Equal(t, true, errors.Is(err, ErrDuplicateClientID))
}

func TestOnlyAnOrderThatCanNeverExecuteFreesItsClientID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, transactions := startScriptedAccount(t, vfs.NewMem())
		placed := startOrder(t.Context(), a)
		(<-transactions).result <- client.ErrOverloaded
		require.ErrorContains(t, <-placed, ReasonNotExecuted)

		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		placed = startOrder(ctx, a)
		(<-transactions).result <- &client.UnconfirmedError{Cause: client.ErrUnavailable}
		require.Equal(t, true, errors.Is(<-placed, ErrUnknownOutcome))
		require.Equal(t, true, errors.Is(<-startOrder(t.Context(), a), ErrDuplicateClientID))
	})
}

func TestCancelThatOvertakesItsOrderIsRepeated(t *testing.T) {
	for name, cancelOrder := range map[string]func(context.Context, *Account, Order) error{
		"one": func(ctx context.Context, a *Account, order Order) error {
			_, err := a.CancelOrder(ctx, order)
			return err
		},
		"all": func(ctx context.Context, a *Account, _ Order) error {
			_, err := a.CancelAll(ctx, &api.Market{Symbol: testMarket})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, transactions := startScriptedAccount(t, vfs.NewMem())
				placed, placement := startOrder(t.Context(), a), <-transactions
				order := a.ListLiveOrders("")[0]
				cancelled := startCall(func() error { return cancelOrder(t.Context(), a, order) })
				(<-transactions).result <- protocol.ReasonUnknownOrder
				placement.result <- protocol.ReasonNone
				require.NoError(t, a.applyBlocks(ledger.BlockRef{Height: 1}, []api.Order{newEvent(order.ID, api.OrderOpen, "0.0", 1)}, nil, nil))
				require.NoError(t, <-placed)

				repeated := <-transactions
				repeated.result <- protocol.ReasonNone
				require.Equal(t, []protocol.Operation{protocol.CancelOrder{ID: order.ID}}, repeated.operations)
				require.NoError(t, a.applyBlocks(ledger.BlockRef{Height: 2}, []api.Order{newEvent(order.ID, api.OrderCancelled, "0.0", 2)}, nil, nil))
				require.NoError(t, <-cancelled)
			})
		})
	}
}

func TestRepetitionDoesNotMeetTheRejectionEventOfItsPredecessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, transactions := startScriptedAccount(t, vfs.NewMem())
		placed, sent := startOrder(t.Context(), a), <-transactions
		sent.height = 5
		sent.result <- protocol.ReasonWouldTrade
		synctest.Wait()
		require.Equal(t, true, errors.Is(a.CheckClientID(t.Context(), "a"), ErrDuplicateClientID))
		a.updateState(func(state *State) { state.appliedHeight = 5 })
		require.ErrorContains(t, <-placed, "would_trade")
	})
}

func TestFailedSettlementIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, transactions := startScriptedAccount(t, vfs.NewMem())
		a.settle = func(context.Context, *client.UnconfirmedError) (*api.TransactionLookup, error) {
			return nil, &client.RefusedError{Code: ledger.SubmitSequenceConsumed}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		placed := startOrder(ctx, a)
		(<-transactions).result <- &client.UnconfirmedError{Cause: client.ErrUnavailable}
		require.ErrorContains(t, <-placed, ReasonNotExecuted)
	})
}

func TestOrderIsNotSignedAfterItsRequestHasTimedOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := startScriptedAccount(t, vfs.NewMem())
		a.execute = func(context.Context, []protocol.Operation) (*api.TransactionLookup, error) {
			t.Error("the order was sent")
			return nil, client.ErrOverloaded
		}
		ctx, cancel := context.WithTimeout(t.Context(), -time.Second)
		defer cancel()
		require.Equal(t, true, <-startOrder(ctx, a) != nil)
		require.Equal(t, ReasonNotExecuted, require.Value(a.WaitUntilDecided(t.Context(), OrderKey{testMarket, a.computeOrderID("a")})).Reason.Code)
	})
}

func TestTransactionOnAnEVMChainFitsANewAccountsFeeWindow(t *testing.T) {
	const gatewayWindowSize, requestCount = 64, 200
	synctest.Test(t, func(t *testing.T) {
		a := &Account{Store: openTestStore(t, vfs.NewMem()), cancelQueue: make(chan *request, requestCount)}
		a.window.configure(&api.Network{ChainID: ledger.FormatEVMChainID(1337, ledger.Address{1})})
		var sentCount atomic.Int64
		a.execute = func(_ context.Context, operations []protocol.Operation) (*api.TransactionLookup, error) {
			if sentCount.Add(int64(len(operations))); len(operations) >= gatewayWindowSize {
				t.Errorf("a transaction has %d operations, expected fewer than %d", len(operations), gatewayWindowSize)
			}
			return nil, client.ErrOverloaded
		}
		for range requestCount {
			require.Value(enqueueRequest(a.cancelQueue, &request{operation: protocol.CancelOrder{}}))
		}
		a.workers.Go(func() { a.sendRequests(t.Context(), a.cancelQueue) })
		t.Cleanup(a.workers.Wait)
		synctest.Wait()
		require.Equal(t, requestCount, sentCount.Load())
	})
}

func TestOrdersOnAnEVMChainWaitUnsignedUntilEarlierOnesArePaid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := &Account{Store: openTestStore(t, vfs.NewMem()), orderQueue: make(chan *request, 1000)}
		a.window.configure(new(api.Network))
		a.orderLimit.configure(true)
		var sentCount atomic.Int64
		a.execute = func(ctx context.Context, operations []protocol.Operation) (*api.TransactionLookup, error) {
			sentCount.Add(int64(len(operations)))
			wait.Sleep(ctx, time.Minute)
			return &api.TransactionLookup{Inclusion: new(api.Inclusion), Operations: make([]api.OperationOutcome, len(operations))}, nil
		}
		for range cap(a.orderQueue) {
			require.Value(enqueueRequest(a.orderQueue, &request{operation: protocol.PlaceOrder{}}))
		}
		a.workers.Go(func() { a.sendRequests(t.Context(), a.orderQueue) })
		t.Cleanup(a.workers.Wait)
		time.Sleep(time.Second)
		for _, expectedCount := range []int64{63, 63 + 126, 63 + 126 + 252} {
			require.Equal(t, expectedCount, sentCount.Load())
			time.Sleep(time.Minute)
		}
	})
}

func TestOrderThatARenewalOvertakesIsSentAgainWithTheSwitch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, transactions := startScriptedAccount(t, vfs.NewMem())
		a.deadManSwitch.needsRemoval.Store(true)
		placed := startOrder(t.Context(), a)
		for range 2 {
			sent := <-transactions
			sent.result <- client.ErrOverloaded
			require.Equal(t, 2, len(sent.operations))
			require.Equal(t, protocol.Operation(protocol.ScheduleCancelAll{}), sent.operations[0])
		}
		require.ErrorContains(t, <-placed, ReasonNotExecuted)
	})
}

func TestOrderThatExpiresWhileItsCallWaitsIsNotSigned(t *testing.T) {
	for name, replaced := range map[string]*OrderKey{"placement": nil, "replacement": {testMarket, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				a, _ := startScriptedAccount(t, vfs.NewMem())
				require.NoError(t, a.applyBlocks(ledger.BlockRef{Height: 1}, []api.Order{newEvent(1, api.OrderOpen, "0.0", 1)}, nil, nil))
				a.execute = func(_ context.Context, operations []protocol.Operation) (*api.TransactionLookup, error) {
					data := protocol.Conditions{NeedsSwitch: true}.EncodeOperation(protocol.Delegated{Account: ledger.Address{1}, Operation: operations[0]})
					transaction := &ledger.Transaction{Lane: protocol.LaneData, Operations: []ledger.Operation{{Data: data}}}
					require.NoError(t, a.reserveSequence(transaction, 0))
					time.Sleep(2 * time.Second)
					return nil, cmp.Or(a.reserveSequence(transaction, 0), errors.New("the order was signed"))
				}
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				order, err := a.PlaceOrder(ctx, Placement{
					Terms: api.Order{Market: testMarket, Quantity: "10.0"}, Operation: protocol.PlaceOrder{Side: protocol.Sell, Price: 1, Quantity: 1}, Replaced: replaced,
				})
				require.Equal(t, true, errors.Is(err, ErrUnknownOutcome))
				require.Equal(t, errRequestExpired.Error(), require.Value(a.WaitUntilDecided(t.Context(), order.GetKey())).Reason.Explanation)
			})
		})
	}
}
