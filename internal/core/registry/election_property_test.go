package registry

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// electionModel injects failures and owners' requests into a network, and checks every block.
type electionModel struct {
	*network
	random *rapid.T
	// lastSignerHeights holds the last block after which each owner was in a set.
	lastSignerHeights map[ledger.Address]uint64
	suspensionCounts  map[ledger.Address]int
	// backoffEndHeight is the end of the last doubled cooldown, computed without the registry's own record.
	backoffEndHeight uint64
}

func (m *electionModel) recordSuspensions(previous *Set) {
	for _, owner := range m.Sealing().Suspended {
		if !previous.HasMember(owner) {
			continue
		}
		if priorSuspensionCount := m.suspensionCounts[owner]; priorSuspensionCount > 0 {
			cooldownBlocks := m.parameters[protocol.CooldownBlocks] << min(priorSuspensionCount, 7)
			m.backoffEndHeight = max(m.backoffEndHeight, m.height+cooldownBlocks)
		}
		m.suspensionCounts[owner]++
	}
}

func (m *electionModel) injectEvent(eventIndex int) {
	node := rapid.SampledFrom(m.nodes).Draw(m.random, "node")
	switch rapid.SampledFrom([]string{"down", "lag", "diverge", "repair", "bond", "unbond", "key"}).Draw(m.random, "event") {
	case "down":
		node.isDown = true
	case "lag":
		node.lagBlocks = 9
	case "diverge":
		node.hasWrongHash = true
	case "repair":
		*node = testNode{owner: node.owner, key: node.key}
	case "bond":
		m.Apply(node.owner, protocol.Bond{Amount: testBond}, m.balances)
	case "unbond":
		m.Apply(node.owner, protocol.Unbond{}, m.balances)
	case "key":
		key := ledger.NewPrivateKey(ledger.Seed{9, 9, byte(eventIndex)})
		if m.Apply(node.owner, protocol.NewSetSigningKey(testChainID, node.owner, key), m.balances) == protocol.ReasonNone {
			node.key = key
		}
	}
}

func (m *electionModel) checkBlocks(count int) {
	for range count {
		previous := m.Sealing()
		m.closeBlock()
		m.recordSuspensions(previous)
		if set := m.Pending(); set != nil && set.ElectedHeight == m.height {
			m.checkRunningWeight(set)
			weights := m.sumWeightsByHealth(set)
			if weights[Healthy]+weights[Lagging] < set.Authority.Threshold ||
				uint64(len(set.Members)) < m.parameters[protocol.SignersMin] {
				m.random.Fatalf("block %d elects %d signers with weights %v by health", m.height, len(set.Members), weights)
			}
		}
		for _, node := range m.nodes {
			m.checkBondLocked(node.owner)
		}
		m.openBlock()
	}
}

// checkRunningWeight compares set with the nodes' real state, which the registry cannot see. Only a
// failure after a confirming heartbeat can go unnoticed.
func (m *electionModel) checkRunningWeight(set *Set) {
	var weight uint64
	for _, node := range m.nodes {
		operator, found := m.FindOperator(node.owner)
		isUnnoticed := found && (m.height-operator.HeartbeatHeight < confirmationBlocks || m.GetHealth(operator) == Lagging)
		if (!node.isDown && !node.hasWrongHash) || isUnnoticed {
			weight += set.GetKeyWeight(node.owner)
		}
	}
	if weight < set.Authority.Threshold {
		m.random.Fatalf("block %d elects a set whose running nodes have weight %d of the threshold %d, with %d suspended signers",
			m.height, weight, set.Authority.Threshold, len(set.Suspended))
	}
}

func (m *electionModel) checkBondLocked(owner ledger.Address) {
	if m.Elected().HasMember(owner) || m.Sealing().Elected().HasMember(owner) {
		m.lastSignerHeights[owner] = m.height
	}
	lastHeight, wasSigner := m.lastSignerHeights[owner]
	lockedUntilHeight := lastHeight + ledger.FinalityDepth + m.parameters[protocol.UnbondingBlocks]
	if _, isBonded := m.FindOperator(owner); wasSigner && !isBonded && m.height <= lockedUntilHeight {
		m.random.Fatalf("block %d has released the bond of a signer of block %d", m.height, lastHeight)
	}
}

func TestElectionIsSafeUnderFailuresAndSettlesAfterThem(t *testing.T) {
	runWithEachVersion(t, checkElectionModel)
}

func checkElectionModel(t *testing.T, newNetwork networkFactory) {
	rapid.Check(t, func(random *rapid.T) {
		m := &electionModel{
			network: newNetwork(t, 10), random: random,
			lastSignerHeights: map[ledger.Address]uint64{}, suspensionCounts: map[ledger.Address]int{},
		}
		m.parameters[protocol.SignersMin], m.parameters[protocol.CooldownBlocks] = 7, 40
		m.addCandidate(testBond, 8)
		m.addCandidate(3*testBond, 8)
		for eventIndex := range 30 {
			m.injectEvent(eventIndex)
			m.holdsRotation = rapid.Bool().Draw(random, "holds rotation")
			m.checkBlocks(rapid.IntRange(0, 70).Draw(random, "blocks"))
		}

		m.holdsRotation = false
		for _, node := range m.nodes {
			*node = testNode{owner: node.owner, key: node.key}
		}
		m.checkBlocks(int(max(m.backoffEndHeight, m.height) - m.height))
		m.checkBlocks(120)
		set := m.Active()
		m.checkBlocks(30)
		if m.Sealing() != set {
			random.Fatal("the set still rotates 120 blocks after the last failure")
		}
		for _, operator := range m.Operators() {
			_, isElected := set.Authority.FindKey(operator.SigningKey)
			isEligible := operator.ApprovedBond > 0 && !operator.IsLeaving()
			if isElected != isEligible && (isEligible || uint64(len(set.Members)) > m.parameters[protocol.SignersMin]) {
				random.Fatalf("an operator stays %s in a set of %d", m.GetStatus(operator), len(set.Members))
			}
		}
	})
}
