package main

import (
	"context"
	"log"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/client"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
)

// followNode subscribes to the blocks, the book of the bids and the accounts of some bidders, until the process ends. The
// first account topic makes the node index each block's records by owner.
func followNode(nodeURL string) {
	const accountCount = 10
	node, err := client.New(nodeURL)
	if err != nil {
		log.Fatalf("-follow: %v", err)
	}
	subscriptions := []client.Subscription{{Topic: api.TopicBlocks}, {Topic: api.TopicBookPrefix + "KAL/COIN"}}
	for trader := range accountCount {
		subscriptions = append(subscriptions, client.Subscription{Topic: api.TopicAccountPrefix + workload.DeriveKey(seed, workload.RoleTrader, trader).Address().String()})
	}
	for _, err := range node.Subscribe(context.Background(), subscriptions...) {
		if err != nil {
			log.Fatalf("the stream of %s ended: %v", nodeURL, err)
		}
	}
}
