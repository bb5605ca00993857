package consensus

import (
	"encoding/binary"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	readContextBytes = 16
	// answeredReadsMax bounds the commit indexes for which a lagging replica waits. A dropped answer is harmless,
	// since a later read confirms all earlier ones.
	answeredReadsMax = 64
)

// Contact describes the leader that a Node follows or is.
type Contact struct {
	Term        uint64
	LeaderIndex int
	// ConfirmedReadID is the highest argument of RequestRead for which the replica has applied every entry that
	// was committed before the call.
	ConfirmedReadID uint64
}

// readTracker matches Raft's ReadIndex answers with the applied entries.
type readTracker struct {
	nonce          uint64
	term, leaderID uint64
	requestedID    uint64
	answered       []answeredRead
	confirmedID    uint64
	// hasConfirmed is set once a read was confirmed under leaderID in term.
	hasConfirmed bool
}

type answeredRead struct{ id, commitIndex uint64 }

// RequestRead asks a majority for the commit index. id must not decrease. The request may be lost, so the
// driver repeats it.
func (n *Node) RequestRead(id uint64) {
	n.reads.requestedID = id
	if n.reads.leaderID != raft.None {
		n.raft.ReadIndex(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, n.reads.nonce), id))
	}
}

// GetContact reports false until the replica knows a leader and has applied what was committed before that.
func (n *Node) GetContact() (contact Contact, found bool) {
	isLeader := n.reads.leaderID == n.storage.config.getRaftID()
	if (!isLeader && !n.reads.hasConfirmed) || n.applied.Term != n.reads.term || n.handover.Term == n.reads.term {
		return Contact{}, false
	}
	return Contact{Term: n.reads.term, LeaderIndex: int(n.reads.leaderID - 1), ConfirmedReadID: n.reads.confirmedID}, true
}

func (t *readTracker) setLeader(term, leaderID uint64) {
	t.term, t.leaderID, t.answered, t.hasConfirmed = term, leaderID, nil, false
}

func (t *readTracker) recordAnswers(answers []raft.ReadState) {
	for _, answer := range answers {
		if t.leaderID == raft.None || len(answer.RequestCtx) != readContextBytes || binary.BigEndian.Uint64(answer.RequestCtx) != t.nonce {
			continue
		}
		id, count := binary.BigEndian.Uint64(answer.RequestCtx[8:]), len(t.answered)
		if count > 0 && t.answered[count-1].commitIndex == answer.Index {
			t.answered[count-1].id = max(t.answered[count-1].id, id)
		} else if count < answeredReadsMax {
			t.answered = append(t.answered, answeredRead{id, answer.Index})
		}
	}
}

func (t *readTracker) confirmApplied(appliedIndex uint64) {
	t.answered = slices.DeleteFunc(t.answered, func(read answeredRead) bool {
		if read.commitIndex > appliedIndex {
			return false
		}
		t.confirmedID, t.hasConfirmed = max(t.confirmedID, read.id), true
		return true
	})
}
