package ledgerload

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

const (
	// DefaultConnectionCount keeps a ledger's upload queue busy across a round trip of 200 ms.
	DefaultConnectionCount = 12
	// ConnectionCountMax caps the connections of a filler or of the downloads.
	ConnectionCountMax = 10_000
	// retryDelay keeps a connection from spinning while the ledger is down.
	retryDelay = 50 * time.Millisecond
)

// FillerConfig describes a filler.
type FillerConfig struct {
	// LedgerURLs lists the endpoints, which the connections use in turn.
	LedgerURLs []string
	// Seed is that of the test network.
	Seed uint64
	// AccountCount is 1, or at most the genesis field filler_accounts.
	AccountCount    int
	Content         Content
	ConnectionCount int
	// BytesPerSecond limits the upload, unless it is 0.
	BytesPerSecond int
}

// FillerResult counts what a filler submitted.
type FillerResult struct {
	SubmittedBytes int                       `json:"submitted_bytes"`
	ResultCounts   map[ledger.SubmitCode]int `json:"result_counts"`
	RequestFailures
}

// RequestFailures counts the requests that a ledger refused or did not answer.
type RequestFailures struct {
	FailureCount int    `json:"failure_count"`
	LastFailure  string `json:"last_failure,omitempty"`
}

func (f *RequestFailures) recordFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil {
		f.FailureCount++
		f.LastFailure = err.Error()
	}
}

// Filler submits valid transactions as fast as the ledger reads them, and ignores its requests to slow down.
type Filler struct {
	clients []*ledgerhttp.Client
	limiter *rate.Limiter
	source  *transactionSource

	mutex  sync.Mutex
	result FillerResult
}

// NewFiller loads the sequence numbers of the filler's accounts from the ledger.
func NewFiller(ctx context.Context, config FillerConfig) (*Filler, error) {
	if config.BytesPerSecond < 0 {
		return nil, fmt.Errorf("rate is %d bytes a second, expected at least 0", config.BytesPerSecond)
	}
	clients, err := newClients(config.LedgerURLs, config.ConnectionCount)
	if err != nil {
		return nil, err
	}
	filler := &Filler{clients: clients, limiter: rate.NewLimiter(rate.Inf, 1), result: FillerResult{ResultCounts: map[ledger.SubmitCode]int{}}}
	if config.BytesPerSecond > 0 {
		filler.limiter.SetLimit(rate.Limit(config.BytesPerSecond) / requestBytes)
	}
	anyReplica, err := ledgerhttp.NewFailoverClient(config.LedgerURLs...)
	if err != nil {
		return nil, err
	}
	filler.source, err = newTransactionSource(ctx, anyReplica, config)
	return filler, err
}

// newClients returns count clients with their own connections.
func newClients(ledgerURLs []string, count int) (clients []*ledgerhttp.Client, _ error) {
	switch {
	case len(ledgerURLs) == 0:
		return nil, errors.New("ledger URL is missing")
	case count < 1 || count > ConnectionCountMax:
		return nil, fmt.Errorf("the number of connections is %d, expected 1 to %d", count, ConnectionCountMax)
	}
	for index := range count {
		client, err := ledgerhttp.NewClient(ledgerURLs[index%len(ledgerURLs)])
		if err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	return clients, nil
}

// repeatOnEach calls sendRequest with each of clients concurrently, again and again until ctx ends.
func repeatOnEach(ctx context.Context, clients []*ledgerhttp.Client, sendRequest func(*ledgerhttp.Client) error) {
	var workers sync.WaitGroup
	for _, client := range clients {
		workers.Go(func() {
			for ctx.Err() == nil {
				if sendRequest(client) != nil {
					wait.Sleep(ctx, retryDelay)
				}
			}
		})
	}
	workers.Wait()
}

// Run submits until ctx ends.
func (f *Filler) Run(ctx context.Context) FillerResult {
	repeatOnEach(ctx, f.clients, func(client *ledgerhttp.Client) error {
		if err := f.limiter.Wait(ctx); err != nil {
			return err
		}
		batch := f.source.signBatch()
		results, err := client.SubmitTransactions(ctx, batch...)
		f.source.observeResults(batch, results)
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.result.recordFailure(ctx, err)
		for index, result := range results {
			f.result.ResultCounts[result.Code]++
			f.result.SubmittedBytes += len(batch[index].Encode())
		}
		return err
	})
	return f.result
}
