package ledgerhttp

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// DefaultAddress is where a ledger listens by default.
	DefaultAddress = "127.0.0.1:8600"
	// DefaultURL is the URL of a ledger at DefaultAddress.
	DefaultURL = "http://" + DefaultAddress

	requestTimeout   = 60 * time.Second
	responseBytesMax = 32 << 20
	errorBytesMax    = 4 << 10
)

// ErrNotFound matches the StatusError for something that the ledger does not have.
var ErrNotFound = ledger.ErrNotFound

// StatusError is an error response of the ledger.
type StatusError struct {
	StatusCode int    `json:"-"`
	Message    string `json:"detail"`
}

// Error quotes Message, because a remote server chose it.
func (e *StatusError) Error() string {
	return fmt.Sprintf("ledger answered %d %s: %q", e.StatusCode, http.StatusText(e.StatusCode), e.Message)
}

// Is reports whether target is ErrNotFound and the status is 404, or ledgerapi.ErrPruned and the status is 410.
func (e *StatusError) Is(target error) bool {
	return (target == ErrNotFound && e.StatusCode == http.StatusNotFound) || (target == ledgerapi.ErrPruned && e.StatusCode == http.StatusGone)
}

// IsOutage reports whether err means that the ledger is unreachable, silent or unavailable, so that a later request may succeed.
func IsOutage(err error) bool {
	_, isUnreachable := errors.AsType[net.Error](err)
	refusal, isRefused := errors.AsType[*StatusError](err)
	return isUnreachable || (isRefused && refusal.StatusCode >= http.StatusInternalServerError)
}

// Client reaches a ledger. It is safe for concurrent use and never sends a request twice to one endpoint.
type Client struct {
	baseURLs        []string
	active          atomic.Pointer[endpoint]
	httpClient      *http.Client
	chainID         ledger.ChainID
	credentialClock credentialClock
}

var _ ledgerapi.Client = (*Client)(nil)

// NewClient returns a client of the ledger at baseURL. It does not connect.
func NewClient(baseURL string) (*Client, error) { return NewFailoverClient(baseURL) }

// NewFailoverClient returns a client of the replicas or mirrors at baseURLs. It uses one until that is
// unreachable, silent or unavailable, and then the next, where it repeats a query or a submission.
func NewFailoverClient(baseURLs ...string) (*Client, error) {
	if len(baseURLs) == 0 {
		return nil, errors.New("ledger URL is missing")
	}
	client := &Client{httpClient: httpclient.New()}
	client.httpClient.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	for _, baseURL := range baseURLs {
		if !httpclient.IsBaseURL(baseURL) {
			return nil, fmt.Errorf("ledger URL %.200q is not an http or https URL without a query, such as %s",
				httpclient.RedactURL(baseURL), DefaultURL)
		}
		client.baseURLs = append(client.baseURLs, strings.TrimRight(baseURL, "/"))
	}
	client.active.Store(client.newEndpoint(0))
	return client, nil
}

// Transport returns the client's connection pool.
func (c *Client) Transport() http.RoundTripper { return c.httpClient.Transport }

// sendRequest returns a successful response.
func (c *Client) sendRequest(ctx context.Context, baseURL, method, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, baseURL+path, bytes.NewReader(body))
	if err != nil {
		return nil, httpclient.RedactError(err)
	}
	c.addCredential(request, path)
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, fmt.Errorf("reach the ledger: %w", httpclient.RedactError(err))
	}
	if response.StatusCode == http.StatusOK {
		return response, nil
	}
	defer response.Body.Close()
	// A body that is not the ledger's JSON, such as a proxy's page, leaves this message in place.
	statusError := &StatusError{StatusCode: response.StatusCode, Message: method + " " + path + " at " + httpclient.RedactURL(baseURL)}
	_ = json.NewDecoder(io.LimitReader(response.Body, errorBytesMax)).Decode(statusError)
	return nil, statusError
}

func (c *Client) fetchBytes(ctx context.Context, method, path string, body []byte, contentBytesMax int64) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := c.openResponse(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	if microseconds, err := strconv.ParseUint(response.Header.Get(ledgerapi.ServiceTimeHeader), 10, 32); err == nil {
		ledgerapi.ReportServiceTime(ctx, time.Duration(microseconds)*time.Microsecond)
	}
	content, err := io.ReadAll(http.MaxBytesReader(nil, response, contentBytesMax))
	if err != nil {
		return nil, fmt.Errorf("read the ledger's response to %s (at most %d bytes): %w", path, contentBytesMax, err)
	}
	return content, nil
}

func fetchJSON[Result any](
	ctx context.Context, client *Client, method, path string, body []byte,
) (result Result, err error) {
	content, err := client.fetchBytes(ctx, method, path, body, responseBytesMax)
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(content, &result); err != nil {
		return result, fmt.Errorf("decode the ledger's response to %s: %w", path, err)
	}
	return result, nil
}

func getJSON[Result any](ctx context.Context, client *Client, path string) (Result, error) {
	return fetchJSON[Result](ctx, client, http.MethodGet, path, nil)
}

func postJSON[Result any](ctx context.Context, client *Client, path string, request any) (result Result, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return result, err
	}
	return fetchJSON[Result](ctx, client, http.MethodPost, path, body)
}
