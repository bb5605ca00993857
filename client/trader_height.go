package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

// heightMarginBlocks is by how much a height may exceed the expected one before other nodes must confirm it.
const heightMarginBlocks = 20

// fetchNodeStatus returns a zero status if the node with that index fails.
func (c *Client) fetchNodeStatus(ctx context.Context, index int64) *api.Status {
	status := new(api.Status)
	_ = c.roundTrip(ctx, index, call{method: http.MethodGet, target: statusPath, response: status})
	return status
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
// returns the highest such head that a second node has nearly reached, or else the highest.
func (c *Client) confirmHeight(ctx context.Context, height uint64) uint64 {
	shared, _, _ := c.nodes.probes.Do(statusPath, func() (any, error) {
		statuses := make([]api.Status, len(c.nodes.urls))
		ctx, cancel := context.WithTimeout(ctx, candidateProbeTimeout)
		defer cancel()
		var probes sync.WaitGroup
		for index := range statuses {
			probes.Go(func() { statuses[index] = *c.fetchNodeStatus(ctx, int64(index)) })
		}
		probes.Wait()
		return statuses, nil
	})
	reachedCount, lowerHeights := 0, []uint64{}
	for _, status := range shared.([]api.Status) {
		if status.Height+heightMarginBlocks >= height {
			reachedCount++
		} else if isCurrent(&status) {
			lowerHeights = append(lowerHeights, status.Height)
		}
	}
	if reachedCount > 1 || len(lowerHeights) == 0 {
		return height
	}
	slices.Sort(lowerHeights)
	for index := len(lowerHeights) - 1; index > 0; index-- {
		if lowerHeights[index]-lowerHeights[index-1] <= heightMarginBlocks {
			return lowerHeights[index]
		}
	}
	return slices.Max(lowerHeights)
}
