package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	topicsPerConnection = 32
	responseTimeout     = 5 * time.Second
	statusPath          = "/v1/status"
	networkPath         = "/v1/network"
	limitPath           = "/v1/limit"
	queuePath           = "/v1/queue"
	signersPath         = "/v1/signers"
	blockPathPrefix     = "/v1/blocks/"
	lookupPathPrefix    = "/v1/transactions/"
	// sampleIntervalBlocks is the period of a node's large responses: the signers, the parameters and a balance proof.
	sampleIntervalBlocks = 5
	responseBytesMax     = 256 << 20
)

func (r *recorder) startObservers(ctx context.Context) *sync.WaitGroup {
	observers := new(sync.WaitGroup)
	observers.Go(func() { r.probeMempool(ctx) })
	observers.Go(func() { r.measureTimerDelays(ctx) })
	for index := range r.replicas {
		observers.Go(func() { r.followReplica(ctx, index) })
		if r.evm == nil {
			observers.Go(func() { r.pollReplica(ctx, index) })
		}
		if r.isLifecycle {
			observers.Go(func() { r.pollMembership(ctx, index) })
		}
	}
	for index, nodeURL := range r.nodeURLs {
		observers.Go(func() { r.pollNode(ctx, index, nodeURL) })
		observers.Go(func() { r.runProofTrials(ctx, index) })
		observers.Go(func() { r.runReadTrials(ctx, index) })
		observers.Go(func() { r.runSubscriptionTrials(ctx, index) })
	}
	topics := []string{api.TopicBlocks}
	for market := range r.genesis.Markets {
		topics = append(topics, api.TopicBookPrefix+r.genesis.FormatMarket(protocol.MarketID(market)))
	}
	for _, key := range r.keys {
		topics = append(topics, api.TopicAccountPrefix+r.genesis.ChainID.FormatAddress(key.Address()))
	}
	for index, group := range slices.Collect(slices.Chunk(topics, topicsPerConnection)) {
		observers.Go(func() { r.followTopics(ctx, r.clients[index%len(r.clients)], group) })
	}
	return observers
}

func (r *recorder) followTopics(ctx context.Context, nodes *client.Client, topics []string) {
	var subscriptions []client.Subscription
	for _, topic := range topics {
		subscriptions = append(subscriptions, client.Subscription{Topic: topic, Cursor: r.startCursor})
	}
	for message, err := range nodes.Subscribe(ctx, subscriptions...) {
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			message = &api.StreamMessage{Type: api.MessageError, Topic: topics[0], Error: &api.Error{Detail: err.Error()}}
		}
		if message.Block != nil {
			r.streamCursors.LoadOrStore(message.Height, message.Cursor)
		}
		r.writeEntry(entry{Message: message})
	}
}

// pollNode reads the status several times a block and the state once a block, or at most once a second, whatever the status says.
func (r *recorder) pollNode(ctx context.Context, nodeIndex int, nodeURL string) {
	var polledHeight uint64
	strideBlocks := uint64(max(1, time.Second/r.blockInterval))
	for r.waitForPoll(ctx) {
		height := r.ledgerHeight.Load()
		if !r.recordResponse(ctx, nodeIndex, nodeURL, statusPath) || height/strideBlocks == polledHeight/strideBlocks {
			continue
		}
		polledHeight = height
		paths := r.selectPaths(height)
		if (height/strideBlocks+uint64(nodeIndex))%sampleIntervalBlocks == 0 {
			paths = append(paths, signersPath, networkPath)
		}
		for _, path := range append(paths, statusPath) {
			if !r.recordResponse(ctx, nodeIndex, nodeURL, path) {
				break
			}
		}
	}
}

// selectPaths seeds its choice with height, so that all nodes answer the same requests at the same block.
func (r *recorder) selectPaths(height uint64) []string {
	random := rand.New(rand.NewPCG(r.seed, height))
	paths := []string{
		limitPath,
		fmt.Sprint(blockPathPrefix, ledger.ComputeFinalHeight(height)),
		fmt.Sprint(blockPathPrefix, height-random.Uint64N(1+height-r.genesis.Start.Height)),
	}
	market := r.genesis.FormatMarket(protocol.MarketID(random.IntN(len(r.genesis.Markets))))
	marketPath := formatMarketPath(market)
	paths = append(paths, marketPath+"/book",
		selectOne(random, marketPath+"/trades?limit=20", marketPath+"/candles?interval=1m", "/v1/tickers", queuePath))
	list := selectOne(random, "orders?status=closed", "fills", "deposits", "payouts", "transfers", "rejections")
	for _, resource := range []string{"balances", "balances", "orders", list} {
		paths = append(paths, fmt.Sprintf("/v1/accounts/%s/%s", r.selectAccountName(random), resource))
	}
	if id, found := r.finalTransactions.Load(random.Uint64N(height)); found {
		paths = append(paths, fmt.Sprint(lookupPathPrefix, id))
	}
	return paths
}

// selectAccount prefers the first traders, which are the busiest.
func (r *recorder) selectAccount(random *rand.Rand) ledger.Address {
	return r.keys[random.IntN(1+random.IntN(len(r.keys)))].Address()
}

// recordResponse reports whether the node answered.
func (r *recorder) recordResponse(ctx context.Context, nodeIndex int, nodeURL, path string) bool {
	result := r.fetchResponse(ctx, nodeIndex, nodeURL, path)
	r.writeEntry(entry{Response: result})
	return result.StatusCode != 0
}

func (r *recorder) fetchResponse(ctx context.Context, nodeIndex int, nodeURL, path string) *response {
	result := &response{NodeIndex: nodeIndex, Path: path, LedgerHeight: r.ledgerHeight.Load()}
	var err error
	result.StatusCode, result.Body, err = getJSON(ctx, nodeURL+path)
	result.ReceivedMs = r.getElapsedMs()
	result.IsRefused = errors.Is(err, syscall.ECONNREFUSED)
	return result
}

func getJSON(ctx context.Context, url string) (statusCode int, body json.RawMessage, err error) {
	statusCode, content, err := getBytes(ctx, url)
	if err == nil {
		err = json.Unmarshal(content, &body)
	}
	if err != nil {
		return 0, nil, err
	}
	return statusCode, body, nil
}

// fetchValue reports whether url answered with status 200 and a body that decodes into value.
func fetchValue(ctx context.Context, url string, value any) bool {
	content := fetchContent(ctx, url)
	return json.Unmarshal(content, value) == nil
}

// fetchContent returns nil unless url answers with status 200.
func fetchContent(ctx context.Context, url string) []byte {
	statusCode, content, err := getBytes(ctx, url)
	if err != nil || statusCode != http.StatusOK {
		return nil
	}
	return content
}

func getBytes(ctx context.Context, url string) (statusCode int, body []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, nil, err
	}
	httpResponse, err := http.DefaultClient.Do(httpRequest)
	if err != nil {
		return 0, nil, err
	}
	defer httpResponse.Body.Close()
	body, err = io.ReadAll(io.LimitReader(httpResponse.Body, responseBytesMax))
	return httpResponse.StatusCode, body, err
}
