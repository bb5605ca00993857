package connect

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/connect/account"
	"github.com/kaldera-market/kaldera/internal/util/percentile"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func reportLatencies(b *testing.B, name string, latencies []time.Duration) {
	slices.Sort(latencies)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(percentile.FindNearestRank(latencies, percent).Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, percent))
	}
}

// timeOrder returns the time from call until the mempool has the transaction of sender, plus that from the request for the block that
// makes it final until call returns. That is an order's latency without the waits for blocks.
func (f *fixture) timeOrder(sender ledger.Address, call func()) time.Duration {
	start, returned := time.Now(), make(chan time.Time)
	go func() {
		call()
		returned <- time.Now()
	}()
	for state := (ledger.Account{}); state.PendingSequences == state.Sequences; {
		state = require.Value(f.Ledger.GetAccount(f.t.Context(), sender))
	}
	submissionTime := time.Since(start)
	for range ledger.FinalityDepth {
		f.Step()
	}
	time.Sleep(10 * time.Millisecond) // Blocks never follow each other at once.
	start = time.Now()
	require.Value(f.Ledger.Step(f.t.Context()))
	return submissionTime + (<-returned).Sub(start)
}

// BenchmarkAddedLatency alternates an order through the connector with the same order through the Go client. Run it with -benchtime 300x.
func BenchmarkAddedLatency(b *testing.B) {
	f := newFixture(b, 0)
	f.openUserStream()
	var direct, connected, reads []time.Duration
	for index := 0; b.Loop(); index++ {
		direct = append(direct, f.timeOrder(f.owner.Address(), func() {
			require.Value(f.owner.PlaceOrder(b.Context(), client.Order{Market: testMarket, Side: protocol.Sell, Quantity: "0.001", Price: "5"}))
		}))
		connected = append(connected, f.timeOrder(f.options.Key.Address(), func() {
			if placed := f.call("%s", formatLimitOrder(fmt.Sprint("order", index), "SELL", "0.001", "5")); placed.status != http.StatusOK {
				b.Error(placed)
			}
		}))
		start := time.Now()
		require.Equal(b, "NEW", f.call("GET order?symbol=KALCOIN&origClientOrderId=order%d", index).selectFields("status"))
		reads = append(reads, time.Since(start))
	}
	reportLatencies(b, "client", direct)
	reportLatencies(b, "connector", connected)
	reportLatencies(b, "read", reads)
}

// BenchmarkConcurrentOrders sends each order as its own request, on a schedule. An order's latency counts from its scheduled time
// until its final result. Run it with -benchtime 1x. The load with 18,000 orders in progress uses one WebSocket,
// because both ends of as many HTTP connections need more file descriptors than many systems allow.
func BenchmarkConcurrentOrders(b *testing.B) {
	const durationSeconds = 15
	for _, load := range []struct {
		ordersPerSecond int
		blockInterval   time.Duration
		usesSocket      bool
	}{{2000, 250 * time.Millisecond, false}, {2000, 3 * time.Second, true}} {
		b.Run(fmt.Sprintf("rate=%d/interval=%s/socket=%t", load.ordersPerSecond, load.blockInterval, load.usesSocket), func(b *testing.B) {
			f := newFixture(b, time.Hour)
			user := f.openUserStream()
			latencies := make([]time.Duration, durationSeconds*load.ordersPerSecond)
			done, sendOrder := make(chan struct{}), f.newHTTPOrderSender()
			if load.usesSocket {
				sendOrder = f.newSocketOrderSender()
			}
			go func() {
				defer close(done)
				f.sendScheduledOrders(load.ordersPerSecond, latencies, sendOrder)
			}()
			for blocks, isDone := time.Tick(load.blockInterval), false; !isDone; {
				select {
				case <-blocks:
					require.Value(f.Ledger.Step(b.Context()))
				case <-done:
					isDone = true
				}
			}
			f.waitUntil("the stream has every order", func() bool { return b.Failed() || len(user.listMessages("x", statusNew)) == len(latencies) })
			open := require.Value(f.NewClient().ListOrders(b.Context(), f.owner.Address(), client.OrderFilter{}, client.PageRequest{Limit: 1}))
			require.Equal(b, len(latencies), *open.TotalCount)
			b.ReportMetric(float64(len(latencies)), "orders")
			reportLatencies(b, "order", latencies)
		})
	}
}

// orderSender returns the status and the body of the response to the order with the parameters in form.
type orderSender func(form string) (status int, body string)

func (f *fixture) newHTTPOrderSender() orderSender {
	bot := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: account.PendingCountMax}}
	f.t.Cleanup(bot.CloseIdleConnections)
	return func(form string) (int, string) {
		reply, err := bot.Do(newSignedRequest(f.t.Context(), f.server.URL, "POST order?"+form))
		if err != nil {
			return 0, err.Error()
		}
		defer reply.Body.Close()
		return reply.StatusCode, string(require.Value(io.ReadAll(reply.Body)))
	}
}

func (f *fixture) newSocketOrderSender() orderSender {
	type reply struct {
		ID     string
		Status int
		Error  json.RawMessage
	}
	connection, _, err := websocket.Dial(f.t.Context(), f.server.URL+apiSocketPath, nil) //nolint:bodyclose // Dial closes it.
	require.NoError(f.t, err)
	var repliesByID sync.Map
	go func() {
		for next := (reply{}); wsjson.Read(f.t.Context(), connection, &next) == nil; next = (reply{}) {
			replies, _ := repliesByID.Load(next.ID)
			replies.(chan reply) <- next
		}
	}()
	// Thousands of goroutines that write in turn would be slower than the connector.
	requests := make(chan []byte, account.PendingCountMax)
	f.t.Cleanup(func() { close(requests) })
	go func() {
		for request := range requests {
			if err := connection.Write(f.t.Context(), websocket.MessageText, request); err != nil {
				panic(err)
			}
		}
	}()
	return func(form string) (int, string) {
		values, replies := require.Value(decodeForm(fmt.Sprintf("%s&apiKey=key&timestamp=%d", form, getTimeMs()))), make(chan reply, 1)
		values["signature"] = testCredentials.computeSignature(buildObjectPayload(values))
		repliesByID.Store(values["newClientOrderId"], replies)
		requests <- require.Value(json.Marshal(object{"id": values["newClientOrderId"], "method": "order.place", "params": values}))
		received := <-replies
		return received.Status, string(received.Error)
	}
}

func (f *fixture) sendScheduledOrders(ordersPerSecond int, latencies []time.Duration, sendOrder orderSender) {
	var orders sync.WaitGroup
	var reportFailure sync.Once
	start := time.Now()
	for index := range latencies {
		scheduled := start.Add(time.Duration(index) * time.Second / time.Duration(ordersPerSecond))
		time.Sleep(time.Until(scheduled))
		orders.Go(func() {
			_, form, _ := strings.Cut(formatLimitOrder(fmt.Sprint("order", index), "SELL", "0.001", protocol.FormatAmount(uint64(5000+index%500), 3)), "?")
			if status, body := sendOrder(form); status != http.StatusOK {
				reportFailure.Do(func() { f.t.Errorf("order %d has the response %d %s, expected status 200", index, status, body) })
			}
			latencies[index] = time.Since(scheduled)
		})
	}
	orders.Wait()
}
