package server

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"
	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/api/traderstream"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// loadConcurrency exceeds the workers of a node with 8 cores.
const loadConcurrency = 8

// isolationClient is one client address of an isolationNode.
type isolationClient struct {
	*isolationNode
	address string
	http    *http.Client
	// servedCount counts the responses and messages other than refusals. invalidRequest is the refusal of an invalid case, or nil.
	servedCount    atomic.Int64
	invalidRequest atomic.Pointer[string]
}

// loadFunction uses the node as much as the client's limits allow, until ctx ends.
type loadFunction func(ctx context.Context, c *isolationClient)

// sendHTTP returns the status, or 0 if the request fails. A nil body sends a GET.
func (c *isolationClient) sendHTTP(ctx context.Context, path string, body []byte) int {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	request := require.Value(http.NewRequestWithContext(ctx, method, c.url+path, bytes.NewReader(body)))
	request.Header = http.Header{"X-Forwarded-For": {c.address}, "Content-Type": {"application/json"}}
	response, err := c.http.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK, http.StatusNotFound, http.StatusRequestEntityTooLarge: // A search can be costly and find nothing.
		c.servedCount.Add(1)
	case http.StatusBadRequest, http.StatusMethodNotAllowed, http.StatusInternalServerError:
		detail, _ := io.ReadAll(response.Body)
		c.invalidRequest.Store(new(string(detail)))
	}
	if _, err := io.Copy(io.Discard, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

// openWebSocket returns nil if the node refuses. The connection ends with ctx.
func (c *isolationClient) openWebSocket(ctx context.Context, path string) *websocket.Conn {
	options := &websocket.DialOptions{HTTPHeader: http.Header{"X-Forwarded-For": {c.address}}}
	connection, _, err := websocket.Dial(ctx, c.url+path, options) //nolint:bodyclose // Dial closes the body.
	if err != nil {
		return nil
	}
	connection.SetReadLimit(-1)
	context.AfterFunc(ctx, func() { _ = connection.CloseNow() })
	return connection
}

// repeatAttempt calls attempt on goroutineCount goroutines. Each backs off after a refusal, which also costs a unit, and all
// together stay within the request rate on a route that has no limit.
func repeatAttempt(ctx context.Context, goroutineCount int, attempt func(index int) (isServed bool)) {
	var group sync.WaitGroup
	defer group.Wait()
	interval := time.Duration(goroutineCount) * time.Second / DefaultRequestsPerSecondMax
	for first := range goroutineCount {
		group.Go(func() {
			wait.Sleep(ctx, interval*time.Duration(first)/time.Duration(goroutineCount))
			for index, delay := first, interval; ctx.Err() == nil; index += goroutineCount + 1 {
				startTime := time.Now()
				if attempt(index) {
					delay = interval
				} else {
					delay = backoff.ComputeNext(delay, interval, max(interval, time.Second/4))
				}
				wait.Sleep(ctx, delay-time.Since(startTime))
			}
		})
	}
}

func repeatGet(paths ...string) loadFunction {
	return func(ctx context.Context, c *isolationClient) {
		expanded := strings.Split(c.expandSubjects(strings.Join(paths, "\n")), "\n")
		repeatAttempt(ctx, loadConcurrency, func(index int) bool {
			return c.sendHTTP(ctx, expanded[index%len(expanded)], nil) != http.StatusTooManyRequests
		})
	}
}

func repeatPost(path string, newBody func(*isolationNode) any) loadFunction {
	return func(ctx context.Context, c *isolationClient) {
		body := require.Value(json.Marshal(newBody(c.isolationNode)))
		repeatAttempt(ctx, loadConcurrency, func(int) bool { return c.sendHTTP(ctx, path, body) != http.StatusTooManyRequests })
	}
}

// holdRequests opens as many waiting requests as the rate limit admits.
func holdRequests(path string) loadFunction {
	return func(ctx context.Context, c *isolationClient) {
		expanded := c.expandSubjects(path)
		repeatAttempt(ctx, waitsPerClientMax, func(int) bool {
			if c.sendHTTP(ctx, expanded, nil) == 0 && ctx.Err() != nil {
				c.servedCount.Add(1)
			}
			return true
		})
	}
}

func repeatConnection(path string) loadFunction {
	return func(ctx context.Context, c *isolationClient) {
		repeatAttempt(ctx, loadConcurrency, func(int) bool {
			connectionCtx, cancel := context.WithCancel(ctx)
			defer cancel()
			isOpen := c.openWebSocket(connectionCtx, path) != nil
			if isOpen {
				c.servedCount.Add(1)
			}
			return isOpen
		})
	}
}

// discardMessages reads connection until it fails.
func (c *isolationClient) discardMessages(ctx context.Context, connection *websocket.Conn) {
	prefix, buffer := make([]byte, 32), make([]byte, 64<<10)
	for {
		_, message, err := connection.Reader(ctx)
		if err != nil {
			return
		}
		if count, _ := io.ReadFull(message, prefix); !bytes.Contains(prefix[:count], []byte(`"error"`)) {
			c.servedCount.Add(1)
		}
		for err == nil {
			_, err = message.Read(buffer)
		}
	}
}

// sendStreamRequests sends the results of newRequest at the request rate, on connectionCount connections.
func (c *isolationClient) sendStreamRequests(ctx context.Context, connectionCount int, newRequest func(index int) api.StreamRequest) {
	var connections []*websocket.Conn
	for range connectionCount {
		if connection := c.openWebSocket(ctx, api.StreamPath); connection != nil {
			connections = append(connections, connection)
			go c.discardMessages(ctx, connection)
		}
	}
	for index := 0; wait.Sleep(ctx, time.Second/DefaultRequestsPerSecondMax); index++ {
		_ = wsjson.Write(ctx, connections[index%len(connections)], newRequest(index)) // The node may end a costly connection.
	}
}

func repeatStreamRequest(requestType, topic, cursor string) loadFunction {
	return func(ctx context.Context, c *isolationClient) {
		request := api.StreamRequest{Type: requestType, Topic: c.expandSubjects(topic), Cursor: cursor}
		c.servedCount.Add(1) // RequestDifferences has no answer.
		c.sendStreamRequests(ctx, loadConcurrency, func(int) api.StreamRequest { return request })
	}
}

// followTopic subscribes again and again, on the most connections that a client may have. {market} takes every market in turn.
func followTopic(topic, cursor string) loadFunction {
	return func(ctx context.Context, c *isolationClient) {
		catalog, expanded, expandedCursor := c.server.getCatalog(), c.expandSubjects(topic), c.expandSubjects(cursor)
		c.sendStreamRequests(ctx, subscribersPerClientMax, func(index int) api.StreamRequest {
			request := api.StreamRequest{
				Type: api.RequestSubscribe, Topic: strings.Replace(expanded, "{market}", catalog.FormatMarket(protocol.MarketID(index%len(catalog.Markets))), 1),
			}
			if index >= subscribersPerClientMax {
				request.Cursor = expandedCursor
			}
			return request
		})
	}
}

// runTraderStream sends the requests of newRequest while the node grants credit, at most requestsPerSecond.
func (c *isolationClient) runTraderStream(ctx context.Context, requestsPerSecond int, newRequest func(tag uint64) traderstream.Request) {
	connection := c.openWebSocket(ctx, traderstream.Path)
	if connection == nil {
		return
	}
	var creditLimitBytes atomic.Uint64
	go func() {
		for _, message, err := connection.Read(ctx); err == nil; _, message, err = connection.Read(ctx) {
			if update, err := traderstream.DecodeUpdate(message); err == nil { // The first message is the greeting.
				creditLimitBytes.Store(update.CreditLimitBytes)
				c.servedCount.Add(1)
			}
		}
	}()
	const messagesPerSecond = 200
	for tag, sentBytes := uint64(0), uint64(0); wait.Sleep(ctx, time.Second/messagesPerSecond); {
		var requests []traderstream.Request
		for messageEnd := sentBytes + traderstream.RequestMessageBytesMax/2; len(requests) < requestsPerSecond/messagesPerSecond &&
			sentBytes < min(messageEnd, creditLimitBytes.Load()); tag++ {
			requests = append(requests, newRequest(tag))
			sentBytes += uint64(len(requests[len(requests)-1].Transaction))
		}
		if len(requests) > 0 && connection.Write(ctx, websocket.MessageBinary, traderstream.AppendRequests(nil, requests)) != nil {
			return
		}
	}
}

func newSubmitRequest(tag uint64, flags traderstream.SubmitFlags, encoded []byte) traderstream.Request {
	return traderstream.Request{Kind: traderstream.RequestSubmit, Tag: tag, Flags: flags, Transaction: encoded}
}

// unlimitedRate leaves the limit to the node's credit.
const unlimitedRate = 200 * traderstream.RequestsMax

func submitOnStream(flags traderstream.SubmitFlags, sign func(*isolationNode) *ledger.SignedTransaction) loadFunction {
	return func(ctx context.Context, c *isolationClient) {
		c.runTraderStream(ctx, unlimitedRate, func(tag uint64) traderstream.Request {
			return newSubmitRequest(tag, flags, sign(c.isolationNode).Encode())
		})
	}
}

func releaseUnknownTags(ctx context.Context, c *isolationClient) {
	c.runTraderStream(ctx, DefaultRequestsPerSecondMax*waitOutcomesPerRequest, func(tag uint64) traderstream.Request {
		return traderstream.Request{Kind: traderstream.RequestRelease, Tag: tag}
	})
}

// holdTags repeats one pending transaction under new tags, on several connections.
func holdTags(ctx context.Context, c *isolationClient) {
	encoded := signPendingOrder(c.isolationNode).Encode()
	repeatAttempt(ctx, loadConcurrency, func(int) bool {
		c.runTraderStream(ctx, unlimitedRate, func(tag uint64) traderstream.Request { return newSubmitRequest(tag, traderstream.FlagJSON, encoded) })
		return false
	})
}
