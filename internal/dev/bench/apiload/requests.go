package apiload

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/util/wait"
)

type request struct {
	// index numbers the requests of a run.
	index         int
	route         route
	subject       string
	scheduledTime time.Time
}

// sendRequests sends the run's requests on schedule and returns the latency of each route.
func sendRequests(ctx context.Context, node *target, subjects subjects, config Config) map[string]Latency {
	latencies, queue := make([]time.Duration, config.countRequests()), make(chan request, connectionCount)
	var workers sync.WaitGroup
	for range connectionCount {
		workers.Go(func() {
			var body bytes.Buffer
			for next := range queue {
				latencies[next.index] = executeRequest(ctx, node, next, &body)
			}
		})
	}
	random, startTime := rand.New(rand.NewPCG(config.Seed, 2)), time.Now()
	for index := 0; index < len(latencies) && ctx.Err() == nil; index++ {
		next := request{index: index, route: routes[config.Routes[index%len(config.Routes)]]}
		next.subject = subjects.pickSubject(random, next.route.subject)
		next.scheduledTime = startTime.Add(time.Duration(index) * time.Second / time.Duration(config.RequestsPerSecond))
		time.Sleep(time.Until(next.scheduledTime))
		queue <- next
	}
	close(queue)
	workers.Wait()
	wait.Sleep(ctx, config.Duration-time.Since(startTime))

	samples, summaries := make(map[string][]time.Duration), make(map[string]Latency)
	for index, latency := range latencies {
		name := config.Routes[index%len(config.Routes)]
		samples[name] = append(samples[name], latency)
	}
	for name := range samples {
		summaries[name] = summarizeLatency(samples[name])
	}
	return summaries
}

// executeRequest returns the time from the schedule to the end of the response.
func executeRequest(ctx context.Context, node *target, sent request, body *bytes.Buffer) time.Duration {
	path := strings.Replace(sent.route.path, "{}", sent.subject, 1)
	err := node.fetchBody(ctx, path, body)
	latency := time.Since(sent.scheduledTime)
	if err != nil {
		node.recordFailure(err)
	} else if err := sent.route.check(sent.subject, body.Bytes()); err != nil {
		node.recordFailure(fmt.Errorf("GET %s: %w", path, err))
	}
	return latency
}
