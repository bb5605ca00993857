package client

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

// heightMarginBlocks is by how much a height may exceed the expected one before other nodes must confirm it.
const heightMarginBlocks = 20

// GetCurrentHeight returns the head of a live and current node, and waits for up to a minute for one. Use it to
// compute a height such as Order.ExpiryHeight.
func (t *Trader) GetCurrentHeight(ctx context.Context) (uint64, error) {
	current, err := t.readPreflight(ctx, preflightRequest{needsCurrent: true})
	if err != nil {
		return 0, err
	}
	return current.Height, t.checkStatus(current.getStatus(), false)
}

// observeHeight makes later reads reflect the block that an outcome names, and returns the height that it has adopted.
// A false one would fail every read until reviseHeight lowers it.
func (t *Trader) observeHeight(ctx context.Context, height uint64) uint64 {
	t.mutex.Lock()
	expectedHeight := t.referenceHeight + uint64(time.Since(t.referenceTime)/t.sender.blockInterval)
	t.mutex.Unlock()
	isJump := height > expectedHeight+heightMarginBlocks && len(t.client.nodes.urls) > 1
	if isJump {
		height = t.client.confirmHeight(context.WithoutCancel(ctx), height)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isJump || (t.observedHeight < height && height < expectedHeight) {
		t.referenceHeight, t.referenceTime = height, time.Now()
	}
	t.observedHeight = max(t.observedHeight, height)
	return height
}

// revisedHeightError ends a read whose min_height current nodes contradict. The read is repeated with height.
type revisedHeightError struct{ height uint64 }

func (e *revisedHeightError) Error() string {
	return fmt.Sprintf("a node has overstated the height, and current nodes have block %d", e.height)
}

// reviseHeight implements Client.reviseHeight. It covers a height that the Trader adopted while no other node answered.
// No current node is heightMarginBlocks behind a true height, so reads never go back among honest nodes.
func (t *Trader) reviseHeight(ctx context.Context, height uint64) uint64 {
	revised := max(t.client.confirmHeight(context.WithoutCancel(ctx), height), t.client.heightMin)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if revised < height && t.observedHeight >= height {
		t.observedHeight, t.referenceHeight, t.referenceTime = revised, revised, time.Now()
	}
	return revised
}

// confirmHeight returns height, unless at most one node has nearly reached it and a current node has not. It then
// returns the head of that node.
func (c *Client) confirmHeight(ctx context.Context, height uint64) uint64 {
	shared, _, _ := c.nodes.probes.Do(statusPath, func() (any, error) {
		statuses := make([]api.Status, len(c.nodes.urls))
		ctx, cancel := context.WithTimeout(ctx, candidateProbeTimeout)
		defer cancel()
		var probes sync.WaitGroup
		for index := range statuses {
			// The status of a node that fails stays zero.
			probes.Go(func() {
				_ = c.roundTrip(ctx, int64(index), call{method: http.MethodGet, target: statusPath, response: &statuses[index]})
			})
		}
		probes.Wait()
		return statuses, nil
	})
	reachedCount, lowerHeight := 0, uint64(0)
	for _, status := range shared.([]api.Status) {
		if status.Height+heightMarginBlocks >= height {
			reachedCount++
		} else if isCurrent(&status) {
			lowerHeight = max(lowerHeight, status.Height)
		}
	}
	if reachedCount > 1 {
		return height
	}
	return cmp.Or(lowerHeight, height)
}
