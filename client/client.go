package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	jsonv2 "github.com/go-json-experiment/json"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
)

const (
	// DefaultNodeURL is the API of the first node of a default devnet.
	DefaultNodeURL = "http://127.0.0.1:8700"

	// nodeRequestTimeout exceeds the 5 seconds for which a node waits to reach min_height.
	nodeRequestTimeout = 8 * time.Second
	responseBytesMax   = 32 << 20
	statusPath         = "/v1/status"
	transactionsPath   = "/v1/transactions"
)

// ErrUnavailable means that no node could answer. The same call may succeed later.
var ErrUnavailable = errors.New("no node is available")

// IsNotFound reports whether err is a node's answer that it has no such record.
func IsNotFound(err error) bool { return hasErrorCode(err, api.CodeNotFound) }

func hasErrorCode(err error, code string) bool {
	answer, isAnswer := errors.AsType[*api.Error](err)
	return isAnswer && answer.Code == code
}

// Client calls the HTTP API of one or more nodes of an exchange. It is safe for concurrent use.
//
// When a node is unreachable, syncing, behind or overloaded, a call tries the others, and returns
// ErrUnavailable if all of them fail. Any other refusal is an *api.Error.
type Client struct {
	nodes      *nodePool
	httpClient *http.Client
	heightMin  uint64
	// reviseHeight, unless nil, returns a heightMin that came from a node, or a lower one if current nodes contradict it.
	reviseHeight func(ctx context.Context, height uint64) uint64
	// bodyBytesMax and timeout bound each request.
	bodyBytesMax int64
	timeout      time.Duration
	readPolicy
}

// readPolicy adapts a view of a Client to the reads that precede a Trader's transaction.
type readPolicy struct {
	// retryBudget is how long a read that fails on every node is repeated.
	retryBudget time.Duration
	// shedsLoad returns ErrOverloaded instead of waiting for an overloaded node.
	shedsLoad bool
	// refusesStale makes a stale answer a failure of its node, and needsRoute a not_found.
	refusesStale, needsRoute bool
	// checksAbsence makes a read accept not_found only from a current node, or from all nodes.
	checksAbsence bool
	// checksPruning makes a read ask the other nodes after a not_found from one that has pruned its history.
	checksPruning bool
}

// New returns a client of the nodes at nodeURLs, in order of preference. It performs no I/O.
func New(nodeURLs ...string) (*Client, error) {
	if len(nodeURLs) == 0 {
		return nil, errors.New("nodeURLs is empty, expected at least one URL")
	}
	nodes := newNodePool(len(nodeURLs))
	for index, nodeURL := range nodeURLs {
		if !httpclient.IsBaseURL(nodeURL) {
			// The URL may hold a credential.
			return nil, fmt.Errorf("node URL %d of %d is invalid, expected one such as %s, without a query or a fragment",
				index+1, len(nodeURLs), DefaultNodeURL)
		}
		nodes.urls = append(nodes.urls, strings.TrimRight(nodeURL, "/"))
		nodes.redactedURLs = append(nodes.redactedURLs, httpclient.RedactURL(nodeURL))
	}
	return &Client{nodes: nodes, httpClient: httpclient.New(), bodyBytesMax: responseBytesMax, timeout: nodeRequestTimeout}, nil
}

// WithMinHeight returns a view of c whose reads of the exchange reflect at least block height. Use
// it to read the effect of a transaction, because a failover may reach a node that lags.
func (c *Client) WithMinHeight(height uint64) *Client {
	view := *c
	view.heightMin, view.reviseHeight = height, nil
	return &view
}

// WithHTTPClient returns a view of c that sends its requests through httpClient, which must set no Timeout.
func (c *Client) WithHTTPClient(httpClient *http.Client) *Client {
	view := *c
	view.httpClient = httpClient
	return &view
}

// call is one HTTP request. Its target is a path with an optional query.
type call struct {
	method, target string
	body, response any
}

// readState reads a route that accepts min_height.
func readState[T any](ctx context.Context, c *Client, path string, query url.Values) (*T, error) {
	target := path
	if c.heightMin != 0 {
		query.Set("min_height", strconv.FormatUint(c.heightMin, 10))
	}
	if len(query) > 0 {
		target += "?" + query.Encode()
	}
	response, err := readTarget[T](ctx, c, target)
	if revised, isRevised := errors.AsType[*revisedHeightError](err); isRevised {
		return readState[T](ctx, c.WithMinHeight(revised.height), path, query)
	}
	return response, err
}

// readRecord is readState for one record. A not_found does not say whether its node is stale, so the status decides whether to ask another.
func readRecord[T any](ctx context.Context, c *Client, path string) (*T, error) {
	view := *c
	view.checksAbsence = len(c.nodes.urls) > 1
	return readState[T](ctx, &view, path, url.Values{})
}

func readTarget[T any](ctx context.Context, c *Client, target string) (*T, error) {
	return readPreferred(ctx, c, target, func(response *T) bool { return !getAsOf(response).Stale })
}

// post makes one attempt, so that its caller knows whether an earlier one may have had an effect.
// After a failure, the next call goes to another node.
func (c *Client) post(ctx context.Context, path string, body, response any) error {
	return c.callNode(ctx, c.nodes.currentIndex.Load(), call{http.MethodPost, path, body, response})
}

func (c *Client) callNode(ctx context.Context, index int64, request call) error {
	requestCtx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	requestCtx, stopWatching := c.watchNode(requestCtx, index, requestProbeDelay,
		func(context.Context) bool { return c.nodes.isSendingUpdates(index) || c.nodes.pause.isRecent() })
	defer stopWatching()
	err := c.roundTrip(requestCtx, index, request)
	if c.needsRoute {
		err = checkRouteExists(err)
	}
	if c.reviseHeight != nil && hasErrorCode(err, api.CodeBehind) && strings.Contains(request.target, fmt.Sprint("min_height=", c.heightMin)) {
		if height := c.reviseHeight(ctx, c.heightMin); height < c.heightMin {
			return &revisedHeightError{height}
		}
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return getContextError(ctx)
	case err == nil || !isNodeFailure(err):
	case c.retryBudget > 0:
		c.nodes.recordFailure(index, err)
	default:
		c.nodes.skipNode(index, err) // A node refuses other reads long before it refuses orders.
	}
	return err
}

func (c *Client) roundTrip(ctx context.Context, index int64, request call) error {
	response, err := c.sendRequest(ctx, index, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return c.readResponse(response, request.response)
}

func (c *Client) sendRequest(ctx context.Context, index int64, request call) (*http.Response, error) {
	var body bytes.Buffer
	if request.body != nil {
		if err := json.NewEncoder(&body).Encode(request.body); err != nil {
			return nil, err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, c.nodes.urls[index]+request.target, &body)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(httpRequest)
	if err == nil {
		c.nodes.markResponsive(index)
	}
	return response, errors.Unwrap(err) // Do returns a *url.Error, which would repeat the URL.
}

func (c *Client) readResponse(response *http.Response, destination any) error {
	encoded, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, c.bodyBytesMax))
	if err != nil {
		return fmt.Errorf("read response: %w", err)
	}
	err = decodeResponse(response.StatusCode, encoded, destination)
	if _, isAnswer := errors.AsType[*api.Error](err); isAnswer || err == nil {
		c.nodes.hasAnswered.Store(true)
	}
	return err
}

func decodeResponse(statusCode int, encoded []byte, response any) error {
	if statusCode < http.StatusMultipleChoices {
		if raw, isRaw := response.(*rawBody); isRaw {
			*raw = rawBody{statusCode, encoded}
			return nil
		}
		if err := jsonv2.Unmarshal(encoded, response); err != nil {
			return fmt.Errorf("decode response: %w", err)
		}
		return nil
	}
	answer := new(api.Error)
	if json.Unmarshal(encoded, answer) != nil || answer.Code == "" {
		return fmt.Errorf("HTTP status %d from a server that is not a Kaldera node", statusCode)
	}
	answer.Status = statusCode
	return answer
}

// isNodeFailure reports whether another node may succeed where one returned err.
func isNodeFailure(err error) bool {
	if _, isRevised := errors.AsType[*revisedHeightError](err); isRevised {
		return false
	}
	answer, isAnswer := errors.AsType[*api.Error](err)
	return !isAnswer || answer.Status == http.StatusTooManyRequests || answer.Status >= http.StatusInternalServerError
}
