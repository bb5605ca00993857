package relay

import (
	"math"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/ledger"
)

// SetRoutes names the peers that are ahead of the node's own ledger connection, the preferred one first.
// routes is empty while that connection works.
func (r *Relay) SetRoutes(routes []delivery.Route) { r.routes = routes }

// IsActive reports whether the node's ledger calls also go through a peer.
func (r *Relay) IsActive() bool { return len(r.routes) > 0 }

// IsRoute reports whether SetRoutes has named key.
func (r *Relay) IsRoute(key ledger.PublicKey) bool {
	return slices.ContainsFunc(r.routes, func(route delivery.Route) bool { return route.Key == key })
}

// AbandonSource makes the node prefer other peers to its source, which may be dropping its transactions.
func (r *Relay) AbandonSource() {
	if r.source != nil {
		// The old failures of another peer would otherwise make the node return to this one as many times.
		failureCount := r.source.failureCount + 1
		for _, route := range r.routes {
			if other := r.findConnectedPeer(route.Key); other != nil {
				failureCount = max(failureCount, other.failureCount)
			}
		}
		r.source.failureCount = failureCount
	}
	r.source = nil
}

// updateSource keeps the source while it is a route, so that a faulty peer gains nothing by announcing first.
// Only a nearer route that has not failed more often replaces it. Nodes that lose the ledger together all still
// announce a hop count of 0 when they choose, and would otherwise remain each other's source.
func (r *Relay) updateSource() {
	if r.findSourceIndex() < 0 {
		r.source = r.selectRoute(r.routes, math.MaxInt)
	}
	if nearer := r.findNearerRoute(); nearer != nil && nearer.failureCount <= r.source.failureCount {
		r.source = nearer
	}
}

// findSourceIndex returns the index of the source in routes, or -1 if no connected route is the source.
func (r *Relay) findSourceIndex() int {
	if r.source == nil || !r.source.isConnected {
		return -1
	}
	return slices.IndexFunc(r.routes, func(route delivery.Route) bool { return route.Key == r.source.key })
}

// findNearerRoute returns a peer that precedes the source in routes and has a lower hop count, or nil.
func (r *Relay) findNearerRoute() *peer {
	index := r.findSourceIndex()
	if index < 0 {
		return nil
	}
	return r.selectRoute(r.routes[:index], int(r.routes[index].HopCount))
}

// selectRoute returns the first peer with the fewest failures among the routes below hopCountLimit, or nil.
// Its replies cannot be verified, so it must be elected.
func (r *Relay) selectRoute(routes []delivery.Route, hopCountLimit int) (selected *peer) {
	for _, route := range routes {
		candidate := r.findConnectedPeer(route.Key)
		isUsable := candidate != nil && int(route.HopCount) < hopCountLimit && r.host.IsElected(route.Key)
		if isUsable && (selected == nil || candidate.failureCount < selected.failureCount) {
			selected = candidate
		}
	}
	return selected
}

// selectNextHops returns the peers that get call, if there is a source. A peer's call goes to a nearer route
// whatever that route's failures, so that it cannot only circle among nodes that have all abandoned the route.
// That hop count may be false, so the source gets the call too, unless it has sent it.
func (r *Relay) selectNextHops(call *Call) []*peer {
	switch nearer := r.findNearerRoute(); {
	case nearer == nil || call.hopCount == 0:
		return []*peer{r.source}
	case call.requester == r.source:
		return []*peer{nearer}
	default:
		return []*peer{nearer, r.source}
	}
}
