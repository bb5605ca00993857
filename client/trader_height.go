package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kaldera-market/kaldera/api"
)

// heightMarginBlocks is by how much a height may exceed the expected one before other nodes must confirm it.
const heightMarginBlocks = 20

// GetCurrentHeight returns the head of a live and current node, and waits for up to a minute for one. Use it to
// compute a height such as Order.ExpiryHeight. Two nodes that agree on another head override it.
func (t *Trader) GetCurrentHeight(ctx context.Context) (uint64, error) {
	startTime := time.Now()
	height, err := t.getUndisputedHeight(ctx)
	if errors.Is(err, errDisputedHeight) {
		err = nil // One faulty node must not stop orders or the renewal of a dead-man switch.
	}
	if err == nil && time.Since(startTime) >= candidateProbeTimeout {
		height = t.refreshHeight(ctx, height)
	}
	return height, err
}

// refreshHeight raises height by at most heightMarginBlocks to a new preflight's height. It returns height if that read fails.
func (t *Trader) refreshHeight(ctx context.Context, height uint64) uint64 {
	ctx, cancel := context.WithTimeout(ctx, candidateProbeTimeout)
	defer cancel()
	current, err := t.readPreflight(ctx, preflightRequest{needsCurrent: true})
	if err != nil {
		return height
	}
	return min(max(height, current.Height), height+heightMarginBlocks)
}

var errDisputedHeight = errors.New("the current height is unknown")

// getUndisputedHeight is GetCurrentHeight with the error of compareWithHeads.
func (t *Trader) getUndisputedHeight(ctx context.Context) (uint64, error) {
	current, err := t.readPreflight(ctx, preflightRequest{needsCurrent: true})
	if err != nil {
		return 0, err
	}
	if err := t.checkStatus(current.getStatus(), false); err != nil {
		return current.Height, err
	}
	return t.compareWithHeads(current.Height)
}

// compareWithHeads returns height, unless the first two current nodes that agree with each other contradict it. It then returns
// their head. If no two agree, and a current node is far below height, it returns height and errDisputedHeight.
func (t *Trader) compareWithHeads(height uint64) (uint64, error) {
	nodeCount := min(len(t.client.nodes.urls), probedNodesMax)
	if nodeCount == 1 {
		return height, nil
	}
	statuses := make(chan *api.Status, nodeCount)
	for index := range int64(nodeCount) {
		// A probe may outlast this call, because its cancellation would close its connection.
		go func() {
			ctx, cancel := context.WithTimeout(t.sender.lifetime, candidateProbeTimeout)
			defer cancel()
			statuses <- t.fetchSameChainStatus(ctx, index)
		}()
	}
	isNear := func(left, right uint64) bool { return max(left, right)-min(left, right) <= heightMarginBlocks }
	var heads []uint64
	for range nodeCount {
		status := <-statuses
		if !isCurrent(status) {
			continue
		}
		for _, head := range heads {
			switch {
			case isNear(height, head) && isNear(height, status.Height):
				return height, nil
			case isNear(head, status.Height):
				return max(head, status.Height), nil
			}
		}
		heads = append(heads, status.Height)
	}
	if lowest := slices.Min(append(heads, height)); !isNear(lowest, height) {
		return height, fmt.Errorf("%w: one node reports block %d, and another block %d; "+
			"list a third node, or only one that you trust", errDisputedHeight, height, lowest)
	}
	return height, nil
}

// fetchSameChainStatus is fetchNodeStatus with a zero status for a node of another chain. The chain id decides, because
// t.network.GenesisHash is one node's claim, whereas a false chain id invalidates every signature.
func (t *Trader) fetchSameChainStatus(ctx context.Context, index int64) *api.Status {
	status := t.client.fetchNodeStatus(ctx, index)
	if status.GenesisHash.IsZero() || status.GenesisHash == t.network.GenesisHash {
		return status
	}
	var network api.Network
	err := t.client.roundTrip(ctx, index, call{method: http.MethodGet, target: "/v1/network", response: &network})
	if err != nil || network.ChainID != t.network.ChainID {
		return new(api.Status)
	}
	return status
}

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
