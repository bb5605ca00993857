package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	// One in resumptionPeriod seeds lets the ledger resume between its two phases of faults.
	resumptionPeriod = 3
	// objectionTicks is the least time for which a ledger takes reports.
	objectionTicks = 10
)

// resumptionState is the proposal of a stopped ledger.
type resumptionState struct {
	nonce ledger.Hash
	// reportedHeights holds the last header of each key's latest report, or 0.
	reportedHeights map[ledger.PublicKey]uint64
}

// resumeLedger restarts the ledger while half of the nodes have no link to it, and continues in a new epoch. Every node
// that reaches the ledger, also through a peer, must report in time, and no lower header than it has applied.
func (s *simulation) resumeLedger() {
	s.logEvent("the ledger proposes to resume")
	s.ledger.reloadChain()
	s.ledger.isStopped = true
	state := &resumptionState{nonce: s.ledger.Head().Hash, reportedHeights: map[ledger.PublicKey]uint64{}}
	var cutOff []*node
	appliedHeights := map[*node]uint64{}
	for _, n := range s.nodes {
		if n.isWorking() && s.drawPercent(50) {
			n.isLedgerDisconnected, cutOff = true, append(cutOff, n)
		}
		if n.process != nil {
			appliedHeights[n] = n.process.appliedHeight
		}
	}
	s.updateConnections()
	s.checker.recordFaults()
	s.resumption = state
	for range objectionTicks {
		for _, n := range s.nodes {
			if p := n.process; p != nil {
				p.handleInput(p.reporter.Tick)
			}
		}
		s.runUntil(s.nowMs + resumption.TickIntervalMs)
	}
	s.resumption = nil
	for _, n := range s.nodes {
		s.checkReport(state, n, appliedHeights[n])
	}
	for _, n := range cutOff {
		n.isLedgerDisconnected = s.drawPercent(50)
	}
	s.ledger.isStopped = false
	s.ledger.beginEpoch()
	s.updateConnections()
}

func (s *simulation) checkReport(state *resumptionState, n *node, appliedHeight uint64) {
	height, hasReported := state.reportedHeights[n.keys[0].PublicKey()]
	isLinked := func(candidate *node) bool {
		return candidate.isRunning() && !candidate.isLedgerDisconnected && !candidate.hasLyingMirror
	}
	hasRelay := n.isRunning() && n.mode != faulty.Silent && slices.ContainsFunc(s.nodes, func(peer *node) bool {
		return isLinked(peer) && peer.isPartitioned == n.isPartitioned && peer.mode != faulty.Silent
	})
	switch {
	case hasReported && height < appliedHeight:
		s.reportViolation("G8: node %d reports block %d, but has applied block %d", n.index, height, appliedHeight)
	case !hasReported && (isLinked(n) || hasRelay):
		s.reportViolation("liveness: node %d has sent no report within %d s", n.index, objectionTicks)
	case hasReported && !isLinked(n):
		s.result.Counts["relayed_reports"]++
	}
}

// runReporter carries out the reporter's output. A lying mirror shows no proposal.
func (p *process) runReporter() {
	output, state := p.reporter.TakeOutput(), p.resumption
	if state == nil {
		return
	}
	isLinked := !p.node.isLedgerDisconnected && !p.node.hasLyingMirror
	if output.QueriesLedger && isLinked {
		proposal := ledgerapi.Proposal{Nonce: state.nonce, Head: p.ledger.Head(), TimeMs: p.nowMs}
		proposal.Sign(p.network.ChainID, p.ledger.producer)
		p.scheduleAfter(2*p.drawDelayMs(), func() { p.handleInput(func() { requireValue(proposal, p.reporter.HandleProposal(proposal)) }) })
	}
	for _, report := range output.Reports {
		var last ledger.Header
		if headers := requireValue(report.Verify(p.network.ChainID, p.ledger.producer.PublicKey())); len(headers) > 0 {
			last = headers[len(headers)-1]
		}
		for _, signature := range report.Signatures {
			if isLinked && report.Nonce == state.nonce {
				state.reportedHeights[signature.Key] = last.Height
			}
		}
	}
	for _, message := range output.Messages {
		if p.node.mode != faulty.Silent {
			p.sendMessage(message.To, message.Payload, func(to *process) messageHandler { return to.reporter.HandleMessage })
		}
	}
}
