package registry

import (
	"bytes"
	"errors"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/protocol"
)

func TestPriceIsMedianOfMoreThanTwoThirds(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 30)
		reportPrice := func(nodes []*testNode, price, expected uint64) {
			t.Helper()
			n.applyAsOwners(nodes, protocol.PriceFeed{Prices: []uint64{price, 0, 0, 0, 0, 0}})
			n.advanceBlocks(1)
			if n.Prices()[0] != expected || n.Prices()[1] != 1000 {
				t.Fatalf("prices are %v, expected %d and 1000", n.Prices(), expected)
			}
		}
		n.addCandidate(testBond, 0)
		reportPrice(n.nodes[10:], 3000, 4000)
		reportPrice(n.nodes[9:10], 3000, 3000)
		reportPrice(n.nodes[:9], protocol.AmountMax, 3000)
		n.advanceBlocks(40)
		reportPrice(n.nodes[:20], 1, 3000)
	})
}

// Nodes send a feed with each heartbeat, so one that expired sooner would freeze the prices and the limit.
func TestFeedStaysFreshUntilTheNextHeartbeat(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 10)
		n.parameters[protocol.HeartbeatIntervalBlocks] = 100
		for _, node := range n.nodes {
			n.mustApply(node.key.Address(), protocol.PriceFeed{Prices: []uint64{3000, 0, 0, 0, 0, 0}})
			n.advanceBlocks(10)
		}
		if price := n.Prices()[0]; price != 3000 {
			t.Errorf("price is %d after every signer reported 3000", price)
		}
	})
}

func TestVoteNeedsThresholdAndActivatesAtItsHeight(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 10)
		passing := protocol.Vote{Parameter: protocol.TakerFeeBasisPoints, Value: 5, ActivationHeight: 4}
		n.applyAsOwners(n.nodes[:8], passing)
		n.applyAsOwners(n.nodes[:7], protocol.Vote{Parameter: protocol.MakerFeeBasisPoints, Value: 5, ActivationHeight: 4})
		n.expectReason(n.addCandidate(testBond, 0).owner, passing, protocol.ReasonNotSigner)
		for _, invalid := range []protocol.Vote{
			{Parameter: protocol.ThresholdBasisPoints, ActivationHeight: 4},
			{Parameter: protocol.ParameterCount, ActivationHeight: 4},
			{Parameter: protocol.TakerFeeBasisPoints, ActivationHeight: 1},
		} {
			n.expectReason(n.nodes[0].owner, invalid, protocol.ReasonInvalidVote)
		}
		for _, expected := range []uint64{20, 20, 5, 5} {
			n.advanceBlocks(1)
			if parameters := n.Parameters(); parameters[protocol.TakerFeeBasisPoints] != expected ||
				parameters[protocol.MakerFeeBasisPoints] != 10 {
				t.Errorf("block %d has parameters %v, expected fees 10 and %d", n.Height(), parameters, expected)
			}
		}
	})
}

func TestUnknownRulesVersionStopsAtItsHeight(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 3)
		n.applyAsOwners(n.nodes, protocol.Vote{
			Parameter: protocol.RulesVersion, Value: protocol.SupportedRulesVersion + 1, ActivationHeight: 5,
		})
		for _, node := range n.nodes {
			n.Apply(node.key.Address(), protocol.AnnounceSupport{RulesVersion: protocol.SupportedRulesVersion + 1}, n.balances)
		}
		n.advanceBlocks(3)
		n.closeBlock()
		if _, err := n.BeginBlock(computeTestHash(4), 2); !errors.Is(err, ErrUpgradeRequired) {
			t.Errorf("BeginBlock(5) returned %v", err)
		}
	})
}

func TestFeesGoToActiveSignersByWeight(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 3)
		candidate := n.addCandidate(testBond, 0)
		n.fees[0] = 100
		n.advanceBlocks(feeIntervalBlocks)
		n.mustApply(n.nodes[0].owner, protocol.ClaimFees{})
		n.expectReason(n.nodes[0].owner, protocol.ClaimFees{}, protocol.ReasonNoFees)
		n.expectReason(candidate.owner, protocol.ClaimFees{}, protocol.ReasonNoFees)
		if claimed, unclaimed := n.balances[n.nodes[0].owner][0], n.UnclaimedFees()[0]; claimed != 33 || unclaimed != 67 {
			t.Errorf("claimed %d and unclaimed %d, expected 33 and 67", claimed, unclaimed)
		}
	})
}

func TestLargerBondDisplacesUnapprovedCandidateFromFullRegistry(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 3)
		n.fillRegistry()
		owner := n.addNode().owner
		n.expectReason(owner, protocol.Bond{Amount: 1}, protocol.ReasonBelowMinimum)
		n.expectReason(owner, protocol.Bond{Amount: testBond}, protocol.ReasonOperatorsFull)
		n.expectReason(owner, protocol.Bond{Amount: 11 * testBond}, protocol.ReasonInsufficientBalance)
		n.mustApply(owner, protocol.Bond{Amount: testBond + 1})
		if balance := n.balances[n.nodes[3].owner][bondAsset]; len(n.Operators()) != OperatorsMax || balance != 10*testBond {
			t.Errorf("%d operators, and the displaced owner has %d", len(n.Operators()), balance)
		}
	})
}

func drawOperation(t *rapid.T, n *network, node *testNode) protocol.Operation {
	other, value := rapid.SampledFrom(n.nodes).Draw(t, "other"), rapid.Uint64Range(0, 3).Draw(t, "value")
	switch rapid.IntRange(0, 9).Draw(t, "kind") {
	case 0:
		return protocol.Bond{Amount: value * testBond}
	case 1:
		return protocol.Unbond{}
	case 2:
		return protocol.NewSetSigningKey(testChainID, node.owner, other.key)
	case 3:
		return n.newApproval(other, value*testBond)
	case 4:
		return protocol.Vote{Parameter: protocol.SignersMin, Value: value, ActivationHeight: 20}
	case 5:
		return protocol.PriceFeed{Prices: []uint64{value, 1, 1, 1, 1, 1}}
	case 6:
		return protocol.SetEndpoint{Endpoint: "localhost:123"[:10+value]}
	case 7:
		return protocol.Expel{Owner: other.owner, Revoke: value == 0}
	case 8:
		return protocol.MarketVote{Rules: protocol.MarketRules{TickSize: value, LotSize: 1, OrderValueMin: 1}, ActivationHeight: 20}
	default:
		return protocol.ClaimFees{}
	}
}

func TestRandomOperationsKeepInvariants(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		rapid.Check(t, func(random *rapid.T) {
			n := newNetwork(t, 4)
			n.addCandidate(testBond, 2)
			n.addCandidate(testBond, 3)
			n.addNode()
			supply := uint64((4 + 10*len(n.nodes)) * testBond)
			encodings := make(map[*Registry][]byte)
			for range 45 {
				node := rapid.SampledFrom(n.nodes).Draw(random, "node")
				before, operation := n.AppendTo(nil), drawOperation(random, n, node)
				if n.Apply(node.owner, operation, n.balances) != protocol.ReasonNone && !bytes.Equal(before, n.AppendTo(nil)) {
					random.Fatalf("the rejected %#v changed the state", operation)
				}
				n.fees[bondAsset], supply = 7, supply+7
				n.closeBlock()
				encodings[n.Registry] = n.AppendTo(nil)
				if set := n.Sealing(); set.Authority.Validate() != nil ||
					uint64(len(set.Members)) < n.parameters[protocol.SignersMin] {
					random.Fatalf("invalid set %+v", set)
				}
				n.openBlock()
			}
			total := n.UnclaimedFees()[bondAsset]
			for _, node := range n.nodes {
				total += n.balances[node.owner][bondAsset]
			}
			for _, operator := range n.Operators() {
				total += operator.Bond
			}
			if total != supply {
				random.Fatalf("the bond asset sums to %d, expected %d", total, supply)
			}
			for registry, encoded := range encodings {
				if !bytes.Equal(registry.AppendTo(nil), encoded) {
					random.Fatalf("a later block modified the registry of block %d", registry.height)
				}
				if reader := codec.NewReader(encoded); ReadRegistry(reader, n.genesis).ComputeHash() != registry.ComputeHash() ||
					reader.Finish() != nil {
					random.Fatalf("the snapshot of block %d differs; error %v", registry.height, reader.Err())
				}
			}
		})
	})
}

// FuzzReadRegistry checks that no input panics, and that none has the seed's hash with other content.
func FuzzReadRegistry(f *testing.F) {
	n := newNetwork(f, 10)
	n.holdsRotation = true
	n.addCandidate(testBond, 1)
	n.addCandidate(testBond, 2)
	n.mustApply(n.nodes[0].owner, protocol.Vote{Parameter: protocol.BondMin, Value: 1, ActivationHeight: 99})
	n.mustApply(n.nodes[0].owner, protocol.Expel{Owner: n.nodes[1].owner})
	n.mustApply(n.nodes[0].owner, protocol.MarketVote{Rules: n.GetMarketRules(0), ActivationHeight: 99})
	n.missTwoBlocks(n.nodes[3:])
	n.advanceBlocks(10)
	n.closeBlock()
	f.Add(newNetworkV1(f, 2).AppendTo(nil))
	seed := n.AppendTo(nil)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		reader := codec.NewReader(encoded)
		registry := ReadRegistry(reader, n.genesis)
		if reader.Finish() == nil && (registry.ComputeHash() == n.ComputeHash()) != bytes.Equal(encoded, seed) {
			t.Fatalf("hash and content of %x disagree on whether it equals the seed", encoded)
		}
	})
}
