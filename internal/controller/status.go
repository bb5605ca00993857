package controller

import (
	"github.com/kaldera-market/kaldera/internal/controller/cosign"
	"github.com/kaldera-market/kaldera/internal/controller/relay"
	"github.com/kaldera-market/kaldera/protocol"
)

// State says whether a controller signs.
type State string

// The states of a controller.
const (
	Syncing State = "syncing"
	Live    State = "live"
	Halted  State = "halted"
)

// Status is a controller's state and progress.
type Status struct {
	State        State
	Head, Final  protocol.Checkpoint
	LedgerHeight uint64
	// IsReplaying is set while a replay checks a mismatch. No snapshot may be fetched then.
	IsReplaying bool
	// IsRelayed is set while the node reaches the ledger only through its peers.
	IsRelayed bool
	// IsReplayOnly is set while the rules in force are older than protocol.SignedRulesVersionMin.
	IsReplayOnly bool
	// DisputedHeight, unless 0, is a block for which a majority below the threshold attests another state.
	DisputedHeight uint64
	// MissingHeaders, unless zero, asks for SetEarlierBranches.
	MissingHeaders HeaderRange
	// Halt is set when State is Halted. It is immutable.
	Halt *Halt
}

// Counters counts the work of a controller since its creation.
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
func (c *Controller) GetStatus() Status {
	return Status{
		State: c.state, Head: c.chain.Head(), Final: c.chain.Final(), LedgerHeight: c.ledgerHeight,
		IsReplaying: c.suspectedHalt != nil, IsRelayed: c.relay.IsActive(), DisputedHeight: c.disputedHeight, Halt: c.halt,
		IsReplayOnly: c.isReplayOnly(), MissingHeaders: c.getMissingHeaders(),
	}
}

// GetCounters returns the counters.
func (c *Controller) GetCounters() Counters {
	counters := c.counters
	counters.Counters = c.pool.GetCounters()
	counters.Relay = c.relay.GetCounters()
	return counters
}

// GetOpenCallCount returns the number of ledger calls that await their answer.
func (c *Controller) GetOpenCallCount() uint64 { return c.relay.CountOpenCalls() }
