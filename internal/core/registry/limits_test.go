package registry

import (
	"slices"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func (n *network) fillRegistry() {
	for len(n.nodes) < OperatorsMax {
		n.mustApply(n.addNode().owner, protocol.Bond{Amount: testBond})
	}
}

func TestOneOperatorCannotRotateTheSetWithoutBound(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		for name, newRequest := range map[string]func(node *testNode, index int) protocol.Operation{
			"key replacements": func(node *testNode, index int) protocol.Operation {
				node.key = ledger.NewPrivateKey(ledger.Seed{9, 9, byte(index)})
				return protocol.NewSetSigningKey(testChainID, node.owner, node.key)
			},
			"leaving and returning": func(_ *testNode, index int) protocol.Operation {
				return []protocol.Operation{protocol.Unbond{}, protocol.Bond{Amount: 1}}[index%2]
			},
		} {
			t.Run(name, func(t *testing.T) {
				n := newNetwork(t, 30)
				n.parameters[protocol.UnbondingBlocks] = 1_000
				node := n.nodes[0]
				for index := range 46 {
					n.Apply(node.owner, newRequest(node, index), n.balances)
					n.sendHeartbeat(node)
					n.applyAsOwners(n.nodes[1:], n.newApproval(node, testBond))
					n.advanceBlocks(2)
				}
				if count := n.Active().Version; count < rotationRequestsMax || count > 2*rotationRequestsMax+1 {
					t.Errorf("one operator caused %d rotations with 46 requests", count)
				}
				n.expectReason(node.owner, newRequest(node, 91), protocol.ReasonRateLimited)
				n.advanceBlocks(rotationRequestBlocks)
				n.mustApply(node.owner, newRequest(node, 91))
			})
		}
	})
}

func TestDisplacingCandidatesGainsNoKeyProofVerification(t *testing.T) {
	runWithEachVersion(t, func(t *testing.T, newNetwork networkFactory) {
		n := newNetwork(t, 3)
		n.fillRegistry()
		verificationCount := 0
		for index := range uint64(2 * OperatorsMax) {
			node := n.addNode()
			n.mustApply(node.owner, protocol.Bond{Amount: testBond + 1 + index})
			if n.Apply(node.owner, protocol.SetSigningKey{Key: node.key.PublicKey()}, n.balances) == protocol.ReasonInvalidKeyProof {
				verificationCount++
			}
		}
		if verificationCount > OperatorsMax {
			t.Errorf("one block verified %d key proofs, expected at most %d", verificationCount, OperatorsMax)
		}
	})
}

// BenchmarkRepeatedOperation measures what one sender can make every node spend on each operation of a block.
func BenchmarkRepeatedOperation(b *testing.B) {
	n := newNetwork(b, protocol.SignersMax)
	signer, candidate := n.nodes[protocol.SignersMax-1], n.addCandidate(testBond, protocol.SignersMax/2)
	n.fillRegistry()
	for name, request := range map[string]struct {
		sender    ledger.Address
		operation protocol.Operation
	}{
		"approve":      {signer.owner, n.newApproval(candidate, testBond)},
		"bond":         {n.addNode().owner, protocol.Bond{Amount: testBond}},
		"not_operator": {ledger.Address{2}, protocol.ClaimFees{}},
		"set_endpoint": {candidate.owner, protocol.SetEndpoint{Endpoint: strings.Repeat("a", protocol.EndpointBytesMax)}},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				n.Apply(request.sender, request.operation, n.balances)
			}
		})
	}
}

// BenchmarkHealthyBlock measures the registry's share of every block, with a tenth of the signers reporting.
func BenchmarkHealthyBlock(b *testing.B) {
	for name, newNetwork := range map[string]networkFactory{"version_1": newNetworkV1, "current": newNetwork} {
		b.Run(name, func(b *testing.B) {
			n := newNetwork(b, protocol.SignersMax)
			for b.Loop() {
				price := 1_000 + n.height%7
				n.applyAsOwners(n.nodes[n.height%10*10:][:10], protocol.PriceFeed{Prices: slices.Repeat([]uint64{price}, 6)})
				n.closeBlock()
				n.ComputeHash()
				n.openBlock()
			}
		})
	}
}
