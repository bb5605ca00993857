package scenario

import (
	"context"
	"errors"
	"net/http"

	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/ledgersim/service"
	"github.com/kaldera-market/kaldera/internal/util/wait"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/ledgerapi"
	"github.com/kaldera-market/kaldera/ledger/ledgerhttp"
)

// extendAttemptsMax bounds the elections, other than those that a trace causes, during one block.
const extendAttemptsMax = 5

// addLedgerLine records a fork or a fault of the ledger. Nothing of that kind may interrupt a split.
func (p *plan) addLedgerLine(line *workload.Line) error {
	isSplit := line.Op == workload.OpFork && forkModes[line.Mode] == ledgerapi.ForkSplit
	switch {
	case line.Op == workload.OpDestroyLedgerLeader && !p.hasLedgerReplicas:
		return errors.New(`the genesis needs "ledger_replicas":3 or 5`)
	case line.Block == p.lastSplitHeight, isSplit && line.Block <= p.lastLedgerLineHeight+uint64(line.Depth):
		return errors.New("a fork of mode split spans its block and the depth blocks before it, " +
			"which must start at block 1 or later and hold no other fork or fault of the ledger")
	case isSplit:
		p.splitDepthByHeight[line.Block-uint64(line.Depth)] = line.Depth
		p.lastSplitHeight = line.Block
	}
	p.lastLedgerLineHeight = line.Block
	return nil
}

// destroyLedgerLeader ends with the delay that a new leader with its own timer gives the submitters.
func (r *runner) destroyLedgerLeader(ctx context.Context) error {
	if err := r.cluster.DestroyLedgerLeader(ctx); err != nil {
		return err
	}
	if _, err := r.cluster.SaveManifest(); err != nil {
		return err
	}
	wait.Sleep(ctx, service.ResubmissionDelay)
	return r.waitForNextBlock(ctx)
}

// ExtendChain allows for an election, which an overloaded machine can cause. After one, only the head tells whether the
// request took effect.
func (l simulatedLedger) ExtendChain(ctx context.Context, depth uint64, mode ledgerapi.ForkMode) error {
	r := l.runner
	err := r.requestBlock(ctx, depth, mode)
	for range extendAttemptsMax {
		if refusal, found := errors.AsType[*ledgerhttp.StatusError](err); !found || refusal.StatusCode != http.StatusServiceUnavailable {
			break
		}
		var custody ledger.Account
		custody, err = r.cluster.Ledger.GetAccount(ctx, r.cluster.Network.Custody)
		if err == nil && custody.Height == r.getHeadHeight() {
			err = r.requestBlock(ctx, depth, mode)
		}
	}
	return err
}

func (r *runner) requestBlock(ctx context.Context, depth uint64, mode ledgerapi.ForkMode) error {
	if depth > 0 && mode != ledgerapi.ForkSplit {
		_, err := r.cluster.Ledger.Fork(ctx, int(depth), mode)
		return err
	}
	if splitDepth := r.plan.splitDepthByHeight[r.getHeadHeight()+1]; splitDepth > 0 {
		if err := r.cluster.Ledger.StartSplit(ctx, splitDepth); err != nil {
			return err
		}
	}
	_, err := r.cluster.Ledger.Step(ctx)
	return err
}

// hasCompetingBranch reports whether a split has two blocks at height, so that neither need reach a threshold.
func (p *plan) hasCompetingBranch(height uint64) bool {
	return p.splitDepthByHeight[height] > 0 || p.splitDepthByHeight[height-1] > 1
}
