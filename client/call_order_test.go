package client

import (
	"errors"
	"net/http"
	"path"
	"regexp"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client/internal/submit"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

// blockNextPreflight holds the answer to the next preflight until release is called.
func (f *traderFixture) blockNextPreflight() (release func()) {
	var isUsed atomic.Bool
	released := make(chan struct{})
	f.alterResource = func(request *http.Request, resource any) any {
		if path.Base(request.URL.Path) == "preflight" && !isUsed.Swap(true) {
			select {
			case <-released:
			case <-request.Context().Done():
			}
		}
		return resource
	}
	return func() {
		close(released)
		synctest.Wait()
	}
}

func TestCancelFailsOnlyTheEarlierCallThatItWouldHaveUndoneDuringItsRead(t *testing.T) {
	type call = func(f *traderFixture) (*api.TransactionLookup, error)
	placeOrder := func(f *traderFixture) (*api.TransactionLookup, error) {
		return f.PlaceOrder(f.t.Context(), Order{ID: 7, Market: "kal-coin", Side: protocol.Sell, Price: "4", Quantity: "1"})
	}
	replaceLadder := func(f *traderFixture) (*api.TransactionLookup, error) {
		return f.ReplaceLadder(f.t.Context(), Ladder{Market: "KAL/COIN", Asks: []Quote{{"4", "1"}}})
	}
	deposit := func(f *traderFixture) (*api.TransactionLookup, error) {
		return f.Deposit(f.t.Context(), Funds{"0.5", "COIN"}, "buy 1 KAL @ 0.25")
	}
	setSwitch := func(f *traderFixture) (*api.TransactionLookup, error) { return f.CancelAllAfter(f.t.Context(), 20) }
	for name, step := range map[string]struct {
		earlier           call
		unrelated, urgent protocol.Operation
	}{
		"order by market":  {placeOrder, protocol.CancelAll{Market: 1}, protocol.CancelAll{}},
		"order by id":      {placeOrder, protocol.CancelOrder{ID: 8}, protocol.CancelOrder{ID: 7}},
		"order by ladder":  {placeOrder, protocol.ScheduleCancelAll{}, protocol.ReplaceLadder{FirstID: 1}},
		"ladder by market": {replaceLadder, protocol.CancelAll{Market: 1}, protocol.CancelAll{Market: protocol.AllMarkets}},
		"kept order":       {replaceLadder, protocol.CancelAll{Market: 1}, protocol.CancelOrder{ID: 7}},
		"memo":             {deposit, protocol.CancelAll{Market: 1}, protocol.CancelAll{}},
		"switch":           {setSwitch, protocol.CancelAll{}, protocol.ScheduleCancelAll{}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
				f.base.produceBlocks(1)
				release := f.blockNextPreflight()
				getError := f.startCall(func() (*api.TransactionLookup, error) { return step.earlier(f) })
				require.NoError(t, f.startOperation(step.unrelated)())
				requirePending(t, getError)
				require.NoError(t, f.startOperation(step.urgent)())
				require.Equal(t, errOvertaken, getError())
				release()
				f.base.produceBlocks(1)
				require.Equal(t, 2, len(f.base.executed))
				calls := f.sender.unsignedCalls
				require.Equal(t, 0, f.sender.preparingCalls.Len()+len(calls.unindexed)+len(calls.byOrderID)+len(calls.others))
			})
		})
	}
}

func TestCancelThatNeedsCreditFollowsAnEarlierOrderThatIsReading(t *testing.T) {
	operations := []protocol.Operation{protocol.CancelAll{Market: protocol.AllMarkets}, protocol.ClaimFees{}}
	for _, isRequest := range []bool{false, true} {
		runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
			release := f.blockNextPreflight()
			f.startOrder()
			f.startCall(func() (*api.TransactionLookup, error) {
				if isRequest {
					return f.ExecuteRequest(t.Context(), protocol.LaneData, protocol.WrapOperations(operations...)...)
				}
				return f.Execute(t.Context(), operations...)
			})
			release()
			f.base.produceBlocks(1)
			f.requireExecuted("PlaceOrder", "CancelAll")
		})
	}
}

func TestCancelByIDFailsAReadingLadderOnlyInTheMarketOfItsOrder(t *testing.T) {
	for orderMarket, expectedErr := range map[string]error{"KAL/COIN": errOvertaken, "KAL/USD": nil} {
		runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
			releasePreflight, lookupGate := f.blockNextPreflight(), make(chan struct{})
			alterPreflight := f.alterResource
			f.alterResource = func(request *http.Request, resource any) any {
				if path.Base(request.URL.Path) != "7" {
					return alterPreflight(request, resource)
				}
				<-lookupGate
				return api.OrderLookup{Order: api.Order{Market: orderMarket}}
			}
			getError := f.startCall(func() (*api.TransactionLookup, error) {
				return f.ReplaceLadder(t.Context(), Ladder{Market: "KAL/COIN", Asks: []Quote{{"4", "1"}}})
			})
			require.NoError(t, f.startOperation(protocol.CancelOrder{ID: 7})())
			releasePreflight()
			requirePending(t, getError)
			close(lookupGate)
			synctest.Wait()
			require.Equal(t, expectedErr, getError())
		})
	}
}

func TestCancelsBesideABurstOfOrdersReadOnlyTheirOwnOrders(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		const orderCount = 100
		readCount := 0
		for id := range uint64(orderCount) {
			f.sender.registerCall(t.Context(), func() []protocol.Operation {
				readCount++
				return []protocol.Operation{protocol.PlaceOrder{ID: id}}
			})
		}
		for id := range uint64(orderCount) {
			require.Value(f.CancelOrder(t.Context(), 2*id))
		}
		require.Equal(t, orderCount/2, f.sender.preparingCalls.Len())
		require.Equal(t, orderCount+orderCount/2, readCount)
	})
}

func TestCancelDoesNotFailALaterOrder(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		releaseCancel := f.blockNextPreflight()
		getCancelError := f.startOperation(protocol.CancelAll{})
		releaseOrder := f.blockNextPreflight()
		getOrderError := f.startOrder()
		releaseCancel()
		releaseOrder()
		require.NoError(t, errors.Join(getCancelError(), getOrderError()))
		f.base.produceBlocks(1)
		f.requireExecuted("CancelAll", "PlaceOrder")
	})
}

func TestLadderWithQuotesKeepsTheCallOrder(t *testing.T) {
	runWithTrader(t, TraderOptions{Confirmation: ConfirmSubmitted}, func(t *testing.T, f *traderFixture) {
		release := f.blockNextPreflight()
		calls := []func() error{f.startOrder(), f.startOperation(protocol.ReplaceLadder{FirstID: 1, Asks: []protocol.Quote{{Price: 1, Quantity: 1}}})}
		release()
		require.NoError(t, errors.Join(calls[0](), calls[1]()))
		f.base.produceBlocks(1)
		f.requireExecuted("PlaceOrder", "ReplaceLadder")
	})
}

// CANCEL-700: a cancel-all gets the Sender's mutex ahead of an order that has waited for it.
func TestCallKeepsItsPositionWhileItWaitsForTheMutex(t *testing.T) {
	sender := &Sender{driver: newDriver(submit.Config{})}
	registrations := make(chan *callRegistration)
	register := func(operation protocol.Operation) {
		_, registration := sender.registerOperation(t.Context(), operation)
		registrations <- registration
	}
	for range 20 {
		sender.mutex.Lock()
		go register(protocol.PlaceOrder{ID: 7})
		waitUntilRegistrationBlocks()
		sender.mutex.Unlock() // It only wakes the order's goroutine, so the running one locks first.
		_, cancel := sender.registerOperation(t.Context(), protocol.CancelAll{Market: protocol.AllMarkets})
		order := <-registrations
		require.Equal(t, []*callRegistration{order}, sender.unsignedCalls.listSupersededCalls(cancel))
		order.finish(new(error))
		cancel.finish(new(error))
	}
}

// waitUntilRegistrationBlocks returns once a goroutine waits for a mutex in registerCall.
func waitUntilRegistrationBlocks() {
	pattern := regexp.MustCompile(`\[sync\.Mutex\.Lock.*\n(.+\n)*.+registerCall`)
	for stacks := make([]byte, 1<<24); !pattern.Match(stacks[:runtime.Stack(stacks, true)]); {
		runtime.Gosched()
	}
}
