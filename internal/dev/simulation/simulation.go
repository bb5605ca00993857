package simulation

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"math/rand/v2"
	"runtime/debug"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// NodesMin is the smallest network in which one node can fail and none can have a majority of the weight.
	NodesMin = 4

	blockIntervalMs = 3_000
	// candidateCount nodes run from the start without a bond, and may join.
	candidateCount = 2

	toleratedFaultBlocks = 25
	unlimitedFaultBlocks = 70
	recoveryBlocks       = 8
	// drainBlocksMax is several times what the largest backlog of a run needs.
	drainBlocksMax = 60
)

// Options adjusts a run. The zero value lets the seed decide everything.
type Options struct {
	// NodeCount, unless 0, is the number of genesis signers.
	NodeCount int
	// Log, unless nil, receives a line for every block and fault.
	Log io.Writer
}

// Result is the outcome of one run.
type Result struct {
	Seed uint64 `json:"seed"`
	// Violations holds the violation that ended the run, if any, and then those of the audit.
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
	nodes           []*node
	traffic         *traffic
	checker         *checker
	// lossPercent of the peer messages, ledger requests and ledger replies are lost.
	lossPercent int
	hasLostKey  bool
}

// Run simulates the network that seed selects. A panic in any component is a violation.
func Run(seed uint64, options Options) (result Result) {
	result = Result{Seed: seed, Counts: map[string]uint64{}}
	s := &simulation{options: options, random: rand.New(rand.NewPCG(seed, 0)), trace: sha256.New(), result: &result}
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
	s.runPhases()
	return result
}

func (s *simulation) buildNetwork(seed uint64) (err error) {
	genesis := s.drawGenesis()
	s.waitForFinality = s.drawPercent(5)
	if s.network, err = workload.NewNetwork(genesis, seed); err != nil {
		return err
	}
	if s.ledger, err = newBaseLedger(s.network); err != nil {
		return err
	}
	if s.checker, err = newChecker(s, genesis.NoCustodyPriority); err != nil {
		return err
	}
	s.traffic = newTraffic(s.network, s.random)
	for index := range len(genesis.Bonds) + candidateCount {
		s.nodes = append(s.nodes, &node{index: index, keys: []*ledger.PrivateKey{s.network.SigningKey(index)}})
	}
	for _, node := range s.nodes {
		s.startProcess(node)
	}
	s.logEvent("%d signers, wait_for_finality %t, custody priority %t",
		len(genesis.Bonds), s.waitForFinality, !genesis.NoCustodyPriority)
	return nil
}

// drawGenesis shortens the periods, so that removals, returns and unbonding happen within a run.
func (s *simulation) drawGenesis() workload.Genesis {
	nodeCount := NodesMin + s.random.IntN(10)
	if s.drawPercent(5) {
		nodeCount = 25
	}
	if s.options.NodeCount != 0 {
		nodeCount = s.options.NodeCount
	}
	genesis := workload.NewGenesis(traderCount, traderBalance, nodeCount, initialCollateral/workload.Amount(nodeCount/2))
	if s.drawPercent(50) {
		for index, bond := range genesis.Bonds {
			genesis.Bonds[index] += workload.Amount(s.random.Uint64N(uint64(bond)))
		}
	}
	genesis.NoCustodyPriority = s.drawPercent(10)
	genesis.Parameters = map[string]uint64{
		protocol.SignersMin.String():              uint64(max(nodeCount*2/3, NodesMin)),
		protocol.HeartbeatIntervalBlocks.String(): 4,
		protocol.SilenceBlocks.String():           10,
		protocol.CooldownBlocks.String():          10,
		protocol.ReweightIntervalBlocks.String():  15,
		protocol.UnbondingBlocks.String():         10,
	}
	return genesis
}

func (s *simulation) runPhases() {
	s.runBlocks(toleratedFaultBlocks, s.injectToleratedFault)
	s.runBlocks(unlimitedFaultBlocks, s.drawFaultMix())
	s.repairEverything()
	s.runBlocks(recoveryBlocks, func() {})
	for blockCount := 0; blockCount < drainBlocksMax && !s.checker.isDrained() && !s.hasFailed(); blockCount++ {
		s.runBlockInterval()
	}
	s.runUntil(s.nowMs + blockIntervalMs)
	s.checker.checkEndState()
	if !s.hasFailed() && s.drawPercent(10) {
		s.checker.checkTheftHalt(s.injectTheft())
	}
}

// runBlocks runs count block intervals with traffic, and calls injectFaults at a random time in each.
func (s *simulation) runBlocks(count int, injectFaults func()) {
	for blockCount := 0; blockCount < count && !s.hasFailed(); blockCount++ {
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
	s.traffic.submitTransactions(s.ledger.Ledger)
	blocks := s.ledger.produceBlocks(s.nowMs)
	for _, block := range blocks {
		s.trace.Write(block.Hash[:])
		s.checker.applyBlock(block)
	}
	for _, node := range s.nodes {
		if node.process != nil {
			node.process.streamBlocks(blocks)
		}
	}
}

func (s *simulation) drawPercent(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) hasFailed() bool { return len(s.result.Violations) > 0 }

// reportViolation ends the run at the next block. Only the first is kept; the others follow from it.
func (s *simulation) reportViolation(format string, arguments ...any) {
	s.logEvent("VIOLATION "+format, arguments...)
	if !s.hasFailed() {
		s.result.Violations = []string{fmt.Sprintf(format, arguments...)}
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
