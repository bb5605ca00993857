package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// tieBreakTicks exceeds a round trip between continents.
const tieBreakTicks = 6

// tieBreaker lets only one of several simultaneous pre-candidates go on, because each split vote costs another timeout
// (journal/ledger-replication.md). It only drops pre-vote messages, and only briefly, so Raft's safety and its
// random timing are unaffected.
type tieBreaker struct {
	tickCount uint64
	// ownRequest is the last MsgPreVote that this replica sent. It outranks others until requestEndTick.
	ownRequest     *raftpb.Message
	requestEndTick uint64
	// hasAdmittedRequest is set once Raft has received another replica's request after ownRequest.
	hasAdmittedRequest bool
	// grantEndTick ends the period after a granted pre-vote in which this replica does not compete.
	grantEndTick uint64
}

func (b *tieBreaker) advanceClock() { b.tickCount++ }

func isGrantedPreVote(message *raftpb.Message) bool {
	return message.GetType() == raftpb.MsgPreVoteResp && !message.GetReject()
}

func (b *tieBreaker) admitsOutgoing(message *raftpb.Message) bool {
	switch {
	case isGrantedPreVote(message) && b.tickCount < b.requestEndTick && !b.hasAdmittedRequest:
		// A grant leaves after the pending writes. This one answers a request that preceded ownRequest, whose sender will yield.
	case isGrantedPreVote(message):
		b.grantEndTick = b.tickCount + tieBreakTicks
	case message.GetType() != raftpb.MsgPreVote:
	case b.tickCount < b.grantEndTick:
		return false
	default:
		b.ownRequest, b.requestEndTick, b.hasAdmittedRequest = message, b.tickCount+tieBreakTicks, false
	}
	return true
}

func (b *tieBreaker) admitsIncoming(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgPreVote {
		return !isGrantedPreVote(message) || b.tickCount >= b.grantEndTick
	}
	own := b.ownRequest
	isTie := b.tickCount < b.requestEndTick &&
		message.GetTerm() == own.GetTerm() && message.GetLogTerm() == own.GetLogTerm() && message.GetIndex() == own.GetIndex()
	isAdmitted := !isTie || outranks(message, own)
	b.hasAdmittedRequest = b.hasAdmittedRequest || isAdmitted
	return isAdmitted
}

// setRank stores its sender's round trip to a majority in a MsgPreVote. An election and its first block take four of them.
func setRank(request *raftpb.Message, majorityRoundTrip time.Duration) {
	request.RejectHint = new(uint64(majorityRoundTrip.Milliseconds()) + 1)
}

// outranks orders two requests by rank, and then by id.
func outranks(request, other *raftpb.Message) bool {
	return cmp.Or(cmp.Compare(request.GetRejectHint(), other.GetRejectHint()), cmp.Compare(request.GetFrom(), other.GetFrom())) < 0
}
