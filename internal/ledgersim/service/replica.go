package service

import (
	"context"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// replica is one Raft member's copy of the ledger, on disk and in memory. It makes no blocks and serves no client.
type replica struct {
	config       Config
	startTime    time.Time
	genesis      ledgerapi.Details
	producerKey  *ledger.PrivateKey
	faucetKey    *ledger.PrivateKey
	directory    *replicaDirectory
	feed         *feed.Feed
	peers        *replication.Peers
	group        *replication.Group
	egress       *egress.Scheduler
	timings      *feed.Timings
	signers      *signerKeys
	credentials  *httpapi.CredentialChecker
	encoder      *blockserver.Encoder
	clockCheck   clockCheck
	genesisState genesisState
	stats        statsRecorder
	state        ledgerState
	// chainLifetime ends when a read of the stored chain finds corrupt data.
	chainLifetime context.Context
	// headCheck is the latest one that this replica began, or nil. headCheckMutex admits one call of beginHeadCheck at a time.
	headCheck      atomic.Pointer[headCheck]
	headCheckMutex sync.Mutex
	// snapshots is guarded by state.chainMutex.
	snapshots snapshotWriter
}

// replicaDirectory adds the files that only a replica has.
type replicaDirectory struct {
	*datadir.Directory
	// lossesMutex serializes the changes of datadir.AcceptedLossesFileName.
	lossesMutex sync.Mutex
	// cachedLosses is that file's content, for block production. No timeout would end a leader's hung read.
	cachedLosses atomic.Pointer[[]acceptedLoss]
}

// reportPanic ends a local Leadership, and with it every replica's block streams, so that the senders resubmit.
func (r *replica) reportPanic(err error) {
	r.config.Logger.Error("discarded the mempool after a panic", "error", err, "stack", string(debug.Stack()))
	r.group.StepDown()
}
