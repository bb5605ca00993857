package registry

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestReadRegistryNamesTheInvalidField(t *testing.T) {
	for _, test := range []struct {
		newNetwork networkFactory
		expected   string
		corrupt    func(r *Registry)
	}{
		{newNetwork, "price 0", func(r *Registry) { r.prices[5] = 0 }},
		{newNetwork, "health 4", func(r *Registry) { r.operators[0].ReportedHealth = Diverged + 1 }},
		{newNetwork, "is empty", func(r *Registry) { r.active.Members = nil }},
		{newNetwork, "weight cap of 0", func(r *Registry) { r.active.WeightMax = 0 }},
		{newNetwork, "size outside", func(r *Registry) { r.table.markets[0].rules.LotSize = 0 }},
		{newNetworkV1, "version 0, expected 1", func(r *Registry) { r.pending = []*Set{r.active} }},
	} {
		n := test.newNetwork(t, 2)
		test.corrupt(n.Registry)
		reader := codec.NewReader(n.AppendTo(nil))
		ReadRegistry(reader, n.genesis)
		require.ErrorContains(t, reader.Finish(), test.expected)
	}
}

func TestVersion1RotationStageIsValidated(t *testing.T) {
	for expected, stage := range map[string][]byte{"height 0": {rotationUnconfirmed, 0}, "stage 3": {3}} {
		n := newNetworkV1(t, 2)
		encoded := n.AppendTo(nil)
		reader := codec.NewReader(append(encoded[:len(encoded)-1], stage...))
		ReadRegistry(reader, n.genesis)
		require.ErrorContains(t, reader.Finish(), expected)
	}
}

// A version 1 snapshot lacks the counts of missed blocks, so nodes would otherwise disagree.
func TestActivationDiscardsTheEvidenceOfVersion1(t *testing.T) {
	n := newNetworkWith(t, repeatBond(10, testBond), parameterValues{protocol.RulesVersion: 1, protocol.SignersMin: 1})
	setDown(n.nodes[:3], true)
	n.nodes[0].isDown = false
	n.nodes[0].lagBlocks = 9
	n.advanceBlocks(40)
	n.expectStatus(n.nodes[0], StatusCoolingDown)
	setDown(n.nodes, true)
	n.sealUnpaidBatch(1)
	n.applyAsOwners(n.nodes[1:], protocol.Vote{Parameter: protocol.RulesVersion, Value: 2, ActivationHeight: n.height + 1})
	n.mustApply(n.nodes[1].owner, protocol.Unbond{})
	n.closeBlock()
	listEvidence := func(r *Registry) []uint64 {
		return []uint64{r.dueHeight, r.missedBlocks, r.shortfallBlocks, r.operators[0].CooldownEndHeight}
	}
	require.Equal(t, false, slices.Contains(listEvidence(n.Registry), 0))
	require.Equal(t, make([]uint64, 4), listEvidence(require.Value(n.BeginBlock(computeTestHash(n.height), 2))))
}

func TestVersion1CountsWholeBondsAndIgnoresWeightMax(t *testing.T) {
	n := newNetworkWith(t, repeatBond(1, testBond), parameterValues{protocol.RulesVersion: 1, protocol.WeightMax: 1})
	require.Equal(t, repeatBond(2, testBond), []uint64{n.Active().TotalWeight, n.getOperator(n.nodes[0]).GetCountedBond()})
}
