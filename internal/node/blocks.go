package node

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/controller"
	"github.com/kaldera-market/kaldera/internal/controller/delivery"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/internal/node/ledgerclient"
	"github.com/kaldera-market/kaldera/internal/node/peer"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

func (r *stepRunner) createFollower(verifier *replay.Verifier) *ledgerclient.Follower {
	shardKeys := r.keys
	if r.Config.IsGateway {
		shardKeys = nil
	}
	return r.Environment.NewFollower(r.ledger, ledgerclient.FollowerConfig{
		Verifier:              verifier,
		ProbeInterval:         time.Second,
		Logger:                r.Logger,
		ChainID:               r.genesis.ChainID,
		Profile:               r.genesis.Profile(),
		Keys:                  shardKeys,
		CheckIdentity:         func(info *ledger.Info) error { return CompareIdentity(r.genesis, info) },
		GetView:               r.getDeliveryView,
		HandleBlock:           r.handleBlock,
		HandleHead:            func(height uint64) { r.runStep(func() { r.observeLedgerHeight(height) }) },
		HandleFirstAnswer:     func() { r.runStep(r.controller.OpenStartHeight) },
		HandleInitialProbe:    func() { r.runStep(r.fixStartHeight) },
		HandleInitialFailure:  r.awaitLivePeer,
		HandleLeaderRoundTrip: func(roundTripMs uint64) { r.runStep(func() { r.controller.SetLeaderRoundTrip(roundTripMs) }) },
		HandleConnect: func() {
			r.runStep(r.controller.HandleLedgerConnect)
			r.afterLedgerConnect()
		},
		HandleReport: func(report delivery.Report) { r.runStep(func() { r.controller.HandleDeliveryReport(report) }) },
		SendMessage: func(message delivery.Message) {
			// An older peer can own a regional shard only by a collision of its shard.OwnerID, or just after a downgrade.
			if delivery.HasRegionalShard(message.Payload) && r.transport.GetProtocolVersion(message.To) < peer.RegionalShardProtocolVersion {
				return
			}
			// The blocks of a replaced branch would halt each peer that starts again on the agreed one.
			if !r.status.isHaltedByFinalFork() {
				r.transport.Send(message.To, append([]byte{peer.KindDelivery}, message.Payload...))
			}
		},
	})
}

// observeLedgerHeight passes on a height from the follower, whose epoch may have risen since. The caller is a step.
func (r *stepRunner) observeLedgerHeight(height uint64) {
	heights := r.follower.GetHeights()
	r.controller.ObserveLedgerHead(heights.Epoch, min(height, heights.Signed))
	if r.awaitedEndpointHeight != 0 && heights.Endpoint >= r.awaitedEndpointHeight && !r.status.hasBeenLive {
		r.awaitedEndpointHeight = 0
		r.controller.FixStartHeight()
	}
}

// handleBlock applies and signs a block, and only then passes it to the API and the snapshots. It holds
// blockMutex, so it may read the chain without the chain's lock.
func (r *stepRunner) handleBlock(ctx context.Context, verified *replay.VerifiedBlock, ledgerHeight uint64) (err error) {
	receiveTime := time.Now()
	if r.status.GetStatus().State == api.StateSyncing {
		r.catchUpMutex.Lock()
		defer r.catchUpMutex.Unlock()
	} else { // A syncing node sheds nothing, since its history would then need a second replay.
		r.gate.BeginBlock()
		defer func() { r.gate.EndBlock(verified.Source().Height < r.status.GetStatus().LedgerHeight) }()
	}
	r.blockMutex.Lock()
	defer r.blockMutex.Unlock()
	var block *event.Block
	var chain *replay.Chain
	var appliedTime time.Time
	r.runStep(func() {
		if ctx.Err() == nil { // Otherwise the block was meant for a chain that has been replaced.
			block, err = r.applyBlock(verified, ledgerHeight)
			chain, r.headReceiveTime, appliedTime = r.controller.Chain(), receiveTime, time.Now()
		}
	})
	if block == nil {
		return err
	}
	r.metrics.observeStage(stageSign, appliedTime)
	r.metrics.observeBlock(block, ledgerHeight, receiveTime)
	level, message := slog.LevelDebug, "applied a block"
	if len(verified.Encoded()) >= shard.GetBlockBytesMin(r.genesis.Profile()) && block.Height > ledger.ComputeFinalHeight(ledgerHeight) {
		level, message = slog.LevelInfo, "applied a large block"
	}
	r.Logger.Log(ctx, level, message, "height", block.Height, "operations", block.OperationCount, "bytes", len(verified.Encoded()),
		"sealed", len(block.Sealed), "executed", len(block.Executed), "state_hash", block.StateHash, "block_unix_ms", block.Source.TimestampMs,
		"received_unix_ms", receiveTime.UnixMilli(), "applied_unix_ms", appliedTime.UnixMilli(), "signed_unix_ms", time.Now().UnixMilli())
	r.afterBlock(chain, block, ledgerHeight)
	return nil
}

// applyBlock returns no event and no error for a block that the controller ignores.
func (r *stepRunner) applyBlock(verified *replay.VerifiedBlock, ledgerHeight uint64) (*event.Block, error) {
	r.observeLedgerHeight(ledgerHeight)
	if timeMs := int64(verified.Source().TimestampMs); r.startTime.UnixMilli() <= timeMs && timeMs <= time.Now().UnixMilli() {
		r.controller.ObserveCurrentBlock()
	}
	previousHeight := r.controller.Chain().Head().Height
	if previousHeight >= r.getHeightMax() || r.status.hasLostFrozenState() {
		return nil, nil
	}
	start := time.Now()
	block, err := r.chain.applyExclusively(func() (*event.Block, error) { return r.controller.ApplyBlock(verified) })
	if errors.Is(err, controller.ErrHalted) || errors.Is(err, controller.ErrReplayRequired) {
		return nil, nil
	}
	if block == nil {
		return nil, err
	}
	r.metrics.observeStage(stageApply, start)
	r.headsWriter.SetHeads(r.controller.GetHeads())
	if block.Height <= previousHeight {
		r.metrics.forks.Inc()
		r.Logger.Info("rolled back a fork", "height", block.Height, "depth", previousHeight-block.Height+1)
	}
	r.updatePeers()
	return block, nil
}

// replaceChain continues from chain. The caller is a step.
func (r *stepRunner) replaceChain(chain *replay.Chain) {
	r.controller.ReplaceChain(chain)
	r.chain.setChain(chain)
	r.follower.Restart()
	r.updatePeers()
}
