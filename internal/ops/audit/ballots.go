package audit

import (
	"maps"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

type motionKind uint8

const (
	motionApproval motionKind = iota
	motionExpulsion
	motionParameter
)

// motion is a subject on which each signer's owner has one ballot.
type motion struct {
	Kind      motionKind
	Owner     ledger.Address
	Parameter protocol.Parameter
}

// ballot supports a bond of up to Value, an expulsion if Value is 1, or a parameter's Value from ActivationHeight on.
type ballot struct{ Value, ActivationHeight uint64 }

func (k motionKind) isSupportedBy(proposal, cast ballot) bool {
	return cast == proposal || (k == motionApproval && cast.Value >= proposal.Value)
}

// castBallot is a ballot that block Height included.
type castBallot struct {
	Ballot ballot
	Height uint64
}

// decision is a ballot that reached the threshold of the elected weight in block Height.
type decision struct {
	Ballot ballot
	Height uint64
	// NoticeBlocks is the notice that the parameters of block Height require of a vote.
	NoticeBlocks uint64
}

// ballotBook is the audit's own tally of the owners' operations.
type ballotBook struct {
	Ballots   map[motion]map[ledger.Address]castBallot
	Decisions map[motion]decision
	// Leavers holds the owners who have asked to leave and have not bonded since.
	Leavers map[ledger.Address]bool
	// changedMotions holds the motions that received a ballot in the current block.
	changedMotions map[motion]bool
}

func newBallotBook() ballotBook {
	return ballotBook{
		Ballots:        map[motion]map[ledger.Address]castBallot{},
		Decisions:      map[motion]decision{},
		Leavers:        map[ledger.Address]bool{},
		changedMotions: map[motion]bool{},
	}
}

func (b *ballotBook) applyOperation(height uint64, sender ledger.Address, operation protocol.Operation) {
	switch operation := operation.(type) {
	case protocol.Unbond:
		b.Leavers[sender] = true
	case protocol.Bond:
		delete(b.Leavers, sender)
	case protocol.ApproveBond:
		b.recordBallot(height, sender, motion{Kind: motionApproval, Owner: operation.Owner}, ballot{Value: operation.Bond})
	case protocol.Expel:
		subject := motion{Kind: motionExpulsion, Owner: operation.Owner}
		if operation.Revoke {
			delete(b.Ballots[subject], sender)
		} else {
			b.recordBallot(height, sender, subject, ballot{Value: 1})
		}
	case protocol.Vote:
		b.recordBallot(height, sender, motion{Kind: motionParameter, Parameter: operation.Parameter},
			ballot{operation.Value, operation.ActivationHeight})
	}
}

func (b *ballotBook) recordBallot(height uint64, voter ledger.Address, subject motion, cast ballot) {
	if b.Ballots[subject] == nil {
		b.Ballots[subject] = map[ledger.Address]castBallot{}
	}
	b.Ballots[subject][voter] = castBallot{cast, height}
	b.changedMotions[subject] = true
}

// tallyBallots records the decisions of the block. A rotation changes the weights, and so every tally.
func (a *Auditor) tallyBallots() {
	a.Governance.deleteExpiredBallots(a.getHead().Height, a.genesis.Profile())
	for subject := range a.Governance.Ballots {
		if a.Governance.changedMotions[subject] || a.getHead().IsRotation {
			a.deleteLateVotes(subject)
			a.Governance.tallyMotion(subject, a.Custody.getActiveSet(), a.getHead().Height)
			a.Governance.deleteDecidedVotes(subject)
		}
	}
	clear(a.Governance.changedMotions)
	a.recordRequiredNotices()
	a.checkConsent()
}

// recordRequiredNotices completes the block's decisions on parameters. One that lacked its notice counts from the first
// block whose parameters it satisfies, since its votes stay open.
func (a *Auditor) recordRequiredNotices() {
	height := a.getHead().Height
	for subject, passed := range a.Governance.Decisions {
		activationHeight := passed.Ballot.ActivationHeight
		if subject.Kind != motionParameter || passed.Height < height && passed.Height+passed.NoticeBlocks <= activationHeight {
			continue
		}
		noticeBlocks := a.computeNoticeBlocks(subject.Parameter, passed.Ballot.Value)
		if passed.Height == height || height+noticeBlocks <= activationHeight {
			a.Governance.Decisions[subject] = decision{Ballot: passed.Ballot, Height: height, NoticeBlocks: noticeBlocks}
		}
	}
}

// computeNoticeBlocks returns the notice of a vote for value that passes in the head block.
func (a *Auditor) computeNoticeBlocks(parameter protocol.Parameter, value uint64) uint64 {
	parameters, bounds := a.getRegistry().Parameters(), a.getRegistry().GenesisParameters()
	if a.getRules().hasGuarantees {
		return parameter.ComputeNoticeBlocks(value, &parameters, &bounds)
	}
	return 1
}

// deleteLateVotes drops the votes that are too late for their activation while subject's last decision is scheduled. They must
// not replace it, whatever weight a rotation gives them.
func (a *Auditor) deleteLateVotes(subject motion) {
	if subject.Kind != motionParameter {
		return
	}
	height, decided := a.getHead().Height, a.Governance.Decisions[subject].Ballot
	maps.DeleteFunc(a.Governance.Ballots[subject], func(_ ledger.Address, cast castBallot) bool {
		noticeBlocks := a.computeNoticeBlocks(subject.Parameter, cast.Ballot.Value)
		return decided.ActivationHeight > height && cast.Ballot.ActivationHeight < height+noticeBlocks
	})
}

// deleteDecidedVotes follows the tally, as in the rules: a vote for a decision that its own block replaces stays open.
func (b *ballotBook) deleteDecidedVotes(subject motion) {
	if subject.Kind == motionParameter {
		maps.DeleteFunc(b.Ballots[subject], func(_ ledger.Address, cast castBallot) bool { return cast.Ballot == b.Decisions[subject].Ballot })
	}
}

func (b *ballotBook) tallyMotion(subject motion, set *signerSet, height uint64) {
	weights := map[ballot]uint64{}
	for voter, cast := range b.Ballots[subject] {
		weights[cast.Ballot] += set.findMember(voter).Weight
	}
	for proposal := range weights {
		var support uint64
		for cast, weight := range weights {
			if subject.Kind.isSupportedBy(proposal, cast) {
				support += weight
			}
		}
		isDecided := subject.Kind.isSupportedBy(proposal, b.Decisions[subject].Ballot)
		if support >= set.computeThreshold(set.ElectedWeight) && !isDecided {
			b.Decisions[subject] = decision{Ballot: proposal, Height: height}
		}
	}
}

// deleteMotions forgets the approvals and the expulsion of an owner who has lost the seat or the bond.
func (b *ballotBook) deleteMotions(owner ledger.Address) {
	for _, kind := range []motionKind{motionApproval, motionExpulsion} {
		delete(b.Ballots, motion{Kind: kind, Owner: owner})
		delete(b.Decisions, motion{Kind: kind, Owner: owner})
	}
}

// deleteFormerOperators bounds the book by the size of the registry.
func (a *Auditor) deleteFormerOperators() {
	isFormer := func(owner ledger.Address) bool {
		_, found := a.getRegistry().FindOperator(owner)
		return !found
	}
	maps.DeleteFunc(a.Governance.Leavers, func(owner ledger.Address, _ bool) bool { return isFormer(owner) })
	for subject := range a.Governance.Ballots {
		if subject.Kind != motionParameter && isFormer(subject.Owner) {
			a.Governance.deleteMotions(subject.Owner)
		}
	}
}
