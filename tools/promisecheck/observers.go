package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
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
	limitPath           = "/v1/limit"
	blockPathPrefix     = "/v1/blocks/"
	lookupPathPrefix    = "/v1/transactions/"
)

func (r *recorder) startObservers(ctx context.Context) *sync.WaitGroup {
	observers := new(sync.WaitGroup)
	observers.Go(func() { r.followLedger(ctx) })
	for index := range r.nodeURLs {
		observers.Go(func() { r.pollNode(ctx, index) })
	}
	topics := []string{api.TopicBlocks}
	for market := range r.genesis.Markets {
		topics = append(topics, api.TopicBookPrefix+r.genesis.FormatMarket(protocol.MarketID(market)))
	}
	for _, key := range r.keys {
		topics = append(topics, api.TopicAccountPrefix+key.Address().String())
	}
	for index, group := range slices.Collect(slices.Chunk(topics, topicsPerConnection)) {
		observers.Go(func() { r.followTopics(ctx, r.clients[index%len(r.clients)], group) })
	}
	return observers
}

func (r *recorder) followLedger(ctx context.Context) {
	handleBlock := func(update ledger.BlockUpdate) error {
		header, err := ledger.VerifyHeader(update.Encoded, r.genesis.ChainID, r.genesis.ProducerKey)
		if err != nil {
			return err
		}
		block := ledger.BlockRef{Height: header.Height, Hash: header.ComputeHash(r.genesis.ChainID)}
		r.writeEntry(entry{Publication: &publication{BlockRef: block, Branch: header.Branch, ReceivedMs: r.getElapsedMs()}})
		r.ledgerHeight.Store(max(header.Height, r.ledgerHeight.Load()))
		return nil
	}
	for r.waitForPoll(ctx) {
		// FollowBlocks always ends with an error, and the next entry records that.
		_ = r.ledger.FollowBlocks(ctx, ledger.ComputeFinalHeight(r.ledgerHeight.Load()), handleBlock)
		r.writeEntry(entry{
			Publication: &publication{BlockRef: ledger.BlockRef{Height: r.ledgerHeight.Load()}, IsDisconnect: true},
		})
	}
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
		r.writeEntry(entry{Message: message})
	}
}

// pollNode reads the status several times a block and the state once, whatever the status says.
func (r *recorder) pollNode(ctx context.Context, nodeIndex int) {
	var polledHeight uint64
	for r.waitForPoll(ctx) {
		height := r.ledgerHeight.Load()
		if !r.recordResponse(ctx, nodeIndex, statusPath) || height == polledHeight {
			continue
		}
		polledHeight = height
		for _, path := range append(r.selectPaths(height), statusPath) {
			if !r.recordResponse(ctx, nodeIndex, path) {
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
		fmt.Sprint(blockPathPrefix, random.Uint64N(height)),
	}
	market := r.genesis.FormatMarket(protocol.MarketID(random.IntN(len(r.genesis.Markets))))
	marketPath := "/v1/markets/" + strings.ReplaceAll(market, "/", "-")
	paths = append(paths, marketPath+"/book",
		selectOne(random, marketPath+"/trades?limit=20", marketPath+"/candles?interval=1m", "/v1/tickers", "/v1/queue"))
	list := selectOne(random, "orders", "orders?status=closed", "fills", "deposits", "payouts", "transfers", "rejections")
	for _, resource := range []string{"balances", "balances", list} {
		paths = append(paths, fmt.Sprintf("/v1/accounts/%s/%s", selectOne(random, r.keys...).Address(), resource))
	}
	if id, found := r.finalTransactions.Load(random.Uint64N(height)); found {
		paths = append(paths, fmt.Sprint(lookupPathPrefix, id))
	}
	return paths
}

// recordResponse reports whether the node answered.
func (r *recorder) recordResponse(ctx context.Context, nodeIndex int, path string) bool {
	result := &response{NodeIndex: nodeIndex, Path: path, LedgerHeight: r.ledgerHeight.Load()}
	var err error
	result.StatusCode, result.Body, err = getJSON(ctx, r.nodeURLs[nodeIndex]+path)
	result.ReceivedMs, result.IsRefused = r.getElapsedMs(), errors.Is(err, syscall.ECONNREFUSED)
	r.writeEntry(entry{Response: result})
	return err == nil
}

func getJSON(ctx context.Context, url string) (statusCode int, body json.RawMessage, err error) {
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
	if err := json.NewDecoder(httpResponse.Body).Decode(&body); err != nil {
		return 0, nil, err
	}
	return httpResponse.StatusCode, body, nil
}
