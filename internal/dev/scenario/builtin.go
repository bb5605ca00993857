package scenario

import (
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// faultNodesMin is the smallest network that keeps its threshold after losing a node.
const faultNodesMin = 4

// Builtin is a scenario that a user can run by name.
type Builtin struct {
	Name    string `json:"name"`
	Summary string `json:"summary"`
	// Shape may be changed before Generate. A scenario without background trading uses only Nodes and Traders.
	Shape workload.Shape `json:"-"`
	// addLines is nil for a plain trading workload.
	addLines func(*builder)
}

var builtins = []Builtin{
	{"steady", "Kaldera's load: 40,000 Zipf traders, market makers, bursts and forks", workload.NewSteadyShape(), nil},
	{"day", "A whole day of Kaldera's load: 28,800 blocks", workload.NewDayShape(), nil},
	{"large", "A million traders and resting orders, 30,000 operations a block", workload.NewLargeShape(), nil},
	{"deep", "The large load with deep price levels, random cancels and large sweeps", workload.NewDeepShape(), nil},

	{"refund-storm", "F1: a price drop evicts 20,000 traders' bids while 29 nodes are killed", stormShape, addRefundStorm},
	{"refund-storm-zipf", "F1 with Zipf-distributed owners, whose refunds merge", stormShape, addZipfRefundStorm},
	{"refund-storm-forks", "F1 with forks while the refunds are paid", stormShape, addForkedRefundStorm},
	{"refund-storm-no-priority", "F1 on a ledger that does not put custody first", stormShape, addUnprioritizedRefundStorm},
	{"refund-storm-sell-off", "F1 caused by real selling, through the default price feed", stormShape, addSellOffRefundStorm},

	{"lagging-nodes", "F2: 29, and then 30, nodes need 1.5 intervals a block", newLoadShape(200), addLaggingNodes},
	{"lagging-nodes-groups", "F2 with groups of 29 that cover all nodes, in turn", newLoadShape(340), addLaggingGroups},
	{"slow-30", "30 nodes need 1.5 intervals a block", newLoadShape(40), newSlowdown(slowDelayMs, 4)},
	{"slow-30-3x", "30 nodes need 3 intervals a block", newLoadShape(45), newSlowdown(9_000, 10)},
	{"slow-30-10x", "30 nodes need 10 intervals a block", newLoadShape(70), newSlowdown(30_000, 32)},
	{"slow-36", "36 nodes need 1.5 intervals a block while bids fill the limit", workload.Shape{Nodes: 100, Traders: 500}, addSlowdownAtLimit},
	{"slow-minimum-set", "The same with 8 of 25 nodes", workload.Shape{Nodes: 25, Traders: 500}, addSlowdownAtLimit},
	{"slow-restart", "30 nodes restart while they are slow", newLoadShape(60), addRestartWhileSlow},
	{"slow-leave", "Healthy nodes ask to leave while 29 are slow", newLoadShape(100), addLeavesWhileSlow},
	{"refund-storm-slow", "F1 while 30 nodes become slow", stormShape, addStormWithSlowdown},
	{"refund-storm-suspended", "F1 after the suspension of slow nodes", stormShape, addStormAfterSuspension},

	{"peer-partition", "The peer links split in two, then in three, then all fail", newLoadShape(70), addPeerPartitions},
	{"joiner-without-peers", "The threshold needs a new signer that has no peer", newLoadShape(45), addJoinerWithoutPeers},
	{"ledger-cut-off", "35 nodes reach the ledger only through their peers", newLoadShape(60), addLedgerDisconnection},
	{"ledger-failover", "The leader of three ledger replicas is destroyed, four times", newLoadShape(45), addLedgerFailovers},
	{"split-forks", "Forks during which half of the nodes see each branch", newLoadShape(55), addSplitForks},
	{"filler", "A filler fills every block, on a 100 Mbit/s link to the ledger", newFillerShape(), addFiller},
	{"withheld-signatures", "30 nodes send heartbeats but no signatures", newLoadShape(50), addWithheldSignatures},

	{"signer-rotation", "F3: a node leaves and dies with 2,000 signed transfers in flight", rotationShape, addSignerRotation},
	{"signer-rotation-forks", "F3 with forks across the rotation", rotationShape, addForkedRotation},
	{"signer-rotation-consecutive", "Joins and leaves in consecutive blocks", newLoadShape(50), addConsecutiveRotations},
	{"signer-rotation-resize", "100 nodes shrink to 25 and grow back", newLoadShape(80), addResize},
	{"signer-rotation-lost-key", "An operator loses its signing key and replaces it", newLoadShape(50), addLostKey},
	{"all-keys-lost", "All 25 nodes lose their keys and data while withdrawals and a rotation wait", workload.Shape{Nodes: 25, Traders: 500}, addLossOfAllKeys},
	{"signer-rotation-after-failure", "Nodes leave just after 29 have died", newLoadShape(90), addLeavesAfterFailure},

	{"all-failures", "F1, F2 and F3 at the same time", stormShape, addAllFailures},
	{"crash", "At 250 ms, KAL falls by two thirds and evicts 100,000 bids, with failed nodes and forks", stressShape, addCrash},
	{"bank-run", "At 250 ms, 100,000 traders withdraw in 40 s while 25 nodes return with empty disks", stressShape, addBankRun},
	{"quorum-loss", "1,000 blocks below the signing threshold", newLoadShape(1_100), addQuorumLoss},
	{"crash-recovery", "SIGKILL, pauses, partitions and damaged disks under load", newLoadShape(190), addCrashRecovery},
	{"faulty-signers", "29 nodes misbehave; then a threshold signs an unsealed transfer", newLoadShape(110), addFaultySigners},
}

var (
	stormShape    = workload.Shape{Nodes: protocol.SignersMax, Traders: 20_000}
	rotationShape = workload.Shape{Nodes: protocol.SignersMax, Traders: 2_000}
)

// newLoadShape returns Kaldera's order load with enough transfers for a withdrawal in every block.
func newLoadShape(blockCount int) workload.Shape {
	shape := workload.NewSteadyShape()
	shape.Nodes, shape.Traders, shape.Blocks = protocol.SignersMax, 5_000, blockCount-shape.CountSetupBlocks()
	shape.TransfersPerBlock, shape.ForkShare = 12, 0
	return shape
}

// ListBuiltins returns every built-in scenario.
func ListBuiltins() []Builtin { return slices.Clone(builtins) }

// FindBuiltin returns the built-in scenario with the given name.
func FindBuiltin(name string) (Builtin, bool) {
	for _, builtin := range builtins {
		if builtin.Name == name {
			return builtin, true
		}
	}
	return Builtin{}, false
}

// HasTrading reports whether the scenario uses the fields of Shape other than Nodes and Traders.
func (s Builtin) HasTrading() bool { return s.Shape.ZipfExponent != 0 }

// GenerateFor is Generate for a network of profile.
func (s Builtin) GenerateFor(profile ledger.Profile, seed uint64) (*workload.Trace, error) {
	if slices.Contains(blockCountedScenarios, s.Name) {
		return s.buildTrace(profile, seed)
	}
	trace, err := s.Generate(seed)
	switch {
	case err != nil:
		return nil, err
	case trace.Genesis.Profile == profile:
	case trace.Genesis.Profile != ledger.ProfileStandard:
		return nil, fmt.Errorf("scenario %s needs profile %s", s.Name, trace.Genesis.Profile)
	default:
		trace = stretchTrace(trace, profile)
	}
	return trace, nil
}

// Generate returns the scenario's trace. The seed selects the traffic and the nodes that fail.
func (s Builtin) Generate(seed uint64) (*workload.Trace, error) {
	return s.buildTrace(ledger.ProfileStandard, seed)
}

func (s Builtin) buildTrace(profile ledger.Profile, seed uint64) (*workload.Trace, error) {
	if err := s.validateShape(); err != nil {
		return nil, fmt.Errorf("scenario %s: %w", s.Name, err)
	}
	b := newBuilder(s.Shape, seed)
	if s.HasTrading() {
		b.base = workload.GenerateTrading(s.Shape, seed)
	}
	b.base.Genesis.Profile, b.base.Genesis.FillerAccounts = profile, s.Shape.FillerAccounts
	if s.addLines != nil {
		s.addLines(b)
	} else if s.Shape.TransfersPerBlock > 0 {
		b.expect(metricLateWithdrawalCount, 1, s.Shape.CountSetupBlocks()+s.Shape.Blocks, 0)
	}
	return b.base.WithLines(b.lines), nil
}

func (s Builtin) validateShape() error {
	if s.addLines != nil && (s.Shape.Nodes < faultNodesMin || s.Shape.Nodes > protocol.SignersMax) {
		return fmt.Errorf("nodes is %d, expected %d to %d", s.Shape.Nodes, faultNodesMin, protocol.SignersMax)
	}
	if s.HasTrading() {
		return s.Shape.Validate()
	}
	const tradersMin, tradersMax = 500, 200_000
	if s.Shape.Traders < tradersMin || s.Shape.Traders > tradersMax {
		return fmt.Errorf("traders is %d, expected %d to %d", s.Shape.Traders, tradersMin, tradersMax)
	}
	return nil
}
