package registry

import (
	"slices"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/require"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

func newSubstituteKey(index int) *ledger.PrivateKey {
	return ledger.NewPrivateKey(ledger.Seed{7, 7, 7, byte(index >> 8), byte(index)})
}

func newLedgerTransaction(sender ledger.Address, operation ledger.Operation) ledger.IncludedTransaction {
	return ledger.IncludedTransaction{Transaction: ledger.Transaction{Sender: sender, Operations: []ledger.Operation{operation}}}
}

func (n *network) recordLedgerOperation(sender ledger.Address, operation ledger.Operation) {
	n.RecordSubstitutes([]ledger.IncludedTransaction{newLedgerTransaction(sender, operation)})
}

func (n *network) nameSubstitute(node *testNode, key *ledger.PrivateKey) {
	n.recordLedgerOperation(node.owner, ledger.Operation{Substitute: &ledger.SetSubstituteKey{Account: n.custody, Key: key.PublicKey()}})
}

func (n *network) expectSubstituteOwners(expected ...*testNode) {
	n.t.Helper()
	var actual []*testNode
	for _, node := range n.nodes {
		if _, isSet := n.Substitutes()[node.owner]; isSet {
			actual = append(actual, node)
		}
	}
	require.Equal(n.t, listOwners(expected), listOwners(actual))
}

func (n *network) voteForRulesVersion5() {
	for _, node := range n.nodes {
		n.mustApply(node.key.Address(), protocol.AnnounceSupport{RulesVersion: 5})
	}
	n.applyAsOwners(n.nodes, protocol.Vote{Parameter: protocol.RulesVersion, Value: 5, ActivationHeight: n.height + testNoticeBlocks + 1})
}

func expectOwners(t *testing.T, set *Set) {
	t.Helper()
	for index, member := range set.ListKeyHolders() {
		require.Equal(t, member.Owner, set.Authority.Keys[index].Owner)
	}
}

func TestGenesisAndSuspensionsNameTheOwners(t *testing.T) {
	n := newNetwork(t, 25)
	expectOwners(t, n.Active())
	n.missTwoBlocks(n.nodes[8:])
	n.expectSignerCount(23)
	expectOwners(t, n.Sealing())
}

func TestUpgradeSealsOneRotationThatOnlyAddsTheOwners(t *testing.T) {
	n := newNetworkWith(t, repeatBond(25, testBond), parameterValues{protocol.RulesVersion: 4, protocol.CooldownBlocks: 1_000})
	n.missTwoBlocks(n.nodes[8:])
	n.executeBatches()
	n.nameSubstitute(n.nodes[0], newSubstituteKey(0))
	n.expectSubstituteOwners()
	previous := n.Sealing()
	if previous.Authority.HasOwners() {
		t.Fatal("rules version 4 sealed an authority with owners")
	}
	n.voteForRulesVersion5()
	n.holdsRotation = true
	for range 10 {
		n.restoreSnapshot()
	}
	n.holdsRotation = false
	n.advanceBlocks(10)

	require.Equal(t, previous.Version+1, n.Sealing().Version)
	expectOwners(t, n.Active())
	withoutOwners := ledger.Authority{Threshold: n.Active().Authority.Threshold, Keys: slices.Clone(n.Active().Authority.Keys)}
	for index := range withoutOwners.Keys {
		withoutOwners.Keys[index].Owner = ledger.Address{}
	}
	require.Equal(t, previous.Authority, withoutOwners)
	require.Equal(t, previous.Suspended, n.Active().Suspended)
}

func TestSubstitutesEndAsOnTheLedger(t *testing.T) {
	n := newNetworkWith(t, repeatBond(10, testBond), parameterValues{protocol.SignersMin: 9})
	seated, leaver, rekeyed, moved, kept := n.nodes[0], n.nodes[1], n.nodes[2], n.nodes[3], n.nodes[4]
	for index, node := range append(n.nodes[:5:5], n.addNode()) {
		n.nameSubstitute(node, newSubstituteKey(index))
	}
	n.restoreSnapshot()
	n.expectSubstituteOwners(n.nodes[:5]...)

	n.recordLedgerOperation(rekeyed.owner, ledger.Operation{Authority: new(ledger.Authority)})
	n.recordLedgerOperation(moved.owner, ledger.Operation{Substitute: &ledger.SetSubstituteKey{Account: ledger.Address{9}, Key: ledger.PublicKey{1}}})
	n.expectSubstituteOwners(seated, leaver, kept)

	seated.key, n.holdsRotation = newSubstituteKey(0), true
	n.mustApply(seated.owner, protocol.NewSetSigningKey(testChainID, seated.owner, seated.key))
	n.mustApply(leaver.owner, protocol.Unbond{})
	n.advanceBlocks(5)
	n.expectSubstituteOwners(seated, leaver, kept)
	n.CompleteRotation()
	n.recordLedgerOperation(n.custody, ledger.Operation{Authority: &n.Active().Authority})
	n.expectSubstituteOwners(kept)
}

func TestSubstituteIsInTheHashAndLeavesTheParentUnchanged(t *testing.T) {
	n := newNetwork(t, 4)
	n.nameSubstitute(n.nodes[0], newSubstituteKey(0))
	n.closeBlock()
	parent, parentHash := n.Registry, n.ComputeHash()
	hashes := map[ledger.Hash]bool{}
	for index := range 2 {
		n.Registry = parent
		n.openBlock()
		n.nameSubstitute(n.nodes[0], newSubstituteKey(index))
		n.closeBlock()
		hashes[n.ComputeHash()] = true
	}
	require.Equal(t, 2, len(hashes))
	require.Equal(t, parentHash, parent.ComputeHash())
}

func TestPostOfASubstituteCountsForItsSeatUntilTheSubstituteChanges(t *testing.T) {
	n := newNetwork(t, 10)
	node, substitute := n.nodes[0], newSubstituteKey(0)
	n.nameSubstitute(node, substitute)
	batch := n.sealUnpaidBatch(1)
	// A thief of the seat's own key posts first.
	n.mustApply(node.key.Address(), newPost(batch, ledger.Signature{1}))
	n.mustApply(substitute.Address(), newPost(batch, substitute.Sign(batch.ID)))
	n.restoreSnapshot()
	require.Equal(t, []ledger.KeySignature{{Key: substitute.PublicKey(), Signature: substitute.Sign(batch.ID)}}, slices.Collect(n.ValidPosts))

	n.nameSubstitute(node, newSubstituteKey(1))
	n.restoreSnapshot()
	n.expectReason(substitute.Address(), newPost(batch, substitute.Sign(batch.ID)), protocol.ReasonNotSigner)
	if n.HasPosted(node.owner) {
		t.Error("the post of a replaced substitute still counts")
	}
}

func TestSubstituteDoesNotHideThePostOfTheSeatThatHasItsKey(t *testing.T) {
	n := newNetwork(t, 10)
	honest := n.nodes[5]
	n.nameSubstitute(n.nodes[0], honest.key)
	n.postSignatures([]*testNode{honest}, n.sealUnpaidBatch(1))
	n.advanceBlocks(1)
	require.Equal(t, []bool{true, false}, []bool{n.HasPosted(honest.owner), n.HasPosted(n.nodes[0].owner)})
	operator, _ := n.FindOperatorByKey(honest.key.PublicKey())
	require.Equal(t, honest.owner, operator.Owner)
}

func TestSeatIsHealthyWhileItsSubstituteSendsHeartbeats(t *testing.T) {
	n := newNetwork(t, 10)
	setDown(n.nodes, true)
	n.advanceBlocks(30)
	for index, node := range n.nodes[:6] {
		node.key, node.isDown = newSubstituteKey(index), false
		n.mustApply(node.owner, protocol.NewSetSigningKey(testChainID, node.owner, node.key))
		if index > 0 {
			n.nameSubstitute(node, node.key)
		}
	}
	n.advanceBlocks(10)
	_, healthyWeight := n.SumWeights(n.Active())
	require.Equal(t, 5*testBond, healthyWeight)
}

func BenchmarkRecordSubstitutesInAFullBlock(b *testing.B) {
	n := newNetwork(b, 100)
	transactions := make([]ledger.IncludedTransaction, ledger.DefaultBlockBytesMax/ledger.OperationBytesMin)
	for index := range transactions {
		transactions[index] = newLedgerTransaction(ledger.Address{2}, ledger.Operation{})
	}
	for b.Loop() {
		n.RecordSubstitutes(transactions)
	}
}

// The keys are lost after the upgrade has sealed the rotation that adds the owners, so the ledger accepts no substitute.
func TestSubstituteGivesNoHealthToASeatThatNamesNoOwner(t *testing.T) {
	n := newNetworkWith(t, repeatBond(10, testBond), parameterValues{protocol.RulesVersion: 4})
	n.voteForRulesVersion5()
	n.holdsRotation = true
	n.advanceBlocks(testNoticeBlocks + 3)
	expectOwners(t, n.Sealing())
	setDown(n.nodes, true)
	n.advanceBlocks(30)
	for index, node := range n.nodes {
		node.key, node.isDown = newSubstituteKey(index), false
		n.mustApply(node.owner, protocol.NewSetSigningKey(testChainID, node.owner, node.key))
		n.nameSubstitute(node, node.key)
	}
	n.advanceBlocks(10)
	liveWeight, _ := n.SumWeights(n.Active())
	require.Equal(t, 0, liveWeight)
}
