package simulation

import (
	"slices"

	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const violationUnknownSubstitute = "violation_P6_unknown_substitute"

// unboundedKeyLosses occur only if the genesis names the owners.
var unboundedKeyLosses = []fault{{"loss_of_any_keys", 2, (*simulation).loseAnyKeys}}

// loseAnyKeys destroys the keys and disks of a random share of the nodes. Each restarts with a new key within a few blocks.
func (s *simulation) loseAnyKeys(*node) {
	percent := drawElement(s, 30, 60, 100)
	for _, n := range s.nodes {
		if !s.drawPercent(percent) {
			continue
		}
		s.logEvent("lost_key (node %d)", n.index)
		s.result.Counts["fault_lost_key"]++
		line := workload.Line{Block: s.ledger.Head().Height + 1, Op: workload.OpReplaceKey, Node: n.index}
		s.stopProcess(n)
		n.keys, n.snapshots = []*ledger.PrivateKey{s.network.DeriveReplacementKey(&line)}, nil
		s.addOperatorLine(line)
		s.scheduleAfter(s.random.Uint64N(4*blockIntervalMs), func() { s.repairNode(n) })
	}
}

// changeCoalitionSubstitutes has each member name a new substitute in each of the next blocks, and at last its node's
// key. Before each change, the coalition tries to sign for custody with all its keys.
func (s *simulation) changeCoalitionSubstitutes(*node) {
	lastOffset := 1 + s.random.Uint64N(6)
	for offset := range lastOffset + 1 {
		s.scheduleAfter(offset*blockIntervalMs, func() {
			s.checker.checkTheftIsRefused()
			for _, member := range s.coalition.members {
				key := member.keys[0]
				if offset < lastOffset {
					key = workload.DeriveKey(s.network.Seed, workload.RoleFiller, s.random.Int())
					member.spareKeys = append(member.spareKeys, key)
				}
				s.traffic.addTransaction(s.network.OwnerKey(member.index), []ledger.Operation{
					{Substitute: ledger.NewSetSubstituteKey(s.network.ChainID, s.network.Custody, member.owner, key)},
				})
			}
		})
	}
}

// checkTheftIsRefused checks G1 on the ledger itself.
func (c *checker) checkTheftIsRefused() {
	if c.coalition.percentMax > safePercent {
		return
	}
	var keys []*ledger.PrivateKey
	for _, member := range c.coalition.members {
		keys = slices.Concat(keys, member.keys, member.spareKeys[max(0, len(member.spareKeys)-2):])
	}
	custody := c.ledger.GetAccount(c.network.Custody)
	result := c.ledger.Submit(ledger.SignTransaction(c.network.ChainID, ledger.Transaction{
		Sender: custody.Address, Lane: protocol.LaneData, AuthorityVersion: custody.AuthorityVersion, Operations: []ledger.Operation{{}},
	}, keys[:min(len(keys), ledger.AuthorityKeysMax)]...))[0]
	c.result.Counts["thefts_attempted_with_substitutes"]++
	if result.Code != ledger.SubmitUnauthorized {
		c.reportBrokenGuarantee(violationMinorityControl, "the ledger answers %s to the keys and substitutes of the coalition", result.Code)
	}
}

// findSeats returns the seats of authority for which the selected nodes hold the key or the substitute.
func (s *simulation) findSeats(
	authority *ledger.Authority, substitutes ledger.Substitutes, isSelected func(*node) bool,
) (seats ledger.SignerBitmap) {
	for _, n := range s.nodes {
		for _, key := range slices.Concat(n.keys, n.spareKeys) {
			if index, found := authority.FindSeat(key.PublicKey(), substitutes); found && isSelected(n) {
				seats.Add(index)
			}
		}
	}
	return seats
}

// checkSubstitutes checks that the ledger accepts every substitute of a seat on which the nodes rely.
func (c *checker) checkSubstitutes(current *observation) {
	for _, seat := range current.authority.Keys {
		if expected, isSet := current.registry.Substitutes()[seat.Owner]; isSet && current.substitutes[seat.Owner] != expected {
			c.reportBrokenGuarantee(violationUnknownSubstitute, "the ledger has substitute %s for owner %s, expected %s",
				current.substitutes[seat.Owner], seat.Owner, expected)
		}
	}
}

// checkRouteOfSubstitutes is checkRoute for a threshold that needs substitutes. They count once the batch has missed a block,
// and those of the last blocks, which a node may have yet to post with, do not count.
func (c *checker) checkRouteOfSubstitutes(batch *payout.Batch) {
	const intervalsMax = routeIntervalsMax + 1
	isAfterFork := len(c.ledger.forks) > 0 && c.ledger.forks[len(c.ledger.forks)-1].TipHeight+1 >= c.head.Height
	if isAfterFork || c.getRegistry().CountMissedBlocks() < intervalsMax || c.waitForFinality {
		return
	}
	var seats ledger.SignerBitmap
	for index, seat := range batch.Authority.Keys {
		substitute := c.observations[c.head.Height-intervalsMax].registry.Substitutes()[seat.Owner]
		isUsable := func(key *ledger.PrivateKey) bool {
			return key.PublicKey() == seat.Key || (key.PublicKey() == substitute && substitute == c.getRegistry().Substitutes()[seat.Owner])
		}
		if slices.ContainsFunc(c.nodes, func(n *node) bool {
			return c.connectedIntervals[n.process] >= intervalsMax && slices.ContainsFunc(n.keys, isUsable)
		}) {
			seats.Add(index)
		}
	}
	if batch.Authority.SumWeight(seats) >= batch.Authority.Threshold && !c.ledger.IsPending(batch.ID) {
		c.reportViolation("P6: batch %d is not pending before block %d although a threshold of seats has a key or a substitute",
			batch.Transaction.Sequence, c.head.Height+1)
	}
}
