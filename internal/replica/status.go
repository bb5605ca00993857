package replica

import (
	"github.com/kaldera-market/kaldera/internal/replica/cosign"
	"github.com/kaldera-market/kaldera/internal/replica/relay"
	"github.com/kaldera-market/kaldera/protocol"
)

// State says whether a replica signs.
type State string

// The states of a replica.
const (
	Syncing State = "syncing"
	Live    State = "live"
	Halted  State = "halted"
)

// Status is a replica's state and progress.
type Status struct {
	State        State
	Head, Final  protocol.Checkpoint
	LedgerHeight uint64
	// IsReplaying is set while a replay checks a mismatch. No snapshot may be fetched then.
	IsReplaying bool
	// IsCutOff is set while the node reaches the ledger only through its peers.
	IsCutOff bool
	// Halt is set when State is Halted. It is immutable.
	Halt *Halt
}

// Counters counts the work of a replica since its creation.
type Counters struct {
	cosign.Counters
	Relay            relay.Counters
	MessagesSent     uint64
	BytesSent        uint64
	MessagesReceived uint64
	HeartbeatsSent   uint64
	// HeartbeatsRefused counts the heartbeats that the ledger refused or did not answer.
	HeartbeatsRefused uint64
}

// GetStatus returns the current status.
func (r *Replica) GetStatus() Status {
	return Status{
		State: r.state, Head: r.chain.Head(), Final: r.chain.Final(), LedgerHeight: r.ledgerHeight,
		IsReplaying: r.suspectedHalt != nil, IsCutOff: r.relay.IsCutOff(), Halt: r.halt,
	}
}

// GetCounters returns the counters.
func (r *Replica) GetCounters() Counters {
	counters := r.counters
	counters.Counters = r.pool.GetCounters()
	counters.Relay = r.relay.GetCounters()
	return counters
}
