package service

import (
	"context"
	"errors"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

var errNotLeader = errors.New("this replica is not the leader; retry")

// isLeadershipError reports whether err is cured by an election or by asking another replica.
func isLeadershipError(err error) bool {
	return errors.Is(err, errNotLeader) || errors.Is(err, replication.ErrNoLeader) ||
		errors.Is(err, replication.ErrLeadershipEnded)
}

// replica is one Raft member's copy of the ledger, on disk and in memory. It makes no blocks and serves no client.
type replica struct {
	config      Config
	startTime   time.Time
	genesis     ledgerapi.Details
	producerKey *ledger.PrivateKey
	faucetKey   *ledger.PrivateKey
	directory   *dataDirectory
	feed        *feed
	peers       *replication.Peers
	group       *replication.Group
	egress      *egress.Scheduler
	timings     *blockTimings
	signers     *signerKeys
	credentials *credentialChecker
	encoder     *blockEncoder
	stats       statsRecorder
	state       ledgerState
	// chainLifetime ends when a read of the stored chain finds corrupt data.
	chainLifetime context.Context
	// headCheck is the latest one that this replica began, or nil. headCheckMutex admits one call of beginHeadCheck at a time.
	headCheck      atomic.Pointer[headCheck]
	headCheckMutex sync.Mutex
	// snapshots is guarded by state.chainMutex.
	snapshots snapshotWriter
}

// reportPanic ends a local Leadership, and with it every replica's block streams, so that the senders resubmit.
func (r *replica) reportPanic(err error) {
	r.config.Logger.Error("discarded the mempool after a panic", "error", err, "stack", string(debug.Stack()))
	r.group.StepDown()
}
