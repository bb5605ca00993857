package service

import (
	"context"
	"time"

	"github.com/kaldera-market/kaldera/internal/ledgersim/blockserver"
	"github.com/kaldera-market/kaldera/internal/ledgersim/datadir"
	"github.com/kaldera-market/kaldera/internal/ledgersim/replication"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// HeadCheckDuration is the time that nodes get to show their signed heads. A node does so every second, once it has
	// had no block for 7 s.
	HeadCheckDuration = 10 * time.Second
	// SignerHeadsTimeout bounds a check that also waits for the heads of every signer, some of which may never return.
	SignerHeadsTimeout = time.Minute
	// headCheckPollInterval is the time between two calls of isHeadCheckRunning after HeadCheckDuration.
	headCheckPollInterval = 50 * time.Millisecond
	// headCheckQueryTimeout adds no time to a failover, although the lost leader does not answer.
	headCheckQueryTimeout = ResubmissionDelay
)

// headCheck is the period at the start of a term in which no replica publishes a block. It has a length only if the chain
// may have continued without these disks. One node can then stop the leader before it replaces or contradicts a final block.
type headCheck struct {
	term            uint64
	headHash        ledger.Hash
	headTimestampMs uint64
	// endTime is the earliest end. Missing signers and undecided heads in responses postpone the end.
	endTime   time.Time
	responses *headResponses
}

// beginHeadCheck returns the check of the term of leadership. Only the first call in a term begins it.
func (r *replica) beginHeadCheck(leadership *replication.Leadership) *headCheck {
	r.headCheckMutex.Lock()
	defer r.headCheckMutex.Unlock()
	if check := r.headCheck.Load(); check != nil && check.term == leadership.Term {
		return check
	}
	head := r.feed.GetTip().GetHead()
	check := &headCheck{term: leadership.Term, headHash: head.Hash, headTimestampMs: head.TimestampMs}
	ctx, cancel := context.WithTimeout(leadership.Lifetime, headCheckQueryTimeout)
	defer cancel()
	// A devnet recovers a single replica with the heads of all its nodes.
	isDevelopment := r.directory.HasEntry(datadir.DevelopmentFileName)
	isExempt := isDevelopment && (head.Height == 0 || r.peers.CountReplicas() == 1)
	mayBeRestored := !isExempt && r.group.QueryAwaitsHeads(ctx)
	var awaited signerSet
	if mayBeRestored && !isDevelopment { // A devnet starts its nodes after its ledger.
		var err error
		if awaited, err = r.signers.loadSigners(head.Height); err != nil {
			r.config.Logger.Error("cannot load the keys of the signers whose heads are awaited", "height", head.Height, "error", err)
		}
	}
	check.responses = newHeadResponses(awaited.keys)
	if mayBeRestored || (!isDevelopment && r.isHeadStale(head.TimestampMs)) {
		r.config.Logger.Info("the next block waits, so that nodes can show newer blocks", "height", head.Height, "delay", HeadCheckDuration,
			"awaited_signer_count", len(awaited.keys))
		check.endTime = time.Now().Add(HeadCheckDuration)
	}
	if leadership.Lifetime.Err() == nil { // Otherwise the query may be incomplete.
		r.headCheck.Store(check)
	}
	return check
}

// waitForHeadCheck reports whether check has ended while leadership lasts, and no heads have stopped the replica.
func (r *replica) waitForHeadCheck(ctx context.Context, leadership *replication.Leadership, check *headCheck) (hasPassed bool) {
	for r.isHeadCheckRunning(check) {
		if !wait.Sleep(ctx, headCheckPollInterval) || leadership.Lifetime.Err() != nil {
			return false
		}
	}
	if missing := check.responses.listMissingSigners(); len(missing) > 0 && r.feed.GetTip().GetHead().Hash == check.headHash {
		r.config.Logger.Warn("continuing without the heads of some signers", "keys", missing)
	}
	return leadership.Lifetime.Err() == nil && r.group.Lifetime().Err() == nil
}

// isHeadStale reports whether other processes have had the time to finalize a successor of the head, which takes three blocks.
// Unlike a watermark, that does not depend on what any replica remembers. A head from the future has an unknown age.
func (r *replica) isHeadStale(headTimestampMs uint64) bool {
	headAge := r.group.GetAgreedTime().Sub(time.UnixMilli(int64(headTimestampMs)))
	return headAge.Abs() >= max(HeadCheckDuration, 2*r.config.BlockInterval)
}

// isChainWithheld reports whether this replica must answer no query under leadership. A new leader commits the tail of its log, so the
// head may be a block that was never published, at a height where another is final. The tail of a single replica has no such competitor.
func (r *replica) isChainWithheld(leadership *replication.Leadership) bool {
	if r.config.IsManual || r.peers.CountReplicas() == 1 {
		return false
	}
	check, head := r.beginHeadCheck(leadership), r.feed.GetTip().GetHead()
	// Another head shows that the leader's check has ended.
	isChecking := head.Hash == check.headHash && head.Height > 0 && r.isHeadCheckRunning(check)
	return isChecking || leadership.Lifetime.Err() != nil
}

// checkChainPublished returns an error unless this replica may answer a query from its chain.
func (r *replica) checkChainPublished() error {
	leadership, _ := r.group.GetLeadership()
	if leadership != nil && !r.isChainWithheld(leadership) {
		return nil
	}
	if leadership == nil || leadership.Lifetime.Err() != nil {
		return replication.ErrLeadershipEnded
	}
	return blockserver.ErrHeadCheck
}

// confirmChainPublished is checkChainPublished for a request that has waited. The replica may have been paused meanwhile,
// so the end of its check does not show that the leadership outlived it.
func (r *replica) confirmChainPublished(ctx context.Context) error {
	if err := r.group.ConfirmRead(ctx, replication.ReadAgeUsual); err != nil {
		return err
	}
	return r.checkChainPublished()
}
