package scenario

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/ledger"
)

const noSide = 0

// availability tracks which nodes the injected faults leave able to sign. The audit excuses a late
// payout only while no threshold is able to. A node that is slow for any other reason is not excused.
type availability struct {
	cluster       *devnet.Cluster
	blockInterval time.Duration
	// sideByNode describes the partition. Sides count from 1; a node on noSide reaches all others.
	sideByNode map[int]int
	// isUnavailable marks the nodes that a fault has affected and that have not been seen caught up since.
	isUnavailable map[*devnet.Node]bool
}

func newAvailability(cluster *devnet.Cluster, blockInterval time.Duration) *availability {
	return &availability{cluster: cluster, blockInterval: blockInterval, isUnavailable: make(map[*devnet.Node]bool)}
}

// isHealthy reports whether no fault keeps node from signing each block in time.
func (a *availability) isHealthy(node *devnet.Node) bool {
	faults := node.Faults()
	isLagging := time.Duration(faults.BlockDelayMs)*time.Millisecond >= a.blockInterval
	return node.IsResponsive() && !isLagging && !faults.LedgerDisconnected && !faults.WrongSignatures && !faults.Silent
}

func (a *availability) markUnhealthyNodes() {
	for _, node := range a.cluster.Nodes() {
		if !a.isHealthy(node) {
			a.isUnavailable[node] = true
		}
	}
}

// setSides replaces the partition. The nodes outside its largest side then have to reconnect.
func (a *availability) setSides(sides [][]int) {
	for _, node := range a.cluster.Nodes() {
		if 2*len(node.Faults().BlockedPeers) >= len(a.cluster.Nodes()) {
			a.isUnavailable[node] = true
		}
	}
	a.sideByNode = make(map[int]int)
	for side, nodes := range sides {
		for _, node := range nodes {
			a.sideByNode[node] = side + 1
		}
	}
}

func (a *availability) canReach(node, peer *devnet.Node) bool {
	side := a.sideByNode[node.Index]
	return side == noSide || a.isOnSide(peer, side)
}

func (a *availability) isOnSide(node *devnet.Node, side int) bool {
	return a.sideByNode[node.Index] == side || a.sideByNode[node.Index] == noSide
}

// hasThreshold reports whether the available nodes hold the threshold weight of each of authorities. A
// partition does not matter, because signatures can take the ledger.
func (a *availability) hasThreshold(authorities ...*ledger.Authority) bool {
	return a.hasThresholdAmong(authorities, func(*devnet.Node) bool { return true })
}

// hasConnectedThreshold is hasThreshold for nodes that all reach each other.
func (a *availability) hasConnectedThreshold(authorities ...*ledger.Authority) bool {
	sides := append(slices.Compact(slices.Sorted(maps.Values(a.sideByNode))), noSide)
	return slices.ContainsFunc(sides, func(side int) bool {
		return a.hasThresholdAmong(authorities, func(node *devnet.Node) bool { return a.isOnSide(node, side) })
	})
}

func (a *availability) hasThresholdAmong(authorities []*ledger.Authority, isIncluded func(*devnet.Node) bool) bool {
	return !slices.ContainsFunc(authorities, func(authority *ledger.Authority) bool {
		weight, _ := a.sumHealthySigners(authority, func(node *devnet.Node) bool { return !a.isUnavailable[node] && isIncluded(node) })
		return weight < authority.Threshold
	})
}

// sumHealthySigners returns the weight and the number of authority's healthy nodes that isIncluded accepts.
func (a *availability) sumHealthySigners(
	authority *ledger.Authority, isIncluded func(*devnet.Node) bool,
) (weight uint64, count int) {
	for _, node := range a.cluster.Nodes() {
		if index, found := authority.FindKey(node.SigningKey.PublicKey()); found && a.isHealthy(node) && isIncluded(node) {
			weight, count = weight+authority.Keys[index].Weight, count+1
		}
	}
	return weight, count
}

// pollReturningNodes makes available the healthy nodes that have caught up and reconnected.
func (r *runner) pollReturningNodes(ctx context.Context) {
	a := r.availability
	var returning []*devnet.Node
	for node := range a.isUnavailable {
		if a.isHealthy(node) {
			returning = append(returning, node)
		}
	}
	if !r.options.IsLockstep {
		// A busy node must not be able to delay the block by answering late.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, r.options.BlockInterval/4)
		defer cancel()
	}
	for node, status := range collectStatuses(ctx, returning) {
		if r.isReady(node, status) {
			delete(a.isUnavailable, node)
		}
	}
}

// isReady reports whether node has handled the head and, if it is a live signer, has as many peers
// as there are other healthy signers that it can reach.
func (r *runner) isReady(node *devnet.Node, status *api.Status) bool {
	authority := &r.observer.chain.State().Signers().Active().Authority
	_, isSigner := authority.FindKey(node.SigningKey.PublicKey())
	_, reachableCount := r.availability.sumHealthySigners(authority, func(peer *devnet.Node) bool {
		return r.availability.canReach(node, peer)
	})
	return r.hasHandledHead(status) && (!isSigner || status.State == api.StateHalted || status.PeerCount+1 >= reachableCount)
}
