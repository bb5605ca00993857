package traderload

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"runtime"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/httpclient"
	"github.com/kaldera-market/kaldera/internal/util/memorylimit"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// connectionsPerSecond is the rate at which the traders of all shards connect before the load starts.
	connectionsPerSecond = 4000
	delayProbeInterval   = 20 * time.Millisecond
	// openCallsMax bounds the memory of a machine's workers to about 10 GiB if the network stops answering.
	openCallsMax = 150_000
	// garbageBytes spaces the collections of a machine's workers, which delay their timers.
	garbageBytes     = 4 << 30
	defaultGCPercent = 100
	// orderIDBits separates the order ids of runs that start at different heights.
	orderIDBits = 32
)

// WorkerArguments makes the kaldera binary call RunWorker.
var WorkerArguments = []string{"bench", "traders-worker"}

// workerInput and workerOutput are the standard input and output of a worker process, in gob encoding.
// Before its workerOutput, a worker writes the number of its traders once they have connected.
type workerInput struct {
	Config      Config
	StartHeight uint64
}

type workerOutput struct {
	Region  string
	Records []callRecord
	Traffic Traffic
	// Generator describes only this process.
	Generator Generator
}

type counters struct {
	callRequestCount atomic.Int64
	pages            pageRecorder
}

// worker runs the traders of one process.
type worker struct {
	workerInput
	counters       counters
	tradersByIndex map[int]*trader
}

// RunWorker runs the load that input describes and writes its records to output. It stops early if input ends.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	w := &worker{tradersByIndex: map[int]*trader{}}
	if err := gob.NewDecoder(input).Decode(&w.workerInput); err != nil {
		return fmt.Errorf("decode the worker's input: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input) // It ends when the parent does, even by SIGKILL.
		cancel()
	}()
	go memorylimit.AllowGarbage(ctx, garbageBytes/int64(w.Config.ProcessCount), defaultGCPercent)
	arrivals := buildSchedule(&w.Config)
	if err := w.connectTraders(ctx); err != nil {
		return err
	}
	encoder := gob.NewEncoder(output)
	if err := encoder.Encode(len(w.tradersByIndex)); err != nil {
		return err
	}
	result := w.runCalls(ctx, arrivals)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return encoder.Encode(result)
}

func computeConnectDuration(traderCount int) time.Duration {
	return time.Duration(traderCount) * time.Second / connectionsPerSecond
}

func (w *worker) connectTraders(ctx context.Context) error {
	var group errgroup.Group
	startTime := time.Now()
	normalDuration := computeConnectDuration(w.Config.TraderCount)
	// After a slow setup the traders connect up to twice as fast, so that the load still starts on time. The slowest take the last third.
	duration := min(max((w.Config.StartTime.Sub(startTime)-startMargin)*2/3, normalDuration/2), normalDuration)
	connections := slices.Collect(slices.Chunk(w.Config.listMakerIndexes(), 1))
	connections = slices.AppendSeq(connections, slices.Chunk(w.Config.listTraderIndexes(), max(w.Config.TradersPerConnection, 1)))
	for position, indexes := range connections {
		wait.Sleep(ctx, time.Until(startTime.Add(duration*time.Duration(position)/time.Duration(len(connections)))))
		var added []*trader
		for _, index := range indexes {
			w.tradersByIndex[index] = &trader{
				index: index, random: rand.New(rand.NewPCG(w.Config.Seed+w.StartHeight, uint64(index))), nextOrderID: w.StartHeight << orderIDBits,
			}
			w.tradersByIndex[index].isCold.Store(isEvenlySelected(position, w.Config.ColdPercent))
			added = append(added, w.tradersByIndex[index])
		}
		group.Go(func() error { return w.connectGroup(ctx, added) })
	}
	return group.Wait()
}

// connectGroup connects traders through one client.
func (w *worker) connectGroup(ctx context.Context, traders []*trader) error {
	urls, transport := listURLs(w.Config.selectGateways(traders[0].index)), httpclient.NewTransport()
	transport.Proxy = nil
	nodes, err := client.New(urls...)
	if err != nil {
		return err
	}
	newHTTPClient := func(transport *http.Transport, requestCount *atomic.Int64) *http.Client {
		return &http.Client{Transport: forwardingTransport{transport, formatForwardedAddress(traders[0].index), requestCount}}
	}
	nodes = nodes.WithNetworkID(w.Config.NetworkID).WithHTTPClient(newHTTPClient(transport, &w.counters.callRequestCount))
	for _, connected := range traders {
		key := workload.DeriveKey(w.Config.Seed, workload.RoleTrader, connected.index)
		if pages := &w.counters.pages; w.Config.OpenStreams {
			// A browser opens a new connection for a WebSocket, and shares the others between a page's reads and its calls.
			err = (&page{
				address: key.Address().String(), marketSeed: connected.random.Int(), urls: urls, recorder: pages,
				httpClient: newHTTPClient(transport, &pages.requestCount), streamClient: newHTTPClient(transport.Clone(), &pages.requestCount),
			}).open(ctx)
		}
		if err == nil {
			connected.Trader, err = nodes.NewTrader(ctx, key, client.TraderOptions{Confirmation: client.ConfirmIncluded})
		}
		if err == nil && !connected.isCold.Load() {
			err = connected.Connect(ctx)
		}
		if err != nil {
			return fmt.Errorf("connect trader %d: %w", connected.index, err)
		}
	}
	return nil
}

func (w *worker) runCalls(ctx context.Context, arrivals []arrival) *workerOutput {
	result := &workerOutput{Region: w.Config.Region, Records: make([]callRecord, len(arrivals))}
	// Allocating the records and collecting the garbage of the setup would otherwise delay the first calls.
	runtime.GC()
	wait.Sleep(ctx, time.Until(w.Config.StartTime))
	w.counters.callRequestCount.Store(0)
	result.Generator.StartDelayMs = time.Since(w.Config.StartTime).Milliseconds()
	probeCtx, stopProbe := context.WithCancel(ctx)
	delays := make(chan Histogram)
	go func() { delays <- measureTimerDelays(probeCtx) }()
	startCPUTime := readCPUTime()
	var calls errgroup.Group
	calls.SetLimit(openCallsMax / w.Config.ProcessCount)
	for index, scheduled := range arrivals {
		if delay := time.Until(w.Config.StartTime.Add(scheduled.offset)); delay > 0 && !wait.Sleep(ctx, delay) {
			break
		}
		if !calls.TryGo(func() error { result.Records[index] = w.runCall(ctx, scheduled); return nil }) {
			result.Records[index] = callRecord{
				Key:             callKey{TraderIndex: scheduled.traderIndex, Kind: scheduled.kind},
				ScheduledOffset: scheduled.offset, EndOffset: scheduled.offset, ErrorCause: causeTooManyCalls,
			}
		}
	}
	wait.Sleep(ctx, time.Until(w.Config.StartTime.Add(w.Config.Duration)))
	_ = calls.Wait() // Each call records its own error.
	stopProbe()
	result.Generator.CPUSeconds = (readCPUTime() - startCPUTime).Seconds()
	result.Generator.TimerDelayMsP99 = (<-delays).FindPercentile(99)
	result.Traffic = Traffic{CallRequestCount: w.counters.callRequestCount.Load(), Pages: w.counters.pages.copyReport()}
	return result
}

func (w *worker) runCall(ctx context.Context, scheduled arrival) callRecord {
	ctx, cancel := context.WithTimeout(ctx, w.Config.CallTimeout)
	defer cancel()
	caller := w.tradersByIndex[scheduled.traderIndex]
	isFirst := caller.isCold.Load()
	key, call := caller.planCall(scheduled.kind, &w.Config.Load)
	outcome, err := call(ctx)
	record := callRecord{Key: key, ScheduledOffset: scheduled.offset, EndOffset: time.Since(w.Config.StartTime), IsFirst: isFirst}
	if record.setOutcome(outcome, err); record.ErrorCause == "" {
		caller.isCold.Store(false)
	}
	return record
}

// measureTimerDelays returns how many milliseconds late a goroutine of this process ran, at fixed times until ctx ends.
// Every call's start and every response waits as long.
func measureTimerDelays(ctx context.Context) (delays Histogram) {
	for dueTime := time.Now(); wait.Sleep(ctx, time.Until(dueTime)); dueTime = dueTime.Add(delayProbeInterval) {
		delays.addDuration(time.Since(dueTime))
	}
	return delays
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
