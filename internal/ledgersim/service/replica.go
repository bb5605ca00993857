package service

import (
	"context"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/diskspace"
	"github.com/kaldera-market/kaldera/internal/ledgersim/egress"
	"github.com/kaldera-market/kaldera/internal/ledgersim/feed"
	"github.com/kaldera-market/kaldera/internal/ledgersim/httpapi"
	"github.com/kaldera-market/kaldera/internal/ledgersim/pruning"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
)

// replica is one Raft member's copy of the ledger, on disk and in memory. It makes no blocks and serves no client.
type replica struct {
	config    Config
	startTime time.Time
	genesis   ledgerapi.Details
	keys      heldKeys
	lostKeys  lostKeys
	faucetKey *ledger.PrivateKey
	directory *datadir.Directory
	disk      *diskspace.Monitor
	// accountCount is ledgersim.Ledger.CountAccounts at the last update.
	accountCount atomic.Int64
	feed         *feed.Feed
	pruner       *pruning.Pruner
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
	// snapshots is guarded by state.chainMutex.
	snapshots snapshotWriter
}

// reportPanic ends a local Leadership, and with it every replica's block streams, so that the senders resubmit.
func (r *replica) reportPanic(err error) {
	r.config.Logger.Error("discarded the mempool after a panic", "error", err, "stack", string(debug.Stack()))
	r.group.StepDown()
}
