package simulation

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/dev/regions"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// NodesMin is the smallest network in which one node can fail and none can have a majority of the weight.
	NodesMin = 4

	blockIntervalMs = 3_000
	// candidateCount nodes run from the start without a bond, and may join.
	candidateCount = 2
	// newIdentitiesMax bounds the nodes that a coalition adds.
	newIdentitiesMax = 6

	toleratedFaultBlocks = 25
	unlimitedFaultBlocks = 70
	recoveryBlocks       = 8
	// drainBlocksMax is several times what the largest backlog of a run needs.
	drainBlocksMax = 60
)

// Options adjusts a run. The zero value lets the seed decide everything.
type Options struct {
	// Profile selects the kind of run. In the fast profile, equal signers in its regions go through fastPhases, and of the other
	// options only NodeCount and Log apply.
	Profile ledger.Profile
	// NodeCount, unless 0, is the number of genesis signers.
	NodeCount int
	// RulesVersion, unless 0, is the rules version of the whole run. By default it is the newest,
	// which some runs reach by an upgrade.
	RulesVersion uint64
	// CoalitionPercent, unless 0, gives every run a coalition with at most that share of the weight.
	CoalitionPercent uint64
	// LosesKeys replaces the attacks and the changes of members by losses of up to 30% of the signing keys.
	LosesKeys bool
	// Log, unless nil, receives a line for every block and fault.
	Log io.Writer
}

// Result is the outcome of one run.
type Result struct {
	Seed uint64 `json:"seed"`
	// Violations holds the broken guarantees, the violation that ended the run, and those of the audit.
	Violations []string `json:"violations"`
	// TraceHash commits to every block and peer message of the run and to its time.
	TraceHash ledger.Hash `json:"trace_hash"`
	// Counts says by name how often each fault and each checked situation occurred.
	Counts map[string]uint64 `json:"-"`
}

type simulation struct {
	scheduler
	options Options
	random  *rand.Rand
	trace   hash.Hash
	result  *Result

	network         *workload.Network
	waitForFinality bool
	ledger          *baseLedger
	shards          shardServer
	verifier        cachingVerifier
	nodes           []*node
	traffic         *traffic
	checker         *checker
	// regions is nil unless the run has the fast profile.
	regions *regionModel
	// resumption is nil unless the ledger waits for reports.
	resumption *resumptionState
	// lossPercent of the peer messages, ledger requests and ledger replies are lost.
	lossPercent int
	hasLostKey  bool
	// blockApplyMs is the time in which a node applies one block.
	blockApplyMs uint64
	coalition    coalition
	// nodeCountMax is the length to which nodes can grow.
	nodeCountMax   int
	hasSkewedBonds bool
	// isUpgrading means that the run starts under an earlier rules version and votes for the newest.
	isUpgrading bool
	// hasFaults is set during the phase of unlimited faults.
	hasFaults bool
	// isAborted ends the run at the next block.
	isAborted bool
}

// Run simulates the network that seed selects. A panic in any component is a violation.
func Run(seed uint64, options Options) (result Result) {
	s := newSimulation(seed, options, &result)
	defer func() {
		if cause := recover(); cause != nil {
			s.reportViolation("panic: %v\n%s", cause, debug.Stack())
		}
		s.trace.Sum(result.TraceHash[:0])
	}()
	if err := s.buildNetwork(seed); err != nil {
		s.reportViolation("setup: %v", err)
		return result
	}
	if s.regions != nil {
		s.runFastPhases()
	} else {
		s.runPhases()
	}
	return result
}

func newSimulation(seed uint64, options Options, result *Result) *simulation {
	*result = Result{Seed: seed, Counts: map[string]uint64{}}
	return &simulation{options: options, random: rand.New(rand.NewPCG(seed, 0)), trace: sha256.New(), result: result, blockApplyMs: 1}
}

func (s *simulation) buildNetwork(seed uint64) (err error) {
	var genesis workload.Genesis
	if s.options.Profile == ledger.ProfileFast {
		genesis, s.blockApplyMs = s.newFastGenesis(), fastBlockApplyMs
		s.regions = &regionModel{Topology: regions.Fast, nodeCount: len(genesis.Bonds), cutOffRegion: -1}
	} else {
		genesis = s.drawGenesis(s.drawInitialRulesVersion())
		s.waitForFinality = s.drawPercent(5)
	}
	s.network, err = workload.NewNetwork(genesis, seed)
	if err != nil {
		return err
	}
	if s.network.Exchange.Parameters[protocol.ExchangeIDRequired] != 0 {
		s.network.Exchange.Predecessors = []ledger.Address{previousCustody}
	}
	s.ledger, err = newBaseLedger(s.network)
	if err != nil {
		return err
	}
	s.shards = shardServer{blockBytesMin: drawElement(s, 0, 1_000, shard.BlockBytesMin), sets: map[ledger.Hash]*shard.Set{}}
	if s.regions != nil {
		s.shards.blockBytesMin = shard.GetBlockBytesMin(ledger.ProfileFast)
	}
	s.verifier = cachingVerifier{requireValue(replay.NewVerifier(s.network.Exchange)), map[string]*replay.VerifiedBlock{}}
	s.checker, err = newChecker(s, genesis.NoCustodyPriority)
	if err != nil {
		return err
	}
	s.traffic = newTraffic(s.network, s.random)
	s.startNodes(len(genesis.Bonds))
	s.logEvent("bonds %v, wait_for_finality %t, custody priority %t",
		genesis.Bonds, s.waitForFinality, !genesis.NoCustodyPriority)
	return nil
}

// startNodes starts the genesis signers and, unless some of them form a coalition, the candidates.
func (s *simulation) startNodes(signerCount int) {
	s.nodeCountMax = signerCount + max(candidateCount, newIdentitiesMax)
	for range signerCount {
		s.addNode()
	}
	if s.regions == nil && (s.options.CoalitionPercent != 0 || (!s.options.LosesKeys && s.drawPercent(50))) {
		s.drawCoalition(cmp.Or(s.options.CoalitionPercent, drawElement[uint64](s, 35, safePercent, safePercent, safeUnsuspendedPercent, 90)))
	}
	if s.regions == nil && !s.coalition.exists() {
		for range candidateCount {
			s.addNode()
		}
	}
	for _, n := range s.nodes {
		s.startProcess(n)
	}
}

func (s *simulation) runPhases() {
	if s.isUpgrading {
		s.scheduleUpgrade()
	}
	s.scheduleRareFaults()
	s.runBlocks(toleratedFaultBlocks, s.injectToleratedFault)
	if s.result.Seed%resumptionPeriod == 1 && !s.isAborted {
		s.resumeLedger()
	}
	s.hasFaults = true
	s.runBlocks(unlimitedFaultBlocks, s.drawFaultMix())
	s.hasFaults = false
	s.runRecoveryPhase()
}

func (s *simulation) runRecoveryPhase() {
	s.repairEverything()
	// A repaired node may have to replay the whole chain.
	replayBlocks := s.ledger.Head().Height * s.blockApplyMs / blockIntervalMs
	s.runBlocks(max(recoveryBlocks, int(replayBlocks)+2), func() {})
	for blockCount := 0; blockCount < drainBlocksMax && !s.checker.isDrained() && !s.isAborted; blockCount++ {
		s.runBlockInterval()
	}
	s.runUntil(s.nowMs + blockIntervalMs)
	s.checker.checkEndState()
	if !s.isAborted && s.drawPercent(10) && s.getRegistry().Closing().Stage != registry.StageClosed { // Then custody has nothing to steal.
		s.checker.checkTheftHalt(s.injectTheft())
	}
}

// runBlocks runs count block intervals with traffic, and calls injectFaults at a random time in each.
func (s *simulation) runBlocks(count int, injectFaults func()) {
	for blockCount := 0; blockCount < count && !s.isAborted; blockCount++ {
		s.traffic.generateBlock(s.ledger.Head().Height + 1)
		s.scheduleAfter(s.drawFaultTimeMs(), injectFaults)
		s.runBlockInterval()
	}
}

// drawFaultTimeMs favours the start of the interval, when signatures and batches are in transit.
func (s *simulation) drawFaultTimeMs() uint64 {
	if s.drawPercent(50) {
		return s.random.Uint64N(3 * delayMsMax)
	}
	return s.random.Uint64N(blockIntervalMs)
}

// runBlockInterval lets one interval pass and then produces a block, unless the ledger is stopped.
func (s *simulation) runBlockInterval() {
	s.runUntil(s.nowMs + blockIntervalMs)
	if s.ledger.isStopped {
		return
	}
	s.checker.checkProgress()
	s.produceBlock()
}

// produceBlock extends the chain, checks the new blocks and streams them.
func (s *simulation) produceBlock() {
	s.traffic.submitTransactions(s.ledger.Ledger)
	owners := s.ledger.GetAccount(s.network.Custody).Authority
	extension := s.ledger.produceBlocks(s.nowMs)
	s.encodeShards(slices.Concat(extension.Branch, extension.CompetingBranch), owners)
	s.encodeRegionalShards(extension.Branch)
	s.checker.recordFaults()
	s.checker.recordCompetingBranch(extension.CompetingBranch)
	for _, block := range extension.Branch {
		s.trace.Write(block.Hash[:])
		s.checker.applyBlock(block)
		s.checker.checkDeadlines()
	}
	for _, node := range s.nodes {
		switch {
		case node.process == nil:
		case node.seesCompetingBranch && len(extension.CompetingBranch) > 0:
			node.process.streamBlocks(s.addOtherShards(extension.CompetingBranch, extension.Branch))
		default:
			node.process.streamBlocks(s.addOtherShards(extension.Branch, extension.CompetingBranch))
		}
	}
}

func (s *simulation) drawPercent(percent int) bool { return s.random.IntN(100) < percent }

// getRegistry returns the registry at the ledger's head, which anyone can compute.
func (s *simulation) getRegistry() *registry.Registry { return s.checker.reference.State().Signers() }

// reportViolation ends the run at the next block. Only the first is kept; the others follow from it.
func (s *simulation) reportViolation(format string, arguments ...any) {
	s.logEvent("VIOLATION "+format, arguments...)
	if !s.isAborted {
		s.isAborted = true
		s.result.Violations = append(s.result.Violations, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) logEvent(format string, arguments ...any) {
	if s.options.Log != nil {
		fmt.Fprintf(s.options.Log, "%7d ms  %s\n", s.nowMs, fmt.Sprintf(format, arguments...))
	}
}

// requireValue ends the run, as a violation, if a step fails that no fault can make fail.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
