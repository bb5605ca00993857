package connect

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/devnet/devnettest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/keyfile"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const testMarket = "KAL/COIN"

var testCredentials = Credentials{APIKey: "key", Secret: "secret"}

// fixture is a connector with a trade-only key, for an account with 500 COIN and 1,000 KAL.
type fixture struct {
	*devnettest.Network
	t            testing.TB
	owner, taker *client.Trader
	options      Options
	connector    *Connector
	server       *httptest.Server
	// startSequence is the key's next sequence number after the test's first start, and earlierOrderCount counts the orders before it.
	startSequence     uint64
	earlierOrderCount int
}

// newAccountFixture starts no connector.
func newAccountFixture(t testing.TB, nodeCount int) *fixture {
	if test, isTest := t.(*testing.T); isTest {
		test.Parallel()
	}
	return newFixtureOnNetwork(t, devnettest.Start(t, nodeCount))
}

// newFixtureOnNetwork starts no connector.
func newFixtureOnNetwork(t testing.TB, network *devnettest.Network) *fixture {
	f := &fixture{Network: network, t: t, startSequence: 1}
	f.owner, f.taker = f.NewTrader(0, client.TraderOptions{}), f.NewTrader(1, client.TraderOptions{Confirmation: client.ConfirmIncluded})
	f.options = Options{
		Credentials: testCredentials, Directory: t.TempDir(), Key: keyfile.Generate(), Account: f.owner.Address(),
		RequestTimeout: RequestTimeoutMax, Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	funds := client.Funds{Amount: "500", Asset: "COIN"}
	f.execute(func() (*api.TransactionLookup, error) { return f.owner.Deposit(t.Context(), funds, "") })
	f.execute(func() (*api.TransactionLookup, error) { return f.taker.Deposit(t.Context(), funds, "") })
	f.execute(func() (*api.TransactionLookup, error) {
		return f.owner.GrantTradeKey(t.Context(), f.options.Key.Address(), 100_000)
	})
	f.applyDirectoryFault()
	return f
}

func newFixture(t testing.TB, cancelAfter time.Duration) *fixture {
	f := newAccountFixture(t, 2) // One node has no collateral for bids.
	f.options.CancelAfter = cancelAfter
	f.startConnector()
	t.Cleanup(f.stopConnector)
	f.stepUntilReady()
	return f
}

func (f *fixture) execute(call func() (*api.TransactionLookup, error)) {
	f.t.Helper()
	var err error
	f.StepDuring(func() { _, err = call() })
	require.NoError(f.t, err)
}

func (f *fixture) startConnector() {
	f.connector = require.Value(Open(f.t.Context(), f.NewClient(), f.options))
	f.server = httptest.NewServer(f.connector)
}

func (f *fixture) stepUntilReady() {
	f.execute(func() (*api.TransactionLookup, error) { return nil, f.connector.WaitUntilReady(f.t.Context()) })
}

func (f *fixture) stopConnector() {
	require.NoError(f.t, f.connector.Close())
	f.server.Close()
}

// takeOrder trades with the book as another account.
func (f *fixture) takeOrder(side protocol.Side, quantity, price string) {
	f.t.Helper()
	order := client.Order{Market: testMarket, Side: side, Quantity: quantity, Price: price, TimeInForce: protocol.FillOrKill, AllowFarPrice: true}
	f.execute(func() (*api.TransactionLookup, error) { return f.taker.PlaceOrder(f.t.Context(), order) })
}

// waitUntil produces no block.
func (f *fixture) waitUntil(description string, isSatisfied func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(RequestTimeoutMax); !isSatisfied(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout before %s", description)
		}
	}
}

// waitForMempool returns once the ledger holds a transaction of the key, which no block includes.
func (f *fixture) waitForMempool(sender interface{ Address() ledger.Address }) {
	f.t.Helper()
	f.waitUntil("the mempool has a transaction", func() bool {
		state := require.Value(f.Ledger.GetAccount(f.t.Context(), sender.Address()))
		return state.PendingSequences != state.Sequences
	})
}

// response is a decoded JSON body. Its numbers are json.Number.
type response struct {
	status int
	body   any
}

func decodeJSON(text []byte) (value any) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		panic(fmt.Sprintf("%q is not JSON: %v", text, err))
	}
	return value
}

// selectFields returns the named fields of an object, separated by spaces, or those of each object of a list, separated by commas.
func selectFields(value any, names string) string {
	if list, isList := value.([]any); isList {
		return strings.Join(mapList(list, func(item *any) string { return selectFields(*item, names) }), ", ")
	}
	return strings.Join(mapList(strings.Fields(names), func(name *string) string { return fmt.Sprint(value.(object)[*name]) }), " ")
}

func (r response) selectFields(names string) string { return selectFields(r.body, names) }

func (r response) getField(name string) any { return r.body.(object)[name] }

func signForm(form string) string {
	form = strings.TrimPrefix(fmt.Sprintf("%s&recvWindow=%d&timestamp=%d", form, receiveWindowMaxMs, getTimeMs()), "&")
	return form + "&signature=" + testCredentials.computeSignature(form)
}

// newSignedRequest takes a target such as "GET order?symbol=KALCOIN". The parameters of a POST go into its body.
func newSignedRequest(ctx context.Context, serverURL, target string) *http.Request {
	method, target, _ := strings.Cut(target, " ")
	path, form, _ := strings.Cut(target, "?")
	if !strings.HasPrefix(path, "/") {
		path = "/api/v3/" + path
	}
	query, body := signForm(form), ""
	if method == http.MethodPost {
		query, body = body, query
	}
	request := require.Value(http.NewRequestWithContext(ctx, method, serverURL+path+"?"+query, strings.NewReader(body)))
	request.Header.Set("X-MBX-APIKEY", testCredentials.APIKey)
	return request
}

func sendRequest(request *http.Request) response {
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return response{body: object{"msg": err.Error()}}
	}
	defer reply.Body.Close()
	return response{reply.StatusCode, decodeJSON(require.Value(io.ReadAll(reply.Body)))}
}

// call produces no block.
func (f *fixture) call(format string, arguments ...any) response {
	return sendRequest(newSignedRequest(f.t.Context(), f.server.URL, fmt.Sprintf(format, arguments...)))
}

// callWithBlocks produces blocks until the response arrives.
func (f *fixture) callWithBlocks(format string, arguments ...any) (result response) {
	f.StepDuring(func() { result = f.call(format, arguments...) })
	return result
}

// callWithTimeout ends the request's wait after a short time, as RequestTimeout does after a long one. It produces no block.
func (f *fixture) callWithTimeout(target string) response {
	ctx, cancel := context.WithTimeout(f.t.Context(), 200*time.Millisecond)
	defer cancel()
	recorder := httptest.NewRecorder()
	f.connector.ServeHTTP(recorder, newSignedRequest(ctx, f.server.URL, target))
	return response{recorder.Code, decodeJSON(recorder.Body.Bytes())}
}

// abandonOrder ends the wait of a limit order once that is pending, as RequestTimeout does. It produces no block.
func (f *fixture) abandonOrder(clientID, side, quantity, price string) response {
	ctx, cancel := context.WithCancel(f.t.Context())
	recorder, done := httptest.NewRecorder(), make(chan struct{})
	go func() {
		defer close(done)
		f.connector.ServeHTTP(recorder, newSignedRequest(ctx, f.server.URL, formatLimitOrder(clientID, side, quantity, price)))
	}()
	f.waitUntil("the order is pending", func() bool {
		_, found, _ := f.connector.account.FindOrderByClientID(clientID)
		return found
	})
	cancel()
	<-done
	return response{recorder.Code, decodeJSON(recorder.Body.Bytes())}
}

func formatLimitOrder(clientID, side, quantity, price string) string {
	return fmt.Sprintf("POST order?symbol=KALCOIN&type=LIMIT&timeInForce=GTC&newClientOrderId=%s&side=%s&quantity=%s&price=%s", clientID, side, quantity, price)
}

func (f *fixture) placeLimitOrder(clientID, side, quantity, price string) response {
	f.t.Helper()
	placed := f.callWithBlocks("%s", formatLimitOrder(clientID, side, quantity, price))
	if placed.status != http.StatusOK {
		f.t.Fatalf("order %s has the response %d %v, expected status 200", clientID, placed.status, placed.body)
	}
	return placed
}

// formatBalances returns the free and the locked amounts of COIN and KAL.
func formatBalances(account response) string {
	return selectFields(slices.DeleteFunc(account.getField("balances").([]any), func(balance any) bool {
		return !slices.Contains([]string{"COIN", "KAL"}, selectFields(balance, "asset"))
	}), "free locked")
}

func requireError(t *testing.T, expectedStatus, expectedCode int, actual response) {
	t.Helper()
	if actual.status != expectedStatus || actual.selectFields("code") != fmt.Sprint(expectedCode) {
		t.Fatalf("the response is %d %v, expected status %d and code %d", actual.status, actual.body, expectedStatus, expectedCode)
	}
}

// testSocket records every message of a WebSocket.
type testSocket struct {
	*fixture
	connection *websocket.Conn
	mutex      sync.Mutex
	messages   []object
	requestID  int
}

func (f *fixture) openSocket(path string) *testSocket {
	connection, _, err := websocket.Dial(f.t.Context(), f.server.URL+path, nil) //nolint:bodyclose // Dial closes it.
	require.NoError(f.t, err)
	s := &testSocket{fixture: f, connection: connection}
	go func() {
		defer connection.CloseNow()
		for {
			_, text, err := connection.Read(f.t.Context())
			if err != nil {
				return
			}
			s.mutex.Lock()
			s.messages = append(s.messages, decodeJSON(text).(object))
			s.mutex.Unlock()
		}
	}()
	return s
}

// listMessages returns the messages, or the events in them, whose field name has value.
func (s *testSocket) listMessages(name, value string) (selected []any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, received := range s.messages {
		if event, isWrapped := received["event"].(object); isWrapped {
			received = event
		}
		if fmt.Sprint(received[name]) == value {
			selected = append(selected, received)
		}
	}
	return selected
}

// sendMethod returns the id of the request.
func (s *testSocket) sendMethod(method string, arguments any) string {
	s.requestID++
	request := require.Value(json.Marshal(object{"id": s.requestID, "method": method, "params": arguments}))
	require.NoError(s.t, s.connection.Write(s.t.Context(), websocket.MessageText, request))
	return fmt.Sprint(s.requestID)
}

func (s *testSocket) callMethod(method string, arguments any) object {
	requestID := s.sendMethod(method, arguments)
	s.waitUntil("the socket has a response", func() bool { return len(s.listMessages("id", requestID)) > 0 })
	return s.listMessages("id", requestID)[0].(object)
}

func (f *fixture) openUserStream() *testSocket {
	s, timestamp := f.openSocket(apiSocketPath), getTimeMs()
	signature := testCredentials.computeSignature(fmt.Sprintf("apiKey=key&recvWindow=60000&timestamp=%d", timestamp))
	reply := s.callMethod("userDataStream.subscribe.signature", object{"apiKey": "key", "recvWindow": 60_000, "timestamp": timestamp, "signature": signature})
	require.Equal(f.t, "200", selectFields(reply, "status"))
	return s
}

// stepUntilEvents produces blocks until the named fields of the events of eventType are expected.
func (s *testSocket) stepUntilEvents(eventType, names, expected string) {
	s.t.Helper()
	s.StepUntil("the events are "+expected, func() bool { return len(s.listMessages("e", eventType)) > strings.Count(expected, ",") })
	require.Equal(s.t, expected, selectFields(s.listMessages("e", eventType), names))
}
