// Command streamload measures one gateway: it starts a local network, sends orders and cancels at a fixed rate over open
// connections, and prints the throughput, the latencies and the gateway's processor time for one operation. Its traders
// do nothing but sign and count, so that the gateway is the limit. `kaldera bench traders` measures whole networks
// through the real client, and checks their answers.
package main

import (
	"context"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/bench/traderload"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	schedulerCount = 4
	// transactionRateMax caps the busiest traders' share of Zipf's law.
	transactionRateMax = 100
)

var (
	executable    = flag.String("executable", "bin/kaldera", "the kaldera binary")
	traderCount   = flag.Int("traders", 4000, "number of traders, whose rates follow Zipf's law")
	operationRate = flag.Float64("rate", 2500, "operations a second")
	quoteCount    = flag.Int("quotes", 0, "quotes in each transaction, as one ladder; 0 sends single orders")
	cancelRate    = flag.Float64("cancel-rate", 50, "further cancels a second, which never wait for credit")
	usesHTTP      = flag.Bool("http", false, "use POST /v1/submissions")
	warmUp        = flag.Duration("warm-up", 4*time.Second, "length of the load before the measurement")
	duration      = flag.Duration("duration", 8*time.Second, "length of the measurement")
)

// results is what the traders have received since the warm-up.
var results struct {
	sync.Mutex
	operationCount, failedCount     int
	orderLatencies, cancelLatencies []time.Duration
}

func main() {
	flag.Parse()
	ctx := context.Background()
	definition := require.Value(traderload.NewGenesis(max(*traderCount, 8000), 2))
	definition.Profile, definition.LedgerReplicas = ledger.ProfileFast, 1
	directory := require.Value(os.MkdirTemp("", "streamload"))
	defer func() { require.Value(0, os.RemoveAll(directory)) }()
	cluster := require.Value(devnet.Open(devnet.Options{
		Directory: directory + "/network", Executable: *executable, Purpose: devnet.PurposeBench, Genesis: definition, Seed: 1,
		OnCrash: func(err error) { fmt.Println(err) },
	}))
	defer cluster.Close()
	require.Value(0, cluster.Start(ctx))
	url := require.Value(cluster.StartGateway(ctx, 0)).URL
	traders := make([]*trader, *traderCount)
	for index := range traders {
		traders[index] = connectTrader(url, cluster.Network.Exchange, index)
	}
	endTime := time.Now().Add(*warmUp + *duration)
	rates := divideRate(*operationRate/float64(max(1, *quoteCount)), len(traders))
	for range schedulerCount {
		go scheduleCalls(rates, *operationRate/float64(max(1, *quoteCount))/schedulerCount, endTime, func(index int) { traders[index].offerOrder() })
	}
	go scheduleCalls(rates, *cancelRate, endTime, func(index int) { traders[index].sendCancel() })
	time.Sleep(*warmUp)
	fmt.Println("measuring")
	measureGateway(url)
}

// divideRate returns the cumulative rates of traderCount traders.
func divideRate(remainingRate float64, traderCount int) (cumulativeRates []float64) {
	remainingWeight, total := 0.0, 0.0
	for index := range traderCount {
		remainingWeight += 1 / float64(index+1)
	}
	rateMax := max(transactionRateMax, 2*remainingRate/float64(traderCount))
	for index := range traderCount {
		weight := 1 / float64(index+1)
		rate := min(remainingRate*weight/remainingWeight, rateMax)
		remainingRate, remainingWeight, total = remainingRate-rate, remainingWeight-weight, total+rate
		cumulativeRates = append(cumulativeRates, total)
	}
	return cumulativeRates
}

func scheduleCalls(cumulativeRates []float64, perSecond float64, endTime time.Time, call func(traderIndex int)) {
	for dueTime := time.Now(); perSecond > 0 && dueTime.Before(endTime); dueTime = dueTime.Add(time.Duration(rand.ExpFloat64() / perSecond * 1e9)) {
		time.Sleep(time.Until(dueTime))
		index, _ := slices.BinarySearch(cumulativeRates, rand.Float64()*cumulativeRates[len(cumulativeRates)-1])
		call(index)
	}
}

func measureGateway(url string) {
	startSeconds := readCPUSeconds(url)
	results.Lock()
	results.operationCount, results.orderLatencies, results.cancelLatencies = 0, nil, nil
	results.Unlock()
	startTime := time.Now()
	time.Sleep(*duration)
	results.Lock()
	defer results.Unlock()
	elapsed, cpuSeconds := time.Since(startTime).Seconds(), readCPUSeconds(url)-startSeconds
	fmt.Printf("%.0f operations a second, %d failed; gateway: %.2f cores, %.2f µs an operation; from signature to outcome: order %s, cancel %s\n",
		float64(results.operationCount)/elapsed, results.failedCount, cpuSeconds/elapsed, cpuSeconds*1e6/float64(results.operationCount),
		formatLatencies(results.orderLatencies), formatLatencies(results.cancelLatencies))
}

func readCPUSeconds(url string) float64 {
	response := require.Value(http.Get(url + "/metrics")) //nolint:bodyclose // The next line closes it.
	defer response.Body.Close()
	_, sample, _ := strings.Cut(string(require.Value(io.ReadAll(response.Body))), "\nprocess_cpu_seconds_total ")
	var seconds float64
	require.Value(fmt.Sscan(sample, &seconds))
	return seconds
}

func formatLatencies(latencies []time.Duration) string {
	if slices.Sort(latencies); len(latencies) == 0 {
		return "none"
	}
	getMs := func(percent int) int64 { return latencies[(len(latencies)-1)*percent/100].Milliseconds() }
	return fmt.Sprintf("p50 %d p99 %d max %d ms", getMs(50), getMs(99), getMs(100))
}
