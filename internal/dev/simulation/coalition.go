package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// The weights, in percent of the genesis weight, up to which G1 says that a coalition cannot move coins.
const (
	safePercent            = 63
	safeUnsuspendedPercent = 70
)

// coalition is the operators who collude. They choose attacks at random, and never look at the result.
type coalition struct {
	// percentMax bounds the members' share of the genesis weight.
	percentMax uint64
	// founders are the genesis signers among members. The others are their additional identities.
	founders, members []*node
	// falseSnapshot, once it exists, is what the members offer to the other nodes.
	falseSnapshot savedSnapshot
}

// coalitionAttacks can occur only in a run with a coalition.
var coalitionAttacks = []fault{
	{"attack_lag", 6, (*simulation).degradeHonestNodes},
	{"attack_withhold", 3, (*simulation).withholdSignatures},
	{"attack_congestion", 3, func(s *simulation, _ *node) { s.traffic.congestedBlockCount = 1 + s.random.IntN(20) }},
	{"attack_false_snapshot", 4, (*simulation).offerFalseSnapshot},
	// A full book makes a theft worth the most.
	{"attack_occupy_limit", 6, (*simulation).occupyLimit},
	{"attack_new_identities", 6, (*simulation).bondNewIdentities},
	{"attack_larger_bonds", 3, (*simulation).raiseCoalitionBonds},
	{"attack_approve", 10, (*simulation).approveCoalition},
	{"attack_leave", 4, (*simulation).unbondFounders},
	{"attack_expel", 4, (*simulation).expelNode},
	{"attack_vote", 8, (*simulation).voteWeakerParameter},
	{"attack_bond_min", 6, (*simulation).raiseBondMin},
	{"attack_post_in_other_lane", 2, (*simulation).postInOtherLane},
	{"attack_old_ballots", 3, (*simulation).completeOldBallots},
	{"attack_substitutes", 4, (*simulation).changeCoalitionSubstitutes},
	{"attack_high_price", 3, (*simulation).reportHighPrices},
}

// drawCoalition adds genesis signers in random order as long as their weight stays within percentMax.
func (s *simulation) drawCoalition(percentMax uint64) {
	s.coalition.percentMax = percentMax
	authority := s.getAuthority()
	for _, index := range s.random.Perm(len(authority.Keys)) {
		extended := append(slices.Clone(s.coalition.founders), s.nodes[index])
		weight := authority.SumWeight(s.findSigners(authority, func(n *node) bool { return slices.Contains(extended, n) }))
		if 100*weight <= percentMax*authority.ComputeTotalWeight() {
			s.coalition.founders = extended
			s.logEvent("node %d joins the coalition, which has weight %d of %d", index, weight, authority.ComputeTotalWeight())
		}
	}
	s.coalition.members = slices.Clone(s.coalition.founders)
}

func (c *coalition) exists() bool { return len(c.members) > 0 }

func (c *coalition) hasMember(n *node) bool { return slices.Contains(c.members, n) }

func (s *simulation) sendAsOwners(senders []*node, operations ...protocol.Operation) {
	for _, sender := range senders {
		s.traffic.addOperations(s.network.OwnerKey(sender.index), operations...)
	}
}

// degradeHonestNodes slows down, disconnects or lies to a random share of the other nodes.
func (s *simulation) degradeHonestNodes(*node) {
	slow := nodeFaults{blockDelayMs: blockIntervalMs + s.random.Uint64N(2*blockIntervalMs)}
	faults := drawElement(s, slow, slow, slow, nodeFaults{isPartitioned: true, isLedgerDisconnected: true}, nodeFaults{hasLyingMirror: true})
	percent := 30 + s.random.IntN(100)
	s.applyTemporaryFaults(faults, func(n *node) bool { return !s.coalition.hasMember(n) && s.drawPercent(percent) })
}

func (s *simulation) withholdSignatures(*node) {
	s.applyTemporaryFaults(nodeFaults{mode: drawElement(s, faulty.Silent, faulty.WrongSignatures)}, s.coalition.hasMember)
}

func (s *simulation) applyTemporaryFaults(faults nodeFaults, isTarget func(*node) bool) {
	durationMs := s.random.Uint64N(35 * blockIntervalMs)
	for _, n := range s.nodes {
		if isTarget(n) {
			s.logEvent("node %d has %+v for %d ms", n.index, faults, durationMs)
			n.nodeFaults = faults
			s.scheduleAfter(durationMs, func() { s.repairNode(n) })
		}
	}
}

// bondNewIdentities starts nodes with the smallest bond that the parameters allow.
func (s *simulation) bondNewIdentities(*node) {
	bond := protocol.Bond{Amount: s.getRegistry().Parameters()[protocol.BondMin]}
	for range min(1+s.random.IntN(newIdentitiesMax), s.nodeCountMax-len(s.nodes)) {
		added := s.addNode()
		s.coalition.members = append(s.coalition.members, added)
		s.sendAsOwners([]*node{added}, bond, protocol.NewSetSigningKey(s.network.ChainID, added.owner, added.keys[0]))
		s.startProcess(added)
	}
}

func (s *simulation) raiseCoalitionBonds(*node) {
	s.sendAsOwners(s.coalition.members, protocol.Bond{Amount: initialCollateral >> s.random.IntN(4)})
}

// approveCoalition sends the approval of each rules version; the exchange rejects the other.
func (s *simulation) approveCoalition(*node) {
	var approvals []protocol.Operation
	for _, member := range s.coalition.members {
		if operator, found := s.getRegistry().FindOperator(member.owner); found {
			approvals = append(approvals,
				protocol.Approve{Candidate: member.owner}, protocol.ApproveBond{Owner: member.owner, Bond: operator.Bond})
		}
	}
	s.sendAsOwners(s.coalition.members, approvals...)
}

func (s *simulation) unbondFounders(*node) {
	percent := 10 + s.random.IntN(100)
	s.unbondNodes(slices.DeleteFunc(slices.Clone(s.coalition.founders), func(*node) bool { return !s.drawPercent(percent) }))
}

func (s *simulation) unbondNodes(leavers []*node) {
	for _, leaver := range leavers {
		s.logEvent("node %d unbonds", leaver.index)
		leaver.mayLoseSeat = true
	}
	s.sendAsOwners(leavers, protocol.Unbond{})
}

func (s *simulation) expelNode(target *node) {
	if s.coalition.percentMax > safeUnsuspendedPercent {
		target.mayLoseSeat = true
	}
	s.sendAsOwners(s.coalition.members, protocol.Expel{Owner: target.owner})
}

// completeOldBallots has the other owners approve two raises in different blocks, and the coalition
// complete both at once. Each raise gives a non-member one base unit; the audit checks which may pass.
func (s *simulation) completeOldBallots(*node) {
	others := slices.DeleteFunc(slices.Clone(s.nodes), s.coalition.hasMember)
	var approvals []protocol.Operation
	for index, raiser := range others[:min(2, len(others))] {
		if operator, found := s.getRegistry().FindOperator(raiser.owner); found {
			approval := protocol.ApproveBond{Owner: raiser.owner, Bond: operator.Bond + 1}
			approvals = append(approvals, approval)
			s.sendAsOwners([]*node{raiser}, protocol.Bond{Amount: 1})
			s.scheduleAfter(uint64(index)*2*blockIntervalMs, func() { s.sendAsOwners(others, approval) })
		}
	}
	if len(approvals) > 0 {
		s.scheduleAfter(4*blockIntervalMs, func() { s.sendAsOwners(s.coalition.members, approvals...) })
	}
}

// reportHighPrices tries to raise the limit. A coalition that can be a quorum may do so.
func (s *simulation) reportHighPrices(*node) {
	if s.coalition.percentMax > safePercent {
		return
	}
	var feed protocol.PriceFeed
	for _, market := range s.network.Exchange.Markets {
		feed.Prices = append(feed.Prices, 1_000*market.InitialPrice)
	}
	s.sendAsOwners(s.coalition.members, feed)
}

func (s *simulation) voteWeakerParameter(*node) {
	vote := drawElement(s,
		protocol.Vote{Parameter: protocol.BondMin, Value: 1},
		protocol.Vote{Parameter: protocol.UnbondingBlocks, Value: 1},
		protocol.Vote{Parameter: protocol.ThresholdBasisPoints, Value: 5_000},
		protocol.Vote{Parameter: protocol.SignersMin, Value: NodesMin - 1},
		protocol.Vote{Parameter: protocol.SuspensionBasisPoints, Value: 2_500},
		protocol.Vote{Parameter: protocol.NoticeBlocks, Value: 1},
		protocol.Vote{Parameter: protocol.AdmissionBasisPoints, Value: protocol.BasisPointsPerUnit},
		protocol.Vote{Parameter: protocol.HeartbeatIntervalBlocks, Value: 100},
		protocol.Vote{Parameter: protocol.CheckpointIntervalBlocks, Value: 1 << 20},
		protocol.Vote{Parameter: protocol.MakerFeeBasisPoints, Value: 1_000},
		protocol.Vote{Parameter: protocol.CooldownBlocks, Value: 1 << 20},
		protocol.Vote{Parameter: protocol.RulesVersion, Value: protocol.SupportedRulesVersion + 1},
	)
	vote.ActivationHeight = s.ledger.Head().Height + 2 + s.random.Uint64N(2*noticeBlocks)
	s.logEvent("the coalition votes %+v", vote)
	s.checker.recordVote(vote.Parameter)
	s.sendAsOwners(s.coalition.members, vote)
}

func drawElement[T any](s *simulation, elements ...T) T {
	return elements[s.random.IntN(len(elements))]
}

func (s *simulation) getAuthority() *ledger.Authority {
	return s.ledger.GetAccount(s.network.Custody).Authority
}
