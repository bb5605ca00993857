package server

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/coder/websocket/wsjson"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/replay/replaytest"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// warmUpBlocks lets a client spend its burst.
	warmUpBlocks = 3
	// probeRoundTrip is added to each latency before two are compared. It is that of a client in the node's data centre.
	probeRoundTrip = time.Millisecond
	// probeTimeout is the latency of a failure.
	probeTimeout = 5 * time.Second
)

// probeNames names the elements of a probeResult.
var probeNames = [...]string{"read", "blocks", "portfolio", "overview", "withdrawal", "statement"}

const (
	probeRead = iota
	probeBlocks
	probePortfolio
	probeOverview
	probeWithdrawal
	probeStatement
)

// probeResult holds mean latencies, and the processor time of the whole process, including its clients, in cores.
type probeResult struct {
	latencies [len(probeNames)]time.Duration
	coreCount float64
}

// latencyProbe is the client whose latency is measured.
type latencyProbe struct {
	*isolationClient
	group sync.WaitGroup

	mutex  sync.Mutex
	sums   [len(probeNames)]time.Duration
	counts [len(probeNames)]int
	// unseenBlocks has, for each topic, the due time of each block that the topic has yet to reflect, by height.
	unseenBlocks [len(probeNames)]map[uint64]time.Time
}

func (n *isolationNode) newClient(address string) *isolationClient {
	return &isolationClient{isolationNode: n, address: address, http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: waitsPerClientMax}}}
}

// recordLatency needs the mutex.
func (p *latencyProbe) recordLatency(kind int, latency time.Duration) {
	p.sums[kind] += latency
	p.counts[kind]++
}

func (p *latencyProbe) startRequest(kind int, path string, body []byte) {
	p.group.Go(func() {
		ctx, cancel := context.WithTimeout(p.t.Context(), probeTimeout)
		defer cancel()
		startTime, latency := time.Now(), probeTimeout
		if p.sendHTTP(ctx, path, body) == http.StatusOK {
			latency = time.Since(startTime)
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.recordLatency(kind, latency)
	})
}

// followTopic measures the first of topics.
func (p *latencyProbe) followTopic(ctx context.Context, kind int, topics ...string) {
	connection := p.openWebSocket(ctx, api.StreamPath)
	for _, topic := range topics {
		require.NoError(p.t, wsjson.Write(ctx, connection, api.StreamRequest{Type: api.RequestSubscribe, Topic: topic}))
	}
	p.unseenBlocks[kind] = map[uint64]time.Time{}
	go func() {
		for message := (api.StreamMessage{}); wsjson.Read(ctx, connection, &message) == nil; message = (api.StreamMessage{}) {
			p.mutex.Lock()
			for height, dueTime := range p.unseenBlocks[kind] {
				if height <= message.Height && message.Topic == topics[0] && (message.Type == api.MessageUpdate || message.Type == api.MessageSnapshot) {
					p.recordLatency(kind, time.Since(dueTime))
					delete(p.unseenBlocks[kind], height)
				}
			}
			p.mutex.Unlock()
		}
	}()
}

func getProcessorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureLatencies produces blocks at the profile's interval, of which blockCount are measured. load, unless nil, runs meanwhile.
func (n *isolationNode) measureLatencies(c isolationCase, blockCount int, load func(context.Context)) (result probeResult) {
	const readsPerBlock = 10
	runtime.GC()
	ctx, cancel := context.WithCancel(n.t.Context())
	var loadGroup sync.WaitGroup
	defer loadGroup.Wait()
	defer cancel()
	owner, interval := replaytest.TraderAddress(probeTrader), time.Duration(ledger.ProfileFast.IntervalMs())*time.Millisecond
	p := &latencyProbe{isolationClient: n.newClient(fmt.Sprintf("10.1.%d.%d", n.Height()>>8&255, n.Height()&255))}
	defer p.http.CloseIdleConnections()
	p.followTopic(ctx, probeBlocks, api.TopicBlocks)
	p.followTopic(ctx, probePortfolio, api.TopicPortfolioPrefix+owner.String())
	p.followTopic(ctx, probeOverview, "overview:KAL/COIN", "candles:KAL/COIN:1m", api.TopicStatus, api.TopicRules)
	if load != nil {
		loadGroup.Go(func() { load(ctx) })
	}
	var startTime time.Time
	var startProcessorTime time.Duration
	// The last two blocks include and pay the last withdrawal.
	for index, dueTime := -warmUpBlocks, time.Now(); index < blockCount+2; index++ {
		isMeasured := 0 <= index && index < blockCount
		if index == 0 {
			startTime, startProcessorTime = time.Now(), getProcessorTime()
		}
		transactions := []ledger.IncludedTransaction{n.NewDeposit(owner, replaytest.Coin, 1500, "")}
		if c.newTraffic != nil {
			transactions = append(transactions, c.newTraffic(n)...)
		}
		if p.mutex.Lock(); isMeasured {
			for kind := probeBlocks; kind <= probeOverview; kind++ {
				p.unseenBlocks[kind][n.Height()+1] = time.Now()
			}
		}
		p.mutex.Unlock()
		produced := make(chan struct{})
		go func() {
			defer close(produced)
			n.produceBlock(transactions...)
		}()
		for step := range readsPerBlock {
			if dueTime = dueTime.Add(interval / readsPerBlock); isMeasured {
				p.startRequest(probeRead, "/v1/accounts/"+owner.String()+[]string{"/balances", "/deposits?limit=10"}[step%2], nil)
			}
			if isMeasured && step == readsPerBlock-2 && index%2 == 0 {
				p.startRequest(probeStatement, "/v1/accounts/"+replaytest.TraderAddress(statementTrader).String()+"/statement", nil)
			}
			if isMeasured && step == readsPerBlock/2 {
				request := api.SubmissionRequest{Transactions: [][]byte{n.signOperations(probeTrader, newWithdrawal(0)).Encode()}, Until: api.StagePaid}
				p.startRequest(probeWithdrawal, api.SubmissionsPath, require.Value(json.Marshal(request)))
			}
			wait.Sleep(ctx, time.Until(dueTime))
		}
		<-produced
	}
	result.coreCount = float64(getProcessorTime()-startProcessorTime) / float64(time.Since(startTime))
	isDone := make(chan struct{})
	go func() { p.group.Wait(); close(isDone) }()
	for isWaiting := true; isWaiting; {
		select {
		case <-isDone:
			isWaiting = false
		case <-time.After(interval / readsPerBlock):
			n.produceBlock()
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for kind := range probeNames {
		for range p.unseenBlocks[kind] {
			p.recordLatency(kind, probeTimeout)
		}
		result.latencies[kind] = p.sums[kind] / time.Duration(p.counts[kind])
	}
	return result
}

// BenchmarkIsolation runs each isolationCase as one client, and fails if another client's mean latency exceeds twice
// what it is without that. An iteration is a block, so give it a count: -benchtime 8x.
func BenchmarkIsolation(b *testing.B) {
	n := startIsolationNode(b)
	idleWithoutTraffic := sync.OnceValue(func() probeResult { return n.measureLatencies(isolationCase{}, 16, nil) })
	for index, c := range isolationCases {
		b.Run(strings.NewReplacer("/", "", " ", "-").Replace(strings.Replace(c.name, "GET ", "", 1)), func(b *testing.B) {
			blockCount := 0
			for b.Loop() {
				blockCount++
			}
			if blockCount > 10_000 {
				b.Skip("it needs a count of blocks, such as -benchtime 8x")
			}
			idle := idleWithoutTraffic()
			if c.newTraffic != nil {
				idle = n.measureLatencies(c, blockCount, nil)
			}
			client := n.newClient(fmt.Sprint("10.0.0.", index))
			defer client.http.CloseIdleConnections()
			loaded := n.measureLatencies(c, blockCount, func(ctx context.Context) { c.run(ctx, client) })
			n.drainMempool()
			if detail := client.invalidRequest.Load(); detail != nil || client.servedCount.Load() == 0 {
				b.Errorf("the case is invalid: %d requests were served, and the last refusal is %s", client.servedCount.Load(), require.Value(json.Marshal(detail)))
			}
			summary, ratioMax := fmt.Sprintf("%d served, %.2f more cores", client.servedCount.Load(), loaded.coreCount-idle.coreCount), 0.0
			for kind, name := range probeNames {
				summary += fmt.Sprintf(", %s %.1f ms (idle %.1f)", name, loaded.latencies[kind].Seconds()*1000, idle.latencies[kind].Seconds()*1000)
				ratioMax = max(ratioMax, float64(loaded.latencies[kind]+probeRoundTrip)/float64(idle.latencies[kind]+probeRoundTrip))
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(ratioMax, "times-idle")
			if b.Logf("%s: %.1f times idle: %s", c.name, ratioMax, summary); ratioMax > 2 && !strings.HasSuffix(c.name, includedSuffix) {
				b.Fail()
			}
		})
	}
}
