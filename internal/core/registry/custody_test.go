package registry

import (
	"slices"
	"strconv"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// In these seeds keys are lost between an election's confirming heartbeats and its execution, which no rule can observe.
var lateLossSeeds = []int{84, 259}

func TestSeedsThatFailUnderVersion3Pass(t *testing.T) {
	for _, old := range version3Seeds {
		if old.violation != "" && !slices.Contains(lateLossSeeds, old.seed) {
			require.Equal(t, "", newCustodyModel(t, old.seed, protocol.SupportedRulesVersion).runSeed())
		}
	}
}

func TestSubstitutesRecoverCustodyFromAKeyLossAfterAnElectionsConfirmation(t *testing.T) {
	m := newCustodyModel(t, lateLossSeeds[0], protocol.SupportedRulesVersion)
	require.Equal(t, "frozen: an election was confirmed by heartbeats of lost keys", m.runSeed())
	m.violation, m.losesAnyKeys = "", true
	clear(m.lostKeys)
	m.advanceBlocks(modelRepairBlocks, 0)
	frozenHeight := m.height
	if m.lastPaymentHeight+20 >= frozenHeight {
		t.Fatalf("custody paid in block %d of %d without substitutes", m.lastPaymentHeight, frozenHeight)
	}
	m.applyNodeEvent("replace", m.random.Perm(len(m.nodes)))
	m.advanceBlocks(3, 0)
	if m.lastPaymentHeight <= frozenHeight {
		t.Errorf("custody last paid in block %d, expected a block after %d", m.lastPaymentHeight, frozenHeight)
	}
}

func (n *network) canSign(nodes []*testNode) bool {
	var weight uint64
	for _, node := range nodes {
		weight += n.Sealing().GetKeyWeight(node.owner)
	}
	return weight >= n.Sealing().Authority.Threshold
}

// nameNewKey registers a new key for node, which continues to run with its previous one.
func (n *network) nameNewKey(node *testNode) *ledger.PrivateKey {
	key := ledger.NewPrivateKey(ledger.Seed{9, node.owner[2], byte(n.height)})
	n.mustApply(node.owner, protocol.NewSetSigningKey(testChainID, node.owner, key))
	return key
}

func (n *network) isSeated(key *ledger.PrivateKey) bool {
	_, found := n.Sealing().Authority.FindKey(key.PublicKey())
	return found
}

func TestThresholdOfTheElectedWeightSignsWhoeverIsSuspended(t *testing.T) {
	n := newNetwork(t, 100)
	n.missTwoBlocks(n.nodes[36:])
	require.Equal(t, listOwners(n.nodes[:10]), slices.SortedFunc(slices.Values(n.Sealing().Suspended), ledger.Address.Compare))
	require.Equal(t, []bool{true, false, true, false},
		[]bool{n.canSign(n.nodes[:71]), n.canSign(n.nodes[:70]), n.canSign(n.nodes[36:]), n.canSign(n.nodes[37:])})
}

func TestActivationReturnsSuspendedKeysToTheAuthority(t *testing.T) {
	for _, version := range []uint64{2, 3} {
		t.Run(strconv.FormatUint(version, 10), func(t *testing.T) {
			n := newNetworkWith(t, repeatBond(25, testBond), parameterValues{protocol.RulesVersion: version})
			n.missTwoBlocks(n.nodes[8:])
			n.executeBatches()
			suspended := n.Active().Suspended
			for _, node := range n.nodes {
				n.mustApply(node.key.Address(), protocol.AnnounceSupport{RulesVersion: 4})
			}
			unusedKey := n.nameNewKey(n.nodes[24])
			n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.RulesVersion, Value: 4, ActivationHeight: n.height + testNoticeBlocks})
			n.advanceBlocks(testNoticeBlocks)
			require.Equal(t, false, n.canSign(n.nodes[:18]))
			for range 40 {
				n.restoreSnapshot()
				require.Equal(t, []bool{true, false}, []bool{n.canSign(n.nodes[:18]), n.isSeated(unusedKey)})
			}
			require.Equal(t, suspended, n.Active().Suspended)
			require.Equal(t, 2, n.Sealing().Version)
		})
	}
}

func TestHeartbeatOfANewKeyDoesNotReinstateTheLostKey(t *testing.T) {
	n := newNetwork(t, 11)
	setDown(n.nodes[:3], true)
	n.advanceBlocks(80)
	require.Equal(t, listOwners(n.nodes[:1]), n.Active().Suspended)
	batch, lost := n.sealUnpaidBatch(1), n.nodes[0]
	n.postSignatures(n.nodes[4:], batch)
	n.advanceBlocks(1)
	lost.key = n.nameNewKey(lost)
	n.sendHeartbeat(lost)
	n.restoreSnapshot()
	require.Equal(t, listOwners(n.nodes[:1]), n.Sealing().Suspended)
}

func TestUnusedNewKeysBlockNoRotation(t *testing.T) {
	n := newNetwork(t, 25)
	for _, node := range n.nodes[17:] {
		n.nameNewKey(node)
	}
	n.advanceBlocks(40)
	n.nodes[0].key = n.nameNewKey(n.nodes[0])
	n.advanceBlocks(12)
	require.Equal(t, []bool{true, true}, []bool{n.isSeated(n.nodes[0].key), n.isSeated(n.nodes[17].key)})
}

func TestNewKeyIsSeatedWithoutATransactionOfItsOwn(t *testing.T) {
	n := newNetwork(t, 5)
	running, lost := n.nodes[0], n.nodes[1]
	lost.isDown = true
	heldKey, replacementKey := n.nameNewKey(running), n.nameNewKey(lost)
	n.advanceBlocks(1)
	proof := protocol.NewSetSigningKey(testChainID, running.owner, heldKey)
	n.expectReason(running.key.Address(), proof, protocol.ReasonInvalidHeartbeat)
	n.expectReason(running.key.Address(), protocol.SetSigningKey{Key: replacementKey.PublicKey()}, protocol.ReasonNotOperator)
	n.sendHeartbeat(running)
	n.mustApply(running.key.Address(), proof)
	n.advanceBlocks(1)
	n.sendHeartbeat(running)
	n.mustApply(running.key.Address(), proof)
	n.advanceBlocks(1)
	require.Equal(t, []bool{true, false}, []bool{n.isSeated(heldKey), n.isSeated(replacementKey)})
	running.key = heldKey
	n.advanceBlocks(25)
	require.Equal(t, true, n.isSeated(replacementKey))
}

func TestUnconfirmableThresholdVoteBlocksNoKeyReplacement(t *testing.T) {
	n := newNetwork(t, 25)
	setDown(n.nodes[20:], true)
	n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.ThresholdBasisPoints, Value: 8_000, ActivationHeight: n.height + testNoticeBlocks})
	// The stopped nodes still look healthy at the first replacement, and are silent at the second.
	for _, delayBlocks := range []int{testNoticeBlocks, 30} {
		n.advanceBlocks(delayBlocks)
		n.nodes[0].key = n.nameNewKey(n.nodes[0])
		n.sendHeartbeat(n.nodes[0])
		n.advanceBlocks(confirmationBlocks + 1)
		require.Equal(t, true, n.isSeated(n.nodes[0].key))
		require.Equal(t, 7_000, n.Sealing().thresholdBasisPoints)
	}
}

func TestCandidateWithoutAFreeSeatBlocksNoReturn(t *testing.T) {
	n := newNetworkWith(t, repeatBond(100, testBond), parameterValues{protocol.BondMin: 1, protocol.CooldownBlocks: 100})
	active, suspended := n.suspendMaximum()
	setDown(active[:26], true)
	n.advanceBlocks(30)
	// The live weight stays below the margin, so the small bond cannot replace the leaver's.
	n.mustApply(n.nodes[99].owner, protocol.Unbond{})
	candidate := n.addCandidate(testBond/10, 100)
	require.Equal(t, true, n.IsSuspended(suspended[0].owner))
	n.advanceBlocks(100)
	n.expectStatus(candidate, StatusEligible)
	require.Equal(t, true, n.Elected().HasMember(n.nodes[99].owner))
	require.Equal(t, false, n.IsSuspended(suspended[0].owner))
}

func TestKeysRotateAloneOnlyOnceAThresholdConfirms(t *testing.T) {
	n := newNetwork(t, 10)
	setDown(n.nodes[7:], true) // They look healthy for 25 more blocks.
	n.nodes[0].key = n.nameNewKey(n.nodes[0])
	n.sendHeartbeat(n.nodes[0])
	n.advanceBlocks(3 * confirmationBlocks)
	require.Equal(t, false, n.isSeated(n.nodes[0].key))
	n.nodes[7].isDown = false
	n.advanceBlocks(1)
	require.Equal(t, true, n.isSeated(n.nodes[0].key))
}

func TestOnlyARequestedLeaveWaitsForTheLiveMargin(t *testing.T) {
	n := newNetwork(t, 30)
	setDown(n.nodes[:7], true)
	n.applyAsOwners(n.nodes[25:], protocol.Unbond{})
	n.advanceBlocks(35)
	n.expectSignerCount(29) // 22 live of 29 exceed 75%; 21 of 28 would not.
	n.applyAsOwners(n.nodes[:24], protocol.Expel{Owner: n.nodes[24].owner})
	n.advanceBlocks(3)
	n.expectStatus(n.nodes[24], StatusUnbonding)
	n.expectSignerCount(28)
	setDown(n.nodes[:7], false)
	setLag(n.nodes[:7], 5)
	n.advanceBlocks(25)
	require.Equal(t, 25, len(n.Elected().Members))
}

func TestHigherThresholdWaitsForTheLiveMargin(t *testing.T) {
	n := newNetwork(t, 30)
	setDown(n.nodes[:7], true)
	n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.ThresholdBasisPoints, Value: 7_500, ActivationHeight: n.height + testNoticeBlocks})
	n.advanceBlocks(35)
	require.Equal(t, 7_000, n.Sealing().thresholdBasisPoints) // 23 live of 30 exceed 75%, but one more loss would freeze custody.
	setDown(n.nodes[:2], false)
	n.advanceBlocks(15)
	require.Equal(t, 7_500, n.Sealing().thresholdBasisPoints)
}

func TestSilentSupportersActivateNoVersion(t *testing.T) {
	const version = protocol.SupportedRulesVersion + 1
	n := newNetwork(t, 10)
	for _, node := range n.nodes[:8] {
		n.mustApply(node.key.Address(), protocol.AnnounceSupport{RulesVersion: version})
	}
	require.Equal(t, true, n.canActivateVersion(version))
	n.nodes[0].isDown = true
	n.advanceBlocks(30)
	require.Equal(t, false, n.canActivateVersion(version))
}

func TestTwoCandidatesDoNotKeepEachOtherFromTheLastSeat(t *testing.T) {
	n := newNetworkWith(t, repeatBond(99, testBond), parameterValues{protocol.BondMin: 1})
	setDown(n.nodes[:24], true)
	n.advanceBlocks(30)
	// The margin needs the leaver, and both small bonds together cannot replace its bond.
	leaver := n.nodes[98]
	n.mustApply(leaver.owner, protocol.Unbond{})
	larger, smaller := n.addCandidate(testBond/10, 99), n.addCandidate(testBond/20, 99)
	setDown([]*testNode{n.nodes[24], larger, smaller}, true)
	n.advanceBlocks(30)
	for _, candidate := range []*testNode{larger, smaller} {
		candidate.isDown = false
		n.sendHeartbeat(candidate)
	}
	n.advanceBlocks(10)
	n.expectStatus(leaver, StatusAwaitingReplacement)
	n.expectStatus(smaller, StatusEligible)
	n.expectStatus(larger, StatusSigner)
}

func TestLaggingCandidateDoesNotKeepASmallerOneFromItsSeat(t *testing.T) {
	for name, test := range map[string]struct{ bond, lagBlocks uint64 }{
		"without lag": {bond: testBond * 3 / 2}, "with a harmless lag": {bond: testBond / 10, lagBlocks: 1},
	} {
		t.Run(name, func(t *testing.T) {
			for _, signerCount := range []int{14, 34} { // With one open admission, and with three.
				n := newNetworkWith(t, repeatBond(signerCount, testBond), parameterValues{protocol.BondMin: 1, protocol.SignersMin: 1})
				// The signers without lag are the smallest threshold.
				for _, node := range n.nodes[signerCount*7/10+1:] {
					node.lagBlocks = 1
				}
				var candidates []*testNode
				for _, bond := range []uint64{2 * testBond, testBond, test.bond} {
					n.advanceBlocks(20)
					candidate := n.addCandidate(bond, signerCount)
					candidate.lagBlocks, candidates = 1, append(candidates, candidate)
				}
				candidates[2].lagBlocks = test.lagBlocks
				n.advanceBlocks(30)
				n.expectStatus(candidates[0], StatusEligible)
				n.expectStatus(candidates[2], StatusSigner)
			}
		})
	}
}

func TestUnconfirmableElectionBlocksNoReturn(t *testing.T) {
	for name, blockElection := range map[string]func(n *network){
		"threshold vote": func(n *network) {
			n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.ThresholdBasisPoints, Value: 8_000, ActivationHeight: n.height + testNoticeBlocks})
		},
		"stopped signers' bonds": func(n *network) {
			for _, node := range n.nodes[20:22] {
				n.mustApply(node.owner, protocol.Bond{Amount: testBond})
				n.applyAsOwners(n.nodes, n.newApproval(node, 2*testBond))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newNetworkWith(t, repeatBond(25, testBond), parameterValues{protocol.CooldownBlocks: 20, protocol.ReweightIntervalBlocks: 20})
			setDown(n.nodes[:2], true)
			n.advanceBlocks(80)
			setDown(n.nodes[20:], true)
			n.advanceBlocks(30)
			blockElection(n)
			n.advanceBlocks(testNoticeBlocks + 1)
			require.Equal(t, true, n.IsSuspended(n.nodes[0].owner))
			expected := n.Elected().Authority
			setDown(n.nodes[:2], false)
			n.advanceBlocks(60)
			n.expectStatus(n.nodes[0], StatusSigner)
			require.Equal(t, expected, n.Elected().Authority)
		})
	}
}
