package evmrpc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/httpclient"
)

const (
	requestTimeout = 20 * time.Second
	// responseBytesMax exceeds the receipt of a transaction that spends a whole block's gas on logs.
	responseBytesMax = 32 << 20
)

// Error is the endpoint's refusal of a call.
type Error struct {
	Code    int    `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return fmt.Sprintf("%.500q (code %d)", e.Message, e.Code) }

// Client calls one endpoint. It is safe for concurrent use.
type Client struct {
	url               string
	httpClient        *http.Client
	retryDelayInitial time.Duration
}

// New returns the client of the endpoint at rawURL. httpClient may be nil. It performs no I/O.
func New(rawURL string, httpClient *http.Client) (*Client, error) {
	if parsed, err := url.Parse(rawURL); err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Host == "" {
		return nil, fmt.Errorf("the EVM endpoint is %s, expected an http or https URL", httpclient.RedactURL(rawURL))
	}
	return &Client{url: rawURL, httpClient: cmp.Or(httpClient, httpclient.New()), retryDelayInitial: retryDelayInitial}, nil
}

// Call decodes the answer to one request into result, which may be nil. A refusal wraps an *Error.
func (c *Client) Call(ctx context.Context, result any, method string, parameters ...any) error {
	if err := c.roundTrip(ctx, result, method, parameters); err != nil {
		// A provider's URL often holds a credential.
		return fmt.Errorf("%s at the EVM endpoint %s: %w", method, httpclient.RedactURL(c.url), httpclient.RedactError(err))
	}
	return nil
}

func (c *Client) roundTrip(ctx context.Context, result any, method string, parameters []any) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": method, "params": append([]any{}, parameters...)})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err = decodeResponse(io.LimitReader(response.Body, responseBytesMax), result); err != nil && response.StatusCode != http.StatusOK {
		return fmt.Errorf("status %d: %w", response.StatusCode, err)
	}
	return err
}

func decodeResponse(body io.Reader, result any) error {
	var response struct {
		Result json.RawMessage `json:"result"`
		Error  *Error          `json:"error"`
	}
	switch err := json.NewDecoder(body).Decode(&response); {
	case err != nil:
		return fmt.Errorf("the response is not JSON-RPC: %w", err)
	case response.Error != nil:
		return response.Error
	case result == nil:
		return nil
	default:
		return json.Unmarshal(response.Result, result)
	}
}
