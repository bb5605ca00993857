package simulation

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ops/audit"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

const (
	fastNodeCount = 24
	// fastBlockApplyMs is the time in which a node applies a block of the profile's load.
	fastBlockApplyMs = 20
	// A fault lasts fastPhaseBlocks, far less than the silence period. Its bounds apply from fastOnsetBlocks on.
	fastPhaseBlocks      = 28
	fastOnsetBlocks      = 8
	fastShortPhaseBlocks = 6
	// fastRecoveryBlocks follow each repair.
	fastRecoveryBlocks = 16
	// electionBlocks pass without a block after the loss of the ledger's leader.
	electionBlocks = 4
	// probeIntervalBlocks last as long as the runtime's probe interval.
	probeIntervalBlocks = 4
)

// fastPhase is a fault of the fast profile, and what settlement must achieve during it.
type fastPhase struct {
	name string
	// start injects the fault, and beforeBlock, unless nil, continues it.
	start, beforeBlock func(*simulation)
	// latencyBlocksMax bounds the blocks from a batch's sealing to its execution, or is 0 if no threshold works. The blocks
	// of a fork appear at once, so they are exempt.
	latencyBlocksMax uint64
	// isShort is set for a phase whose blocks are costly to simulate.
	isShort bool
	// allowsPosts is set if the collectors may fail.
	allowsPosts bool
}

var fastPhases = []fastPhase{
	{name: "healthy", start: func(*simulation) {}, latencyBlocksMax: 1},
	{name: "dead_signers", start: func(s *simulation) { s.silenceNodes(s.drawFaultyNodes(0)) }, latencyBlocksMax: 2},
	{name: "lost_region", start: func(s *simulation) { s.cutOffRegion(1 + s.random.IntN(len(s.regions.Names)-1)) }, latencyBlocksMax: 2},
	{name: "lost_leader_region", start: func(s *simulation) { s.cutOffRegion(s.regions.leaderRegion) }, latencyBlocksMax: 2},
	{name: "forks", start: func(*simulation) {}, beforeBlock: (*simulation).drawFork, latencyBlocksMax: 1},
	{name: "filler", start: func(*simulation) {}, beforeBlock: (*simulation).fillBlock, latencyBlocksMax: 2, isShort: true},
	{name: "relayed_signers", start: (*simulation).relayHalfOfTheNodes, latencyBlocksMax: 2},
	{name: "partition", start: (*simulation).partitionNodes, latencyBlocksMax: 2, allowsPosts: true},
	{name: "no_threshold", start: func(s *simulation) { s.silenceNodes(s.drawFaultyNodes(len(s.nodes) / 5)) }, allowsPosts: true},
}

func (s *simulation) newFastGenesis() workload.Genesis {
	nodeCount := cmp.Or(s.options.NodeCount, fastNodeCount)
	genesis := workload.NewGenesis(traderCount+attackerCount, traderBalance, nodeCount, initialCollateral)
	genesis.Profile = ledger.ProfileFast
	return genesis
}

// drawFaultyNodes returns as many nodes as the threshold can spare, and extraCount more.
func (s *simulation) drawFaultyNodes(extraCount int) (drawn []*node) {
	authority := s.getAuthority()
	spareCount := int((authority.ComputeTotalWeight() - authority.Threshold) / authority.Keys[0].Weight)
	for _, index := range s.random.Perm(len(s.nodes))[:spareCount+extraCount] {
		drawn = append(drawn, s.nodes[index])
	}
	return drawn
}

// silenceNodes keeps their connections open, as a lost machine or network does for the first seconds.
func (s *simulation) silenceNodes(nodes []*node) {
	for _, n := range nodes {
		n.mode, n.isLedgerDisconnected = faulty.Silent, true
	}
}

func (s *simulation) cutOffRegion(region int) {
	s.regions.cutOffRegion = region
	s.silenceNodes(slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return s.regions.getRegion(n) != region }))
	if region != s.regions.leaderRegion {
		return
	}
	s.ledger.reloadChain()
	s.ledger.isStopped = true
	s.updateConnections()
	s.runUntil(s.nowMs + electionBlocks*ledger.ProfileFast.IntervalMs())
	s.ledger.isStopped, s.regions.leaderRegion = false, len(s.regions.Names)-1
}

func (s *simulation) drawFork() {
	if s.drawPercent(10) {
		s.scheduleFork(drawElement(s, ledgerapi.ForkReorder, ledgerapi.ForkDrop))
	}
}

// fillBlock offers the ledger almost a whole block of incompressible data.
func (s *simulation) fillBlock() {
	const transactionOperationCount = 32
	source := rand.NewChaCha8(s.ledger.Head().Hash)
	for index := range ledger.ProfileFast.BlockBytesMax() / (transactionOperationCount * ledger.DataBytesMax) {
		operations := make([]ledger.Operation, transactionOperationCount)
		for operationIndex := range operations {
			operations[operationIndex].Data = make([]byte, ledger.DataBytesMax)
			_, _ = source.Read(operations[operationIndex].Data) // It cannot fail.
		}
		s.traffic.addTransaction(s.network.TraderKey(traderCount+index%attackerCount), operations)
	}
}

func (s *simulation) relayHalfOfTheNodes() {
	for _, index := range s.random.Perm(len(s.nodes))[:len(s.nodes)/2] {
		s.nodes[index].isLedgerDisconnected = true
	}
}

func (s *simulation) partitionNodes() {
	for _, index := range s.random.Perm(len(s.nodes))[:len(s.nodes)/2] {
		s.nodes[index].isPartitioned = true
	}
}

// runFastPhases runs every phase once, in the order that the seed selects.
func (s *simulation) runFastPhases() {
	s.runFastBlocks(fastRecoveryBlocks, nil)
	for _, index := range s.random.Perm(len(fastPhases)) {
		s.runFastPhase(&fastPhases[index])
	}
	for blockCount := 0; blockCount < drainBlocksMax && !s.checker.isDrained() && !s.isAborted; blockCount++ {
		s.runFastBlock()
	}
	s.runUntil(s.nowMs + blockIntervalMs)
	s.checker.checkEndState()
}

func (s *simulation) runFastPhase(phase *fastPhase) {
	s.logEvent("phase %s", phase.name)
	startHeight, suspendedCountBefore := s.ledger.Head().Height, len(s.getRegistry().Sealing().Suspended)
	phase.start(s)
	s.updateConnections()
	onsetBlocks, blockCount := fastOnsetBlocks, fastPhaseBlocks
	if phase.isShort {
		onsetBlocks, blockCount = 0, fastShortPhaseBlocks
	}
	s.runFastBlocks(onsetBlocks, phase.beforeBlock)
	postCountBefore := s.countPosts()
	for range blockCount {
		s.runFastBlocks(1, phase.beforeBlock)
		s.checkFastBlock(phase, startHeight+uint64(onsetBlocks))
	}
	postCount := s.countPosts() - postCountBefore
	s.result.Counts[phase.name+"_posted_signatures"] += postCount
	if postCount > 0 && !phase.allowsPosts {
		s.reportViolation("%s: the nodes posted %d signatures although the collectors work", phase.name, postCount)
	}
	if count := len(s.getRegistry().Sealing().Suspended) - suspendedCountBefore; count > 0 && phase.latencyBlocksMax != 0 {
		s.reportViolation("%s: %d signers are suspended within the silence period", phase.name, count)
	}
	s.regions.leaderRegion, s.regions.cutOffRegion = 0, -1
	s.repairEverything()
	s.runFastBlocks(fastRecoveryBlocks, nil)
	if phase.name != "healthy" {
		s.checker.conditions.Outages = append(s.checker.conditions.Outages, audit.HeightRange{First: startHeight + 1, Last: s.ledger.Head().Height})
	}
}

func (s *simulation) countPosts() (count uint64) {
	for _, n := range s.nodes {
		count += n.process.controller.GetCounters().SignaturesPosted
	}
	return count
}

// checkFastBlock checks the head against phase, for the batches that were sealed after onsetHeight.
func (s *simulation) checkFastBlock(phase *fastPhase, onsetHeight uint64) {
	if s.isAborted || phase.latencyBlocksMax == 0 {
		return
	}
	head := s.checker.head
	for _, executed := range head.Executed {
		if sealedHeight := executed.Transaction.Anchor.Height; sealedHeight > onsetHeight {
			s.result.Counts[fmt.Sprintf("%s_batches_in_%02d_blocks", phase.name, head.Height-sealedHeight)]++
		}
	}
	if forks := s.ledger.forks; len(forks) > 0 && forks[len(forks)-1].TipHeight == head.Height {
		return
	}
	for _, batch := range s.checker.reference.State().Payouts().Outstanding() {
		if sealedHeight := batch.Transaction.Anchor.Height; sealedHeight > onsetHeight && head.Height >= sealedHeight+phase.latencyBlocksMax {
			s.reportViolation("%s: block %d lacks the batch of block %d, expected it within %d blocks", phase.name, head.Height, sealedHeight, phase.latencyBlocksMax)
		}
	}
}

func (s *simulation) runFastBlocks(count int, beforeBlock func(*simulation)) {
	for blockCount := 0; blockCount < count && !s.isAborted; blockCount++ {
		s.traffic.generateBlock(s.ledger.Head().Height + 1)
		s.traffic.addLine(workload.Line{Op: workload.OpWithdraw, Trader: s.random.IntN(traderCount), Amount: 1})
		if beforeBlock != nil {
			beforeBlock(s)
		}
		s.runFastBlock()
	}
}

func (s *simulation) runFastBlock() {
	for _, n := range s.nodes {
		if (s.ledger.Head().Height+uint64(n.index))%probeIntervalBlocks == 0 {
			n.process.probeLeader()
		}
	}
	s.runUntil(s.nowMs + ledger.ProfileFast.IntervalMs())
	s.produceBlock()
}
