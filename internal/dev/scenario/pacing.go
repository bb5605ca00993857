package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/payout"
	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

const (
	// conditionTimeout guards each wait for a condition that a correct network reaches.
	conditionTimeout = 2 * time.Minute
	pollInterval     = 10 * time.Millisecond
	// intervalStretchMax bounds a wait for work whose duration does not depend on the block interval.
	intervalStretchMax = 3 * time.Second
)

// waitForNextBlock counts the interval from the previous block, not from a fixed schedule, so a
// late block never shortens the time that the nodes get for it.
func (r *runner) waitForNextBlock(ctx context.Context) error {
	if r.options.IsLockstep {
		err := r.waitForHealthyNodes(ctx)
		if err == nil {
			err = r.waitForPosts(ctx)
		}
		// Otherwise the nodes need their timers, which post and relay signatures part-way through the interval.
		if err != nil || !r.observer.hasRecentBatch() || r.availability.hasConnectedThreshold(r.observer.listAuthorities()...) {
			return err
		}
		wait.Sleep(ctx, r.options.BlockInterval)
		return ctx.Err()
	}
	wait.Sleep(ctx, time.Until(r.producedAt.Add(r.options.BlockInterval)))
	return ctx.Err()
}

// scaleDelay converts a trace's delay to the run's block interval.
func (r *runner) scaleDelay(delayMs uint64) time.Duration {
	intervalCount := float64(delayMs) / float64(r.cluster.Network.Ledger.Profile.IntervalMs())
	return time.Duration(intervalCount * float64(r.options.BlockInterval))
}

// waitForStartedNodes waits for new processes to listen, not to catch up. Starting a process takes
// as long at any block interval, so a short interval may stretch for it, up to intervalStretchMax.
func (r *runner) waitForStartedNodes(ctx context.Context) error {
	if len(r.startedNodes) == 0 {
		return nil
	}
	waitCtx, cancel := context.WithDeadline(ctx, r.producedAt.Add(intervalStretchMax))
	defer cancel()
	for _, node := range r.startedNodes {
		if node.IsResponsive() {
			// The block is due after a timeout, and recordCrash reports a process that has ended.
			_ = node.WaitForStatus(waitCtx, func(*api.Status) bool { return true })
		}
	}
	r.startedNodes = nil
	_, err := r.base.SaveManifest()
	return err
}

// waitForHealthyNodes waits until each healthy node has the head and has sent its heartbeat and, if they form a
// threshold, until the mempool holds every batch that they may sign.
func (r *runner) waitForHealthyNodes(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, conditionTimeout)
	defer cancel()
	for _, node := range r.cluster.Nodes() {
		if !r.availability.isHealthy(node) {
			continue
		}
		if err := node.WaitForStatus(ctx, func(status *api.Status) bool { return r.isReady(node, status) }); err != nil {
			return err
		}
		if err := waitForLedgerCalls(ctx, node); err != nil {
			return fmt.Errorf("wait for the ledger calls of node %d: %w", node.Index, err)
		}
	}
	r.pollReturningNodes(ctx)
	if !r.availability.hasConnectedThreshold(r.observer.listAuthorities()...) || r.observer.chain.State().Theft() != nil {
		return nil
	}
	if r.plan.hasCompetingBranch(r.getHeadHeight()) && !r.options.WaitForFinality {
		return nil
	}
	signedHeight := r.getHeadHeight()
	if r.options.WaitForFinality {
		signedHeight = ledger.ComputeFinalHeight(signedHeight)
	}
	batches := slices.DeleteFunc(slices.Clone(r.observer.chain.State().Payouts().Outstanding()), func(batch *payout.Batch) bool {
		return batch.Transaction.Anchor.Height > signedHeight
	})
	if err := r.base.WaitForBatches(ctx, batches); err != nil {
		return fmt.Errorf("wait for %d custody transactions to enter the mempool: %w", len(batches), err)
	}
	return nil
}

// waitForLedgerCalls lets a heartbeat that the head has caused reach the next block. In a later one it would report a lag.
func waitForLedgerCalls(ctx context.Context, node *devnet.Node) error {
	for {
		callCount, err := readSample(ctx, node.URL+"/metrics", "kaldera_ledger_calls_open")
		if err != nil || callCount == 0 {
			return err
		}
		wait.Sleep(ctx, pollInterval)
	}
}

// waitForPosts follows a block that has missed a batch, as while custody is held. The next block can suspend the
// signers whose signatures it lacks, so each healthy one gets up to intervalStretchMax for its post. The
// timeout is no error, because a node does not post after a fork's blocks.
func (r *runner) waitForPosts(ctx context.Context) error {
	signers, deadline := r.observer.chain.State().Signers(), time.Now().Add(intervalStretchMax)
	if signers.CountMissedBlocks() == 0 || r.options.WaitForFinality || r.observer.chain.State().Theft() != nil {
		return nil
	}
	for _, node := range r.cluster.Nodes() {
		operator, _ := signers.FindOperatorByKey(node.SigningKey.PublicKey())
		_, isSigner := signers.Active().Authority.FindKey(node.SigningKey.PublicKey())
		for isSigner && r.availability.isHealthy(node) && !signers.HasPosted(operator.Owner) && time.Now().Before(deadline) {
			account, err := r.cluster.Ledger.GetAccount(ctx, node.SigningKey.Address())
			if err != nil {
				return fmt.Errorf("wait for the post of node %d: %w", node.Index, err)
			}
			if account.PendingSequences[protocol.LaneSignatures] > account.Sequences[protocol.LaneSignatures] {
				break
			}
			wait.Sleep(ctx, pollInterval)
		}
	}
	return nil
}

func (r *runner) hasHandledHead(status *api.Status) bool {
	return status.State == api.StateHalted || status.State == api.StateLive && status.Height >= r.getHeadHeight()
}

// PollUntil calls check until it reports true or fails, or until ctx ends.
func PollUntil(ctx context.Context, check func() (bool, error)) error {
	for {
		if isMet, err := check(); isMet || err != nil {
			return err
		}
		if !wait.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}
