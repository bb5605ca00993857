package consensus

import "go.etcd.io/raft/v3/raftpb"

const (
	// heartbeatAgeTicksMax ends just before the shortest timeout.
	heartbeatAgeTicksMax = FastElectionTicks - 1
	// deferredAppendsMax exceeds the appends of one block. Raft repeats those that are dropped.
	deferredAppendsMax = 4
)

// appendGate defers the appends of a leader whose heartbeats have stopped, until they resume. A large block can arrive a
// second after its leader was lost. Raft would restart its election timeout, and ignore a vote that it has just agreed
// to in a pre-vote (journal/ledger-review.md). Raft tolerates any delay of a message, so safety is unaffected.
type appendGate struct {
	// term is that of the last heartbeat, and heartbeatAgeTicks its age.
	term              uint64
	heartbeatAgeTicks int
	deferred          []*raftpb.Message
}

func (g *appendGate) advanceClock() { g.heartbeatAgeTicks++ }

// admitMessage returns the messages that Raft handles at the arrival of message, in order.
func (g *appendGate) admitMessage(message *raftpb.Message) (admitted []*raftpb.Message) {
	switch kind := message.GetType(); {
	case kind == raftpb.MsgHeartbeat && message.GetTerm() >= g.term:
		admitted, *g = g.deferred, appendGate{term: message.GetTerm()}
	case kind == raftpb.MsgApp && message.GetTerm() == g.term && g.heartbeatAgeTicks > heartbeatAgeTicksMax:
		if len(g.deferred) < deferredAppendsMax {
			g.deferred = append(g.deferred, message)
		}
		return nil
	}
	return append(admitted, message)
}
