package simulation

import (
	"cmp"
	"slices"

	"github.com/kaldera-market/kaldera/internal/controller/resumption"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/protocol"
)

// fault is something that can happen in a block interval. Faults of the whole network ignore the node.
type fault struct {
	name string
	// percent is the mean probability in one interval of the second phase.
	percent int
	inject  func(*simulation, *node)
}

// nodeFaultKinds affect one node and last until it is repaired.
var nodeFaultKinds = []fault{
	{"crash", 8, (*simulation).stopProcess},
	{"crash_old_disk", 4, func(s *simulation, n *node) {
		s.stopProcess(n)
		n.snapshots = n.snapshots[:(len(n.snapshots)+1)/2]
	}},
	{"crash_empty_disk", 4, func(s *simulation, n *node) {
		s.stopProcess(n)
		n.snapshots, n.savedHeads = nil, resumption.Heads{}
	}},
	{"pause", 4, func(_ *simulation, n *node) {
		if n.process != nil {
			n.process.isPaused = true
		}
	}},
	{"slow", 5, func(s *simulation, n *node) { n.blockDelayMs = 1 + s.random.Uint64N(2*blockIntervalMs) }},
	{"partition", 5, func(_ *simulation, n *node) { n.isPartitioned = true }},
	{"ledger_cut_off", 3, func(_ *simulation, n *node) { n.isLedgerDisconnected = true }},
	{"lying_mirror", 2, func(_ *simulation, n *node) { n.hasLyingMirror = true }},
	{"wrong_signatures", 3, func(_ *simulation, n *node) { n.mode = faulty.WrongSignatures }},
	{"silent", 3, func(_ *simulation, n *node) { n.mode = faulty.Silent }},
	{"withheld_shards", 2, func(_ *simulation, n *node) { n.shardMode = faulty.WithheldShards }},
	{"wrong_shards", 2, func(_ *simulation, n *node) { n.shardMode = faulty.WrongShards }},
	{"replayed_shards", 1, func(_ *simulation, n *node) { n.shardMode = faulty.ReplayedShards }},
}

// wrongHashFaults do not occur beside a coalition that can seat minimum bonds, and so make any node a majority.
var wrongHashFaults = []fault{
	{"wrong_hashes", 2, func(s *simulation, _ *node) { s.getMinorityNode().mode = faulty.WrongHashes }},
	{"corrupt_state", 2, (*simulation).corruptState},
}

var otherFaultKinds = []fault{
	{"crash_all", 1, func(s *simulation, _ *node) {
		for _, n := range s.nodes {
			s.stopProcess(n)
			s.scheduleAfter(s.random.Uint64N(2*blockIntervalMs), func() { s.repairNode(n) })
		}
	}},
	{"partition_many", 3, func(s *simulation, _ *node) {
		for _, n := range s.nodes {
			n.isPartitioned = s.drawPercent(50)
		}
	}},
	{"ledger_cut_off_many", 3, func(s *simulation, _ *node) {
		for _, n := range s.nodes {
			n.isLedgerDisconnected = s.drawPercent(50)
		}
	}},
	{"repair_all", 4, func(s *simulation, _ *node) { s.repairEverything() }},
	{"message_loss", 3, func(s *simulation, _ *node) {
		s.lossPercent = 1 + s.random.IntN(100)
		s.scheduleAfter(s.random.Uint64N(8*blockIntervalMs), func() { s.lossPercent = 0 })
	}},
	{"ledger_restart", 4, func(s *simulation, _ *node) {
		s.ledger.reloadChain()
		s.ledger.isStopped = true
		s.scheduleAfter(s.random.Uint64N(blockIntervalMs), func() {
			s.ledger.isStopped = false
			s.updateConnections()
		})
	}},
	{"fork_reorder", 8, func(s *simulation, _ *node) { s.scheduleFork(ledgerapi.ForkReorder) }},
	{"fork_drop", 8, func(s *simulation, _ *node) { s.scheduleFork(ledgerapi.ForkDrop) }},
	{"price_change", 6, (*simulation).changePrice},
	{"payout_burst", 1, func(s *simulation, _ *node) { s.traffic.addPayoutBurst() }},
	{"fork_split", 6, func(s *simulation, _ *node) { s.scheduleFork(ledgerapi.ForkSplit) }},
	{"halt_and_size_votes", 1, (*simulation).voteHaltThenSizes},
	{"key_replacement", 4, (*simulation).replaceKey},
}

// membershipChanges occur only in a run without a coalition, whose share of the weight they could rightly raise.
var membershipChanges = []fault{
	{"bond", 8, func(s *simulation, n *node) {
		if n != s.getMinorityNode() {
			s.addOperatorLine(workload.Line{Op: workload.OpBond, Node: n.index, Amount: s.network.Exchange.Operators[0].Bond})
		}
	}},
	{"attack_requeue_after_expulsion", 2, (*simulation).expelAndRequeue},
	{"unbond", 4, func(s *simulation, n *node) {
		n.mayLoseSeat = true
		s.addOperatorLine(workload.Line{Op: workload.OpUnbond, Node: n.index})
	}},
}

// injectToleratedFault fails or repairs one node, and keeps the working weight at the threshold.
func (s *simulation) injectToleratedFault() {
	target, authority := s.drawNode(), s.ledger.GetAccount(s.network.Custody).Authority
	remaining := s.findSigners(authority, func(n *node) bool { return n != target && n.isWorking() })
	switch {
	case !target.isWorking():
		s.repairNode(target)
	case authority.SumWeight(remaining) >= authority.Threshold:
		s.injectFault(nodeFaultKinds[s.random.IntN(len(nodeFaultKinds))], target)
	}
}

// drawFaultMix returns the fault injector of the second phase. Each run disables some kinds and
// doubles others, because a fault that is always present can mask the effect of another.
func (s *simulation) drawFaultMix() func() {
	var mix []fault
	switch {
	case s.options.LosesKeys:
		mix = slices.Concat(nodeFaultKinds, otherFaultKinds, keyLosses)
	case !s.coalition.exists():
		mix = slices.Concat(nodeFaultKinds, otherFaultKinds, traderAttacks, membershipChanges)
	case s.drawPercent(50):
		mix = slices.Concat(nodeFaultKinds, otherFaultKinds, traderAttacks, coalitionAttacks)
	default:
		mix = slices.Concat(traderAttacks, coalitionAttacks)
	}
	if !s.options.LosesKeys && s.network.Exchange.Parameters.GetRules().NamesOwners {
		mix = append(mix, unboundedKeyLosses...)
	}
	if s.coalition.percentMax <= safeUnsuspendedPercent {
		mix = append(mix, wrongHashFaults...)
	}
	if !s.options.LosesKeys && s.isExtendedSeed() {
		mix = append(mix, extendedAttacks...)
	}
	for index := range mix {
		mix[index].percent *= s.random.IntN(3)
	}
	repairPercent := 2 + s.random.IntN(30)
	return func() {
		for _, n := range s.nodes {
			if !n.isWorking() && s.drawPercent(repairPercent) {
				s.repairNode(n)
			}
		}
		for _, kind := range mix {
			if s.drawPercent(kind.percent) {
				s.injectFault(kind, s.drawNode())
			}
		}
	}
}

func (s *simulation) injectFault(kind fault, target *node) {
	s.logEvent("%s (node %d)", kind.name, target.index)
	s.result.Counts["fault_"+kind.name]++
	kind.inject(s, target)
	s.updateConnections()
	s.checker.recordFaults()
}

func (s *simulation) drawNode() *node { return s.nodes[s.random.IntN(len(s.nodes))] }

// getMinorityNode returns the smallest genesis signer, which alone ever attests a wrong hash. A majority
// with a wrong hash is meant to halt the others.
func (s *simulation) getMinorityNode() *node {
	return slices.MinFunc(s.nodes[:len(s.network.Exchange.Operators)], func(a, b *node) int {
		return cmp.Compare(s.network.FindGenesisOperator(a.index).Bond, s.network.FindGenesisOperator(b.index).Bond)
	})
}

func (n *node) isRunning() bool {
	return n.process != nil && !n.process.isPaused && !n.process.isCorrupt
}

func (n *node) isWorking() bool { return n.isRunning() && n.nodeFaults == nodeFaults{} }

// findSigners returns the keys of authority that the selected nodes hold.
func (s *simulation) findSigners(authority *ledger.Authority, isSelected func(*node) bool) ledger.SignerBitmap {
	return s.findSeats(authority, nil, isSelected)
}

// repairNode leaves a corrupt state as it is: the controller must detect and repair that itself.
func (s *simulation) repairNode(n *node) {
	s.logEvent("repair (node %d)", n.index)
	if n.shardMode != faulty.CorrectShards { // Replacing the faulty software ends the connections, and so the bans.
		s.stopProcess(n)
	}
	n.nodeFaults = nodeFaults{}
	if n.process == nil {
		s.startProcess(n)
	}
	s.updateConnections()
	n.process.resumeInputs()
}

func (s *simulation) repairEverything() {
	s.lossPercent = 0
	for _, n := range s.nodes {
		if !n.isWorking() {
			s.repairNode(n)
		}
	}
}

// corruptState restarts a node with a state in which the traders have other token balances.
func (s *simulation) corruptState(*node) {
	genesis, target := *s.network.Exchange, s.getMinorityNode()
	genesis.Allocations = genesis.Allocations[traderCount/2:]
	s.startProcessWithChain(target, requireValue(replay.New(&genesis)))
	target.process.isCorrupt = true
	// Its heartbeats carry the wrong hash until the peers' attestations arrive.
	for _, key := range target.keys {
		s.checker.conditions.FaultyKeys = append(s.checker.conditions.FaultyKeys, key.PublicKey())
	}
}

func (s *simulation) scheduleFork(mode ledgerapi.ForkMode) {
	if s.ledger.IsSplit() {
		return
	}
	competingPercent := s.random.IntN(100)
	for _, n := range s.nodes {
		n.seesCompetingBranch = s.drawPercent(competingPercent)
	}
	s.ledger.nextFork = ledgerapi.Fork{Depth: 1 + s.random.IntN(ledger.FinalityDepth), Mode: mode}
	s.addOperatorLine(workload.Line{Op: workload.OpFork, Control: &workload.Control{Depth: s.ledger.nextFork.Depth}})
}

func (s *simulation) changePrice(*node) {
	s.traffic.changePrice()
	for _, n := range s.nodes {
		if running := n.process; running != nil {
			running.handleInput(func() { running.controller.SetPrices(s.traffic.prices) })
		}
	}
}

// replaceKey restarts a node with a new key. Once in a run the node also loses its previous keys, if
// every possible set is so large that one member's capped weight cannot block the threshold.
func (s *simulation) replaceKey(n *node) {
	const signersMinForLostKey = 6
	line := workload.Line{Block: s.ledger.Head().Height + 1, Op: workload.OpReplaceKey, Node: n.index}
	s.addOperatorLine(line)
	hasSpareWeight := s.network.Exchange.Parameters[protocol.SignersMin] >= signersMinForLostKey &&
		!s.hasSkewedBonds && !s.coalition.exists() && !s.options.LosesKeys
	if hasSpareWeight && !s.hasLostKey && s.drawPercent(50) {
		s.logEvent("lost_key (node %d)", n.index)
		s.result.Counts["fault_lost_key"]++
		s.hasLostKey = true
		n.keys = nil
	}
	n.keys = append([]*ledger.PrivateKey{s.network.DeriveReplacementKey(&line)}, n.keys...)
	s.startProcess(n)
}

func (s *simulation) addOperatorLine(line workload.Line) {
	line.Block = s.ledger.Head().Height + 1
	s.traffic.addLine(line)
}

// injectTheft has every signer sign a transfer that no block sealed, runs until that is final
// everywhere, and returns its height.
func (s *simulation) injectTheft() uint64 {
	s.result.Counts["fault_theft"]++
	s.checker.isTheftAllowed = true
	s.ledger.reloadChain() // A pending rotation would hold the sequence number.
	custody := s.ledger.GetAccount(s.network.Custody)
	var keys []*ledger.PrivateKey
	for _, n := range s.nodes {
		keys = append(keys, n.keys...)
	}
	keys = slices.DeleteFunc(keys, func(key *ledger.PrivateKey) bool {
		_, found := custody.Authority.FindSeat(key.PublicKey(), custody.Substitutes)
		return !found
	})
	transfer := ledger.Transfer{To: s.network.Traders[0], Coin: s.network.Ledger.Coins[0].Symbol, Amount: 1}
	s.ledger.Submit(ledger.SignTransaction(s.network.ChainID, ledger.Transaction{
		Sender: custody.Address, Sequence: custody.Sequences[protocol.LaneTransfer],
		AuthorityVersion: custody.AuthorityVersion,
		Operations:       []ledger.Operation{{Transfer: &transfer}},
	}, keys...))
	for range 1 + ledger.FinalityDepth {
		s.runBlockInterval()
	}
	s.runUntil(s.nowMs + blockIntervalMs)
	return custody.Height + 1
}
