package registry

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// applyCoalitionEvent lets the coalition act as owners, or make any node look failed.
func applyCoalitionEvent(random *rapid.T, n *network, coalition []*testNode) {
	member, targetNode := rapid.SampledFrom(coalition).Draw(random, "member"), rapid.SampledFrom(n.nodes).Draw(random, "targetNode")
	applyAsCoalition := func(operation protocol.Operation) {
		for _, node := range coalition {
			n.Apply(node.owner, operation, n.balances)
		}
	}
	switch rapid.SampledFrom([]string{"down", "lag", "repair", "stall", "leave", "raise", "expel", "key", "substitute"}).Draw(random, "event") {
	case "down":
		targetNode.isDown = true
	case "lag":
		targetNode.lagBlocks = 9
	case "repair":
		*targetNode = testNode{owner: targetNode.owner, key: targetNode.key}
	case "stall":
		if len(n.unpaid) > 0 {
			n.executeBatches()
		}
		n.postSignatures(rapid.Permutation(n.nodes).Draw(random, "posters")[len(n.nodes)/3:], n.sealUnpaidBatch(1))
	case "leave":
		n.Apply(member.owner, protocol.Unbond{}, n.balances)
	case "raise":
		n.Apply(member.owner, protocol.Bond{Amount: 1_000}, n.balances)
		applyAsCoalition(n.newApproval(member, protocol.AmountMax))
	case "expel":
		applyAsCoalition(protocol.Expel{Owner: targetNode.owner})
	case "substitute":
		// The ledger requires a key's proof. This allows even the key of any other node.
		n.nameSubstitute(member, rapid.SampledFrom([]*ledger.PrivateKey{targetNode.key, newSubstituteKey(int(n.height))}).Draw(random, "substitute"))
	case "key":
		key := ledger.NewPrivateKey(ledger.Seed{9, 9, byte(n.height), byte(n.height >> 8)})
		if n.Apply(member.owner, protocol.NewSetSigningKey(testChainID, member.owner, key), n.balances) == protocol.ReasonNone {
			member.key = key
		}
	}
}

// canSignWithoutOthers reports whether all seat keys and substitutes, except the keys of others, are a threshold on the ledger.
func (n *network) canSignWithoutOthers(others []*testNode) bool {
	return slices.ContainsFunc(n.Sets(), func(set *Set) bool {
		var signers ledger.SignerBitmap
		for _, key := range (&ledger.Account{Authority: &set.Authority, Substitutes: n.Substitutes()}).ListKeys() {
			if !slices.ContainsFunc(others, func(node *testNode) bool { return node.key.PublicKey() == key }) {
				index, _ := set.Authority.FindSeat(key, n.Substitutes())
				signers.Add(index)
			}
		}
		return set.Authority.SumWeight(signers) >= set.Authority.Threshold
	})
}

func TestCoalitionOfAtMost63PercentNeverGainsCustody(t *testing.T) {
	rapid.Check(t, func(random *rapid.T) {
		bonds := rapid.SliceOfN(rapid.SampledFrom([]uint64{1, 2, 30, 1_000}), 12, 30).Draw(random, "bonds")
		n := newNetworkWith(t, bonds, parameterValues{
			protocol.BondMin: 1, protocol.SignersMin: 8, protocol.ReweightIntervalBlocks: 1, protocol.CooldownBlocks: 20,
		})
		var coalition, others []*testNode
		for _, node := range n.nodes {
			if 100*(n.Active().SumWeight(listOwners(coalition))+n.Active().GetWeight(node.owner)) <= 63*n.Active().TotalWeight {
				coalition = append(coalition, node)
			} else {
				others = append(others, node)
			}
		}
		othersWeight := n.Active().SumWeight(listOwners(others))
		for range 25 {
			applyCoalitionEvent(random, n, coalition)
			n.restoreSnapshot()
			for range rapid.IntRange(1, 30).Draw(random, "blocks") {
				if n.canMoveCoins(coalition) || n.canSignWithoutOthers(others) || n.Sealing().Elected().SumWeight(listOwners(others)) != othersWeight {
					random.Fatalf("in block %d the coalition has the threshold, or has changed the others' weight", n.height)
				}
				n.advanceBlocks(1)
			}
		}
	})
}
