package server

import (
	"cmp"
	"context"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/node/server/render"
	"github.com/kaldera-market/kaldera/internal/util/backoff"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

const (
	// starvedRequestsPerSecondMax is what all clients together get from a starved node, besides its status and probes.
	starvedRequestsPerSecondMax = 10
	// electionDurationMax is the shortest silence of the ledger that makes a node stale. Every node sees an election, so a client that
	// left its node during one would only try the others, possibly in the lost region, and then stay with a more distant one.
	electionDurationMax = 3 * time.Second
)

func (s *Server) getNodeStatus() NodeStatus {
	confirmedPauseCount, reportedHeight := s.confirmedPauseCount.Load(), s.reportedHeight.Load()
	status := s.options.Backend.GetStatus()
	s.hub.Catalog.Observe(status.Catalog)
	status.reportedHeight, status.heightMax = reportedHeight, &s.reportedHeight
	status.hasResumed = s.options.Gate.CountPauses(time.Now()) > confirmedPauseCount
	status.isStarved = s.options.Gate.IsStarved()
	return status
}

// getBlockInterval returns the pace of the ledger, which differs from the profile's only in tests.
func (s *Server) getBlockInterval() time.Duration {
	intervalMs := s.options.Genesis.Profile().IntervalMs()
	if head := s.recentBlocks.GetBranch().GetHead(); head != nil {
		intervalMs = cmp.Or(head.IntervalMs, intervalMs)
	}
	return time.Duration(intervalMs) * time.Millisecond
}

// getSilenceMax returns the time without a block after which the clients of the trader stream should try another node.
func (s *Server) getSilenceMax() time.Duration {
	const silentBlockCount = 3
	interval := max(s.getBlockInterval(), time.Duration(s.options.Genesis.Profile().IntervalMs())*time.Millisecond)
	return max(silentBlockCount*interval, electionDurationMax)
}

// isLedgerSilent reports whether the node's transactions have had no answer for longer than an election of the ledger's leader.
func (s *Server) isLedgerSilent() bool {
	return s.gateway.Forwarder.GetLedgerSilence() > electionDurationMax
}

// confirmHeights ends the staleness that follows each pause. Only a query made after the pause shows the
// ledger's height: what the node receives first has waited in its sockets.
func (s *Server) confirmHeights(ctx context.Context) {
	for s.resumed.Receive(ctx) {
		pauseCount := s.options.Gate.CountPauses(time.Now())
		for delay := syncPollInterval; !s.isNearLedgerHead(ctx) && wait.Sleep(ctx, delay); {
			delay = backoff.ComputeNext(delay, syncPollInterval, time.Second)
		}
		s.confirmedPauseCount.Store(pauseCount)
	}
}

func (s *Server) isNearLedgerHead(ctx context.Context) bool {
	details, err := s.options.Ledger.GetDetails(ctx)
	status := s.options.Backend.GetStatus()
	return status.State == api.StateHalted || (err == nil && details.Head.Height <= status.Head.Height+lagBlocksMax)
}

// shedRequest refuses a request whose processor time a starved node needs for signing. It first waits, which
// costs nothing, because starvation on a busy machine is often brief.
func (s *Server) shedRequest(ctx context.Context, isCostly bool) error {
	if !s.options.Gate.IsStarved() || (!isCostly && s.starvedRate.Allow()) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.options.waitTimeout/2)
	defer cancel()
	if s.options.Gate.Wait(ctx) != nil {
		return render.NewError(api.CodeOverloaded, "this node lacks processor time and keeps it for signing; use another node")
	}
	return nil
}
