package apiload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"
)

const (
	// connectionCount is below a node's limit for one client.
	connectionCount     = 200
	requestTimeout      = time.Minute
	responseBytesMax    = 4 << 30
	reportedFailuresMax = 10
)

// target is the node under load and the failures seen on it.
type target struct {
	url    string
	client *http.Client

	mutex        sync.Mutex
	failureCount int
	failures     []string
}

func newTarget(url string) *target {
	transport := &http.Transport{MaxIdleConnsPerHost: connectionCount}
	return &target{
		url:      strings.TrimSuffix(url, "/"),
		client:   &http.Client{Transport: transport, Timeout: requestTimeout},
		failures: []string{},
	}
}

func (t *target) recordFailure(err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.failureCount++
	if len(t.failures) < reportedFailuresMax {
		t.failures = append(t.failures, err.Error())
	}
}

// fetchBody replaces the content of body with the response for path.
func (t *target) fetchBody(ctx context.Context, path string, body *bytes.Buffer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.url+path, nil)
	if err != nil {
		return err
	}
	response, err := t.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body.Reset()
	if _, err := body.ReadFrom(io.LimitReader(response.Body, responseBytesMax)); err != nil {
		return fmt.Errorf("GET %s: %w", path, err)
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %d: %.300q", path, response.StatusCode, body)
	}
	return nil
}

func fetchJSON[T any](ctx context.Context, node *target, path string) (decoded T, err error) {
	var body bytes.Buffer
	if err := node.fetchBody(ctx, path, &body); err != nil {
		return decoded, err
	}
	if err := json.Unmarshal(body.Bytes(), &decoded); err != nil {
		return decoded, fmt.Errorf("GET %s: %w", path, err)
	}
	return decoded, nil
}
