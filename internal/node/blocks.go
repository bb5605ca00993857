package node

import (
	"context"
	"errors"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
)

func (n *node) createFollower(verifier *replay.Verifier) *ledgerclient.Follower {
	return n.Environment.NewFollower(n.ledger, ledgerclient.FollowerConfig{
		Verifier:       verifier,
		ProbeInterval:  time.Second,
		Logger:         n.Logger,
		GetFinalHeight: func() uint64 { return n.getControllerStatus().Final.Height },
		HandleBlock:    n.handleBlock,
		HandleHead:     func(height uint64) { n.runStep(func() { n.controller.ObserveLedgerHeight(height) }) },
		HandleConnect:  func() { n.runStep(n.controller.HandleLedgerConnect) },
	})
}

// handleBlock applies and signs a block, and only then passes it to the API and the snapshots. It runs
// on the one goroutine that changes a chain, so it may read that chain without a lock.
func (n *node) handleBlock(ctx context.Context, verified *replay.VerifiedBlock, ledgerHeight uint64) (err error) {
	receiveTime := time.Now()
	if n.GetStatus().State == api.StateSyncing {
		n.catchUpMutex.Lock()
		defer n.catchUpMutex.Unlock()
	} else { // A syncing node sheds nothing, since its history would then need a second replay.
		n.gate.BeginBlock()
		defer func() { n.gate.EndBlock(verified.Source().Height < n.GetStatus().LedgerHeight) }()
	}
	var block *event.Block
	var chain *replay.Chain
	var appliedTime time.Time
	n.runStep(func() {
		if ctx.Err() == nil { // Otherwise the block was meant for a chain that has been replaced.
			block, err = n.applyBlock(verified, ledgerHeight)
			chain, n.headReceiveTime, appliedTime = n.controller.Chain(), receiveTime, time.Now()
		}
	})
	if block == nil {
		return err
	}
	n.metrics.observeStage(stageSign, appliedTime)
	n.metrics.observeBlock(block, ledgerHeight, receiveTime)
	n.Logger.Debug("applied a block", "height", block.Height, "operations", block.OperationCount,
		"sealed", len(block.Sealed), "executed", len(block.Executed), "state_hash", block.StateHash)
	n.server.PublishBlock(block)
	defer n.metrics.observeStage(stageCapture, time.Now())
	n.observeCheckpoints(chain, block, ledgerHeight)
	return nil
}

// applyBlock returns no event and no error for a block that the controller ignores.
func (n *node) applyBlock(verified *replay.VerifiedBlock, ledgerHeight uint64) (*event.Block, error) {
	n.controller.ObserveLedgerHeight(ledgerHeight)
	previousHeight := n.controller.Chain().Head().Height
	if n.savedHalt != nil && previousHeight >= n.savedHalt.HeadHeight {
		return nil, nil
	}
	start := time.Now()
	block, err := n.applyExclusively(verified)
	if errors.Is(err, controller.ErrHalted) || errors.Is(err, controller.ErrReplayRequired) {
		return nil, nil
	}
	if block == nil {
		return nil, err
	}
	n.metrics.observeStage(stageApply, start)
	if block.Height <= previousHeight {
		n.metrics.forks.Inc()
		n.Logger.Info("rolled back a fork", "height", block.Height, "depth", previousHeight-block.Height+1)
	}
	n.updatePeers()
	return block, nil
}

// replaceChain continues from chain. The caller is a step.
func (n *node) replaceChain(chain *replay.Chain) {
	n.chainMutex.Lock()
	n.controller.ReplaceChain(chain)
	n.chainMutex.Unlock()
	n.follower.Restart()
	n.updatePeers()
}
