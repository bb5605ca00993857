package main

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	subscriptionDurationMax = 30 * time.Second
	// cursorAgeBlocksMax is within the 256 blocks from which a node resumes.
	cursorAgeBlocksMax = 200
)

// subscriptionTrial is one call of Subscribe that starts on one node and may fail over to the next.
type subscriptionTrial struct {
	NodeIndex int `json:"node_index"`
	// Cursor, if set, is where the event topics resume. A fork may have replaced its block.
	Cursor   string            `json:"cursor,omitempty"`
	Messages []receivedMessage `json:"messages"`
	// Error is set if the subscription ended before the recorder cancelled it. EndHeight is the newest block at that time.
	Error     string `json:"error,omitempty"`
	EndHeight uint64 `json:"end_height,omitempty"`
}

type receivedMessage struct {
	*api.StreamMessage
	ReceivedMs int64 `json:"received_ms"`
}

func (r *recorder) runSubscriptionTrials(ctx context.Context, nodeIndex int) {
	random := rand.New(rand.NewPCG(r.seed, 2<<32|uint64(nodeIndex)))
	for wait.Sleep(ctx, time.Second) {
		trial, height := &subscriptionTrial{NodeIndex: nodeIndex}, r.ledgerHeight.Load()
		if cursor, found := r.streamCursors.Load(height - min(height, random.Uint64N(selectOne[uint64](random, 4, cursorAgeBlocksMax)))); found {
			trial.Cursor = cursor.(string)
		}
		market, account := r.selectMarketName(random), r.selectAccountName(random)
		list := selectOne(random, api.ListOrders, api.ListFills, api.ListDeposits, api.ListTokenTransfers, api.ListPayouts, api.ListRejections)
		subscriptions := []client.Subscription{
			{Topic: api.TopicBlocks, Cursor: trial.Cursor},
			{Topic: api.TopicTradesPrefix + market, Cursor: trial.Cursor},
			{Topic: api.TopicAccountPrefix + account, Cursor: trial.Cursor},
			{Topic: api.TopicBookPrefix + market},
			{Topic: selectOne(random, api.TopicPortfolioPrefix+account, api.TopicHistoryPrefix+account+":"+list)},
			{Topic: selectOne(random, api.TopicOverviewPrefix+market, api.TopicCandlesPrefix+market+":1m")},
		}
		nodes, _ := client.New(r.nodeURLs[nodeIndex], r.nodeURLs[(nodeIndex+1)%len(r.nodeURLs)]) // connect has validated the URLs.
		trialCtx, cancel := context.WithTimeout(ctx, rand.N(subscriptionDurationMax))
		for message, err := range nodes.Subscribe(trialCtx, subscriptions...) {
			if err == nil {
				trial.Messages = append(trial.Messages, receivedMessage{message, r.getElapsedMs()})
			} else if trialCtx.Err() == nil {
				trial.Error, trial.EndHeight = err.Error(), r.ledgerHeight.Load()
			}
		}
		cancel()
		r.writeEntry(entry{Subscription: trial})
	}
}
