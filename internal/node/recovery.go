package node

import (
	"context"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/server"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// recovery is the only part that replaces a node's chain. It skips ahead to a peer's snapshot (catch_up.go) or to
// the last run's resume point (resume.go), and goes back to the node's own replay when the state is in doubt.
type recovery struct {
	*process
	steps       *stepRunner
	status      *statusPublisher
	checkpoints *checkpointRecorder
	// lagSignal wakes fetchSnapshots.
	lagSignal wait.Signal
	// missingHeadersSignal wakes fetchEarlierBranches.
	missingHeadersSignal wait.Signal
}

// mayLoadSnapshot is false after a mismatch: only the node's own replay can say who is right.
func (r *recovery) mayLoadSnapshot(status controller.Status) bool {
	return !status.IsReplaying && status.Halt == nil && r.savedHalt == nil
}

// skipToChain continues from chain, which origin names, if that is still ahead of the replay.
func (r *recovery) skipToChain(chain *replay.Chain, origin string) {
	r.checkpoints.balances.CaptureState(chain.State())
	r.steps.runStep(func() {
		if status := r.steps.controller.GetStatus(); r.mayLoadSnapshot(status) && chain.Head().Height > status.Head.Height {
			r.Logger.Info("continuing from "+origin, "from_height", status.Head.Height, "height", chain.Head().Height)
			r.steps.replaceChain(chain)
		}
	})
}

// replayMismatch recomputes the state, to tell a corrupt state from a real mismatch. It starts from the last state
// before the mismatch on which this node and the ledger agreed, so its duration does not depend on the chain's age.
func (r *recovery) replayMismatch(mismatchHeight uint64) error {
	if r.status.hasFrozenState {
		return nil
	}
	r.metrics.replays.Inc()
	chain, err := r.checkpoints.store.LoadCertifiedChain(mismatchHeight - 1)
	if err != nil {
		return err
	}
	r.Logger.Error("the state conflicts with the ledger or with a majority; signing stops for a replay",
		"height", mismatchHeight, "from_height", chain.Head().Height)
	r.steps.runStep(func() { r.steps.replaceChain(chain) })
	return nil
}

// isVerifyingSnapshot reports whether verifySkippedBlocks has blocks to replay. On a halted node it never resumes.
func (r *recovery) isVerifyingSnapshot() bool {
	return r.checkpoints.store.CountUnverifiedBlocks() > 0 && r.status.GetStatus().State != api.StateHalted
}

// verifySkippedBlocks continues from the node's own replay if that contradicts a fetched snapshot. The
// transaction that published the false checkpoint is then a theft, at which the controller halts.
func (r *recovery) verifySkippedBlocks(ctx context.Context, apiServer *server.Server) {
	chain := r.checkpoints.store.VerifySkippedBlocks(ctx, snapshot.VerificationConfig{
		FollowBlocks: r.ledger.FollowBlocks,
		ShareBlock:   apiServer.AddReplayedBlock,
		RunReplay:    apiServer.RunVerification,
		IsBehind: func() bool {
			status := r.status.GetStatus()
			return status.State != api.StateLive || status.Head.Height < status.LedgerHeight
		},
	})
	if chain == nil {
		return
	}
	r.Logger.Error("the replay contradicts a snapshot that custody's signers certified; signing stops", "height", chain.Head().Height)
	r.steps.runStep(func() {
		if r.steps.controller.SuspectTheft() {
			r.steps.replaceChain(chain)
		}
	})
}
