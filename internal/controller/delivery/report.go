package delivery

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// hopCountMax is the distance from the ledger of a node that has no route to it through elected peers.
const hopCountMax = 8

// Route is a peer through which a node may reach the ledger.
type Route struct {
	Key ledger.PublicKey
	// HopCount is the peer's unverified distance from the ledger. It is 0 until the peer's own stream times out.
	HopCount uint8
}

// Report is what the controller needs from an Engine.
type Report struct {
	// Routes lists the sources whose signed head has been above the own stream for a whole timeout, the highest
	// and the nearest to the ledger first. It is empty while the own stream works.
	Routes []Route
	// RouteHeight is the head of the first of Routes.
	RouteHeight uint64
	// ManifestHeight is the greatest height of a verified manifest. It shows a large block before that is complete.
	ManifestHeight uint64
	// FinalFork, unless zero, is a block that conflicts with a final one and has two signed descendants.
	FinalFork ledger.BlockRef
	// EpochProof shows the epoch of the heights above. OutdatedPeers have their head in an earlier one, or below View.EpochMin.
	EpochProof    EpochProof
	OutdatedPeers []ledger.PublicKey
}

func (e *Engine) updateReport() {
	report := Report{ManifestHeight: e.store.manifestHeight, EpochProof: e.epochProof, OutdatedPeers: e.listOutdatedPeers()}
	if e.stream.conflict.isFinal() {
		report.FinalFork = e.stream.conflict.first
	} else {
		report.FinalFork = e.findLostFinalBlock()
	}
	routes := e.listRoutes()
	for _, route := range routes {
		report.Routes = append(report.Routes, Route{route.key, route.status.hopCount})
	}
	var hopCount uint8
	if len(routes) > 0 {
		report.RouteHeight, hopCount = routes[0].signedHeight, min(routes[0].status.hopCount, hopCountMax-1)+1
		if e.fallback.isActive { // Peers must not take this node for an elected route.
			hopCount = hopCountMax
		}
	}
	if hopCount != e.announcer.hopCount {
		e.announcer.hopCount, e.announcer.isOutdated = hopCount, true
	}
	hasNewHeight := report.RouteHeight != e.report.RouteHeight || report.ManifestHeight != e.report.ManifestHeight
	hasBranchChange := report.FinalFork != e.report.FinalFork || report.EpochProof.Header != e.report.EpochProof.Header ||
		!slices.Equal(report.OutdatedPeers, e.report.OutdatedPeers)
	if hasNewHeight || hasBranchChange || !slices.Equal(report.Routes, e.report.Routes) {
		e.report, e.output.Report = report, &report
	}
}

func (e *Engine) listRoutes() []*peer {
	if e.stream.isBlocked || e.computeSourceHeight() <= e.stream.height || !e.checkDeadline(e.stream.progressAtMs+e.view.TimeoutMs) {
		return nil
	}
	routes := e.listSources(func(source *peer) bool { return source.signedHeight > e.stream.height })
	slices.SortStableFunc(routes, func(a, b *peer) int {
		return cmp.Or(cmp.Compare(b.signedHeight, a.signedHeight), cmp.Compare(a.status.hopCount, b.status.hopCount))
	})
	return routes
}
