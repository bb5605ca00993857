package workload

import (
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/protocol"
)

func newTrace(genesis Genesis, lines ...Line) *Trace {
	return (&Trace{Genesis: genesis, Blocks: func(func(Block, error) bool) {}}).WithLines(lines)
}

func TestPriceTakesEffectInItsBlock(t *testing.T) {
	trace := newTrace(NewGenesis(1, Unit, 4, Unit),
		Line{Block: 2, Op: OpPrice, Market: 0, Price: 1_500}, Line{Block: 3, Op: OpPrice, Market: 1, Price: 7})
	var actual [][2]uint64
	replayTrace(t, trace, func(block *event.Block) { actual = append(actual, [2]uint64(block.Exposure.Prices[:2])) })
	if diff := cmp.Diff([][2]uint64{{4_000, 1_000}, {1_500, 1_000}, {1_500, 7}}, actual); diff != "" {
		t.Error(diff)
	}
}

func TestOperatorLines(t *testing.T) {
	replacement := Line{Block: 2, Op: OpReplaceKey, Node: 1}
	network, chain := replayTrace(t, newTrace(NewGenesis(1, Unit, 4, 10*Unit),
		Line{Block: 1, Op: OpBond, Node: 0, Amount: Unit}, Line{Block: 1, Op: OpBond, Node: 7, Amount: 3 * Unit},
		replacement, Line{Block: 2, Op: OpUnbond, Node: 2},
	), func(block *event.Block) {
		if len(block.Rejections) > 0 {
			t.Errorf("block %d has rejections %+v", block.Height, block.Rejections)
		}
	})
	registry := chain.State().Signers()
	if joiner, found := registry.FindOperatorByKey(network.SigningKey(7).PublicKey()); !found ||
		!joiner.IsApproved || joiner.Bond != 3*Unit {
		t.Errorf("node 7 is %+v, expected an approved candidate", joiner)
	}
	if operator, _ := registry.FindOperator(network.OwnerKey(0).Address()); operator.GetCountedBond() != 11*Unit {
		t.Errorf("node 0 has bond %d", operator.Bond)
	}
	if operator, _ := registry.FindOperator(network.OwnerKey(1).Address()); operator.SigningKey != network.DeriveReplacementKey(&replacement).PublicKey() {
		t.Error("node 1 still has its first key")
	}
	if operator, _ := registry.FindOperator(network.OwnerKey(2).Address()); !operator.IsLeaving() {
		t.Error("node 2 is not leaving")
	}
}

func TestSmallestBondsAboveTheSignerLimitAreCandidates(t *testing.T) {
	genesis := NewGenesis(1, Unit, protocol.SignersMax+1, 10*Unit)
	genesis.Bonds[5] = Unit
	network, chain := replayTrace(t, newTrace(genesis), func(*event.Block) {})
	registry, owner := chain.State().Signers(), network.OwnerKey(5).Address()
	if candidate, found := registry.FindOperator(owner); !found ||
		!candidate.IsApproved || registry.Active().HasMember(owner) {
		t.Errorf("node 5 is %+v, expected an approved candidate outside the set", candidate)
	}
}

func TestSignersMinFollowsTheNodeCount(t *testing.T) {
	for nodeCount, expected := range map[int]uint64{1: 1, 2: 2, 24: 3, 25: 25, 120: 25} {
		genesis := NewGenesis(1, Unit, nodeCount, Unit)
		if resolved, err := genesis.resolveRules(); err != nil || resolved.parameters[protocol.SignersMin] != expected {
			t.Errorf("%d nodes: signers_min is %d, expected %d (error %v)",
				nodeCount, resolved.parameters[protocol.SignersMin], expected, err)
		}
	}
}
