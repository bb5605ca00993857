package nodepool

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/coder/websocket"
	jsonv2 "github.com/go-json-experiment/json"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// RequestTimeout exceeds the 5 seconds for which a node waits to reach min_height.
	RequestTimeout = 8 * time.Second
	// ResponseBytesMax bounds an ordinary response or message.
	ResponseBytesMax = 32 << 20
	// StatusPath is the route of api.Status.
	StatusPath = "/v1/status"
)

// Caller is a Pool with the settings of a request. Copy it to change them.
type Caller struct {
	*Pool
	HTTPClient *http.Client
	// BodyBytesMax and Timeout bound each request.
	BodyBytesMax int64
	Timeout      time.Duration
	// ObserveHead, unless nil, gets the unverified signed header of each response that has one.
	ObserveHead func(signedHeader []byte)
	// Network is checked before each read, unless skipsNetworkCheck is set.
	Network           ExpectedNetwork
	skipsNetworkCheck bool

	// RetryBudget is how long a read that fails on every node is repeated.
	RetryBudget time.Duration
	// ShedsLoad returns at once instead of waiting for an overloaded node.
	ShedsLoad bool
	// RefusesStale makes a stale answer a failure of its node, and NeedsRoute a not_found.
	RefusesStale, NeedsRoute bool
	// ChecksAbsence makes a read accept not_found only from a current node, or from all nodes.
	ChecksAbsence bool
	// ChecksPruning makes a read ask the other nodes after a not_found from one that has pruned its history.
	ChecksPruning bool
}

// Call is one HTTP request: a POST of Body, or a GET if that is nil. Its Target is a path with an optional query.
type Call struct {
	Target         string
	Body, Response any
	// GenesisHash, unless zero, is sent as api.GenesisHeader.
	GenesisHash ledger.Hash
}

// RawBody is a Call.Response for content that need not be JSON.
type RawBody struct {
	StatusCode int
	Content    []byte
}

// CallNode makes one attempt, which it gives up for a node that answers sooner. After a failure, the next call goes to another node.
func (c Caller) CallNode(ctx context.Context, index int, request Call) error {
	requestCtx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	requestCtx, stopWatching := c.WatchRequest(requestCtx, index, 0)
	defer stopWatching()
	startTime := time.Now()
	err := c.RoundTrip(requestCtx, index, request)
	if err == nil {
		c.recordResponseTime(index, time.Since(startTime))
	}
	if c.NeedsRoute {
		err = CheckRouteExists(err)
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return GetContextError(ctx)
	case err == nil || !IsNodeFailure(err):
	case c.RetryBudget > 0 && RequestsPause(err):
		c.RecordPause() // The other nodes are probably as overloaded.
	default:
		c.Skip(index, err) // A node refuses other reads long before it refuses orders.
	}
	return err
}

// RoundTrip is CallNode without a timeout and without any effect on the selection.
func (c Caller) RoundTrip(ctx context.Context, index int, request Call) error {
	if request.Body == nil && !c.skipsNetworkCheck {
		if err := c.CheckNetwork(ctx, index); err != nil {
			return err
		}
	}
	response, err := c.Open(ctx, index, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err = c.ReadResponse(response, request.Response); err == nil {
		c.observeNetwork(index, request.Response)
	}
	return err
}

// Open sends request to the node at index. The caller reads and closes the response.
func (c Caller) Open(ctx context.Context, index int, request Call) (*http.Response, error) {
	var body bytes.Buffer
	method := http.MethodGet
	if request.Body != nil {
		method = http.MethodPost
		if err := json.NewEncoder(&body).Encode(request.Body); err != nil {
			return nil, err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, c.GetURL(index)+request.Target, &body)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Content-Type", "application/json")
	if !request.GenesisHash.IsZero() {
		httpRequest.Header.Set(api.GenesisHeader, request.GenesisHash.String())
	}
	response, err := c.HTTPClient.Do(httpRequest)
	if err != nil {
		if ctx.Err() == nil {
			c.nodes[index].network.Store(nil) // Another process may answer next.
		}
		return nil, errors.Unwrap(err) // Do returns a *url.Error, which would repeat the URL.
	}
	c.markResponsive(index)
	if head, err := base64.StdEncoding.DecodeString(response.Header.Get(api.HeadHeader)); err == nil && c.ObserveHead != nil {
		c.ObserveHead(head)
	}
	return response, nil
}

// DialStream opens the WebSocket at path of the node at index. A node's refusal is an *api.Error.
func (c Caller) DialStream(ctx context.Context, index int, path string) (*websocket.Conn, error) {
	options := &websocket.DialOptions{HTTPClient: c.HTTPClient}
	connection, response, err := websocket.Dial(ctx, c.GetURL(index)+path, options) //nolint:bodyclose // Dial closes it.
	if response != nil && response.StatusCode >= http.StatusMultipleChoices {
		encoded, _ := io.ReadAll(response.Body) // Dial has copied the body into memory.
		return nil, DecodeResponse(response.StatusCode, encoded, nil)
	}
	if failure, hasURL := errors.AsType[*url.Error](err); hasURL {
		return nil, failure.Err // The URL may hold a credential.
	} else if err != nil {
		return nil, err
	}
	connection.SetReadLimit(ResponseBytesMax)
	return connection, nil
}

// ReadResponse decodes a whole response into destination, or returns its *api.Error.
func (c Caller) ReadResponse(response *http.Response, destination any) error {
	encoded, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, c.BodyBytesMax))
	if err != nil {
		return fmt.Errorf("read response: %w", err)
	}
	err = DecodeResponse(response.StatusCode, encoded, destination)
	if _, isAnswer := errors.AsType[*api.Error](err); isAnswer || err == nil {
		c.hasAnswered.Store(true)
	}
	return err
}

// DecodeResponse is ReadResponse for a body that is in memory.
func DecodeResponse(statusCode int, encoded []byte, response any) error {
	if statusCode < http.StatusMultipleChoices {
		if raw, isRaw := response.(*RawBody); isRaw {
			*raw = RawBody{statusCode, encoded}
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

// FetchStatus returns the status of the node at index, whatever its network. It is zero after an error.
func (c Caller) FetchStatus(ctx context.Context, index int) (*api.Status, error) {
	status := new(api.Status)
	if err := c.WithoutNetworkCheck().RoundTrip(ctx, index, Call{Target: StatusPath, Response: status}); err != nil {
		return new(api.Status), err
	}
	return status, nil
}

// IsCurrent reports whether a node with status has the ledger's recent blocks.
func IsCurrent(status *api.Status) bool { return status.State == api.StateLive && !status.Stale }

// HasSeenTheft reports whether a node with status has halted because of an unsealed custody transaction.
func HasSeenTheft(status *api.Status) bool {
	return status.Halt != nil && !status.Halt.TransactionID.IsZero()
}

// IsSelectable accepts a node that has halted on a theft like a current one: only a thief's node claims to be live then.
func IsSelectable(status *api.Status) bool { return IsCurrent(status) || HasSeenTheft(status) }
