package apiload

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/bench"
)

// Bounds on a Config. Every latency sample is kept in memory.
const (
	sampleCountMax     = 100_000_000
	subscriberCountMax = 50_000
	durationMax        = time.Hour
)

// Config describes one run.
type Config struct {
	NodeURL           string
	Duration          time.Duration
	RequestsPerSecond int
	// Routes holds results of ListRoutes, which take turns.
	Routes []string
	// SubscriberCount connections each follow the blocks, one market's book and trades, and one account.
	SubscriberCount int
	Seed            uint64
	// ReportPhase is told when a phase of the run begins.
	ReportPhase func(description string)
}

func (c *Config) countRequests() int { return int(c.Duration.Seconds() * float64(c.RequestsPerSecond)) }

func (c *Config) validate() error {
	switch {
	case c.Duration <= 0 || c.Duration > durationMax:
		return fmt.Errorf("duration is %s, expected above 0 and at most %s", c.Duration, durationMax)
	case c.RequestsPerSecond < 0 || c.RequestsPerSecond > sampleCountMax || c.countRequests() > sampleCountMax:
		return fmt.Errorf("rate is %d, expected 0 or more and at most %d requests in all",
			c.RequestsPerSecond, sampleCountMax)
	case c.SubscriberCount < 0 || c.SubscriberCount > subscriberCountMax:
		return fmt.Errorf("subscriber count is %d, expected 0 to %d", c.SubscriberCount, subscriberCountMax)
	case len(c.Routes) == 0 || slices.ContainsFunc(c.Routes, func(name string) bool { return routes[name].check == nil }):
		return fmt.Errorf("routes are %q, expected some of %s", c.Routes, strings.Join(ListRoutes(), ", "))
	}
	return nil
}

// Result is the outcome of a run.
type Result struct {
	RequestsPerSecond float64            `json:"requests_per_second"`
	Routes            map[string]Latency `json:"routes"`
	// Streams has one sample for each subscriber and block: from the block's timestamp, on the
	// ledger's clock, to the arrival of its last message.
	Streams Latency `json:"streams"`
	// BookCheckCount counts the comparisons of a streamed book with the HTTP response of the same block.
	BookCheckCount int `json:"book_check_count"`
	// FailureCount counts errors, wrong responses and lost subscribers. Failures holds the first few.
	FailureCount int      `json:"failure_count"`
	Failures     []string `json:"failures"`
}

// Run loads the node of config. A failed request is counted in the result and is not an error.
func Run(ctx context.Context, config Config) (Result, error) {
	if err := config.validate(); err != nil {
		return Result{}, err
	}
	node := newTarget(config.NodeURL)
	defer node.client.CloseIdleConnections()
	config.ReportPhase("sampling accounts, orders and transactions")
	subjects, err := discoverSubjects(ctx, node, config)
	if err != nil {
		return Result{}, err
	}
	config.ReportPhase(fmt.Sprintf("connecting %d subscribers", config.SubscriberCount))
	subscribers, err := startSubscribers(ctx, node, subjects, config.SubscriberCount)
	if err != nil {
		return Result{}, err
	}

	config.ReportPhase(fmt.Sprintf("sending %d requests a second for %s", config.RequestsPerSecond, config.Duration))
	startTime := time.Now()
	result := Result{Routes: sendRequests(ctx, node, subjects, config)}
	result.RequestsPerSecond = float64(config.countRequests()) / time.Since(startTime).Seconds()
	result.Streams, result.BookCheckCount = subscribers.stop(startTime)
	result.FailureCount, result.Failures = node.failureCount, node.failures
	return result, ctx.Err()
}

// Latency summarizes Count samples.
type Latency struct {
	Count int     `json:"count"`
	MsP50 float64 `json:"ms_p50"`
	MsP99 float64 `json:"ms_p99"`
	MsMax float64 `json:"ms_max"`
}

func summarizeLatency(samples []time.Duration) Latency {
	latency := Latency{Count: len(samples)}
	latency.MsP50, latency.MsP99, latency.MsMax = bench.ComputePercentilesMs(samples)
	return latency
}
