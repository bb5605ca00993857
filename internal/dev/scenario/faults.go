package scenario

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/kaldera-market/kaldera/internal/dev/devnet"
	"github.com/kaldera-market/kaldera/internal/dev/fault"
	"github.com/kaldera-market/kaldera/internal/dev/faulty"
	"github.com/kaldera-market/kaldera/internal/dev/workload"
	"github.com/kaldera-market/kaldera/internal/util/wait"
)

// The modes of a misbehave line. Without a mode the nodes become honest again.
const (
	modeWrongSignatures = "wrong_signatures"
	modeWrongHashes     = "wrong_hashes"
	modeBadSnapshots    = "bad_snapshots"
	modeSilent          = "silent"
)

var misbehaviors = map[string]fault.Settings{
	"":                  {},
	modeWrongSignatures: {WrongSignatures: true},
	modeWrongHashes:     {WrongHashes: true},
	modeBadSnapshots:    {BadSnapshots: true},
	modeSilent:          {Silent: true},

	string(faulty.WithheldShards): {Shards: faulty.WithheldShards},
	string(faulty.WrongShards):    {Shards: faulty.WrongShards},
	string(faulty.ReplayedShards): {Shards: faulty.ReplayedShards},
}

// applyLine performs the part of a line that is neither a transaction of the trace nor a fork.
func (r *runner) applyLine(ctx context.Context, line *workload.Line, record *blockRecord) error {
	switch line.Op {
	case workload.OpUnbond, workload.OpListToken, workload.OpCloseVenue, workload.OpFork:
		return nil
	case workload.OpPrice:
		if !line.IsValidPrice() {
			r.submitter.skipLine(line, "the market is unknown or the price is out of range")
		}
		return nil
	case workload.OpBond:
		return r.startNewNode(line.Node)
	case workload.OpReplaceKey:
		return r.replaceKeys(line, line.Node)
	case workload.OpLoseKey:
		return r.replaceKeys(line, line.Nodes...)
	case workload.OpPartition, workload.OpHeal:
		return r.setPartition(line.Sides)
	case workload.OpRestartLedger:
		return r.restartLedger(ctx, r.scaleDelay(line.DelayMs), record)
	case workload.OpDestroyLedgerLeader:
		return r.destroyLedgerLeader(ctx)
	case workload.OpHoldCustody, workload.OpReleaseCustody:
		return r.base.SetHold(ctx, line.Op == workload.OpHoldCustody)
	case workload.OpReplayCustody:
		return r.replayCustody(ctx, record)
	case workload.OpSteal:
		return r.submitTheft(ctx, line)
	case workload.OpFiller, workload.OpDownload:
		return r.load.applyLine(ctx, line)
	case workload.OpExpect:
		r.report.Expectations = append(r.report.Expectations, newExpectation(line))
		return nil
	case workload.OpRestart:
		return r.restartNodes(r.selectNodes(line, line.Nodes...)...)
	default:
		return devnet.RunOnNodes(r.selectNodes(line, line.Nodes...), func(node *devnet.Node) error {
			return r.injectFault(node, line)
		})
	}
}

// selectNodes returns the distinct nodes of a line. A line that names an unknown node applies to
// the others and counts as skipped.
func (r *runner) selectNodes(line *workload.Line, indexes ...int) (selected []*devnet.Node) {
	for _, index := range slices.Compact(slices.Sorted(slices.Values(indexes))) {
		if index >= len(r.cluster.Nodes()) {
			r.submitter.skipLine(line, fmt.Sprintf("node %d does not exist", index))
			break
		}
		selected = append(selected, r.cluster.Nodes()[index])
	}
	return selected
}

func (r *runner) injectFault(node *devnet.Node, line *workload.Line) error {
	switch line.Op {
	case workload.OpKill:
		node.Kill()
	case workload.OpPause:
		node.Pause()
	case workload.OpResume:
		node.Resume()
	case workload.OpWipe:
		return node.WipeData()
	case workload.OpBackUp:
		return node.BackUpData()
	case workload.OpRestore:
		return node.RestoreData()
	case workload.OpCorrupt:
		return node.CorruptData()
	default:
		return node.UpdateFaults(func(settings *fault.Settings) { r.updateSettings(settings, line) })
	}
	return nil
}

func (r *runner) updateSettings(settings *fault.Settings, line *workload.Line) {
	switch line.Op {
	case workload.OpSlow:
		settings.BlockDelayMs = uint64(r.scaleDelay(line.DelayMs).Round(time.Millisecond).Milliseconds())
	case workload.OpDisconnectLedger, workload.OpReconnectLedger:
		settings.LedgerDisconnected = line.Op == workload.OpDisconnectLedger
	case workload.OpFillDisk, workload.OpFreeDisk:
		settings.DiskFull = line.Op == workload.OpFillDisk
	case workload.OpMisbehave:
		mode := misbehaviors[line.Mode]
		settings.WrongSignatures, settings.WrongHashes = mode.WrongSignatures, mode.WrongHashes
		settings.BadSnapshots, settings.Silent, settings.Shards = mode.BadSnapshots, mode.Silent, mode.Shards
	}
}

func (r *runner) restartNodes(nodes ...*devnet.Node) error {
	for _, node := range nodes {
		r.availability.isUnavailable[node] = true
	}
	r.startedNodes = append(r.startedNodes, nodes...)
	return devnet.RunOnNodes(nodes, (*devnet.Node).Restart)
}

func (r *runner) startNewNode(index int) error {
	if err := r.cluster.AddNodes(index + 1); err != nil {
		return err
	}
	if node := r.cluster.Nodes()[index]; !node.HasStarted() {
		return r.restartNodes(node)
	}
	return nil
}

// replaceKeys restarts nodes with new keys. For a lose_key line it deletes their data too.
func (r *runner) replaceKeys(line *workload.Line, indexes ...int) error {
	nodes := r.selectNodes(line, indexes...)
	for _, node := range nodes {
		key := r.cluster.Network.DeriveReplacementKey(&workload.Line{Block: line.Block, Node: node.Index})
		r.signingKeys[key.PublicKey()] = key
		if err := node.ReplaceKey(key); err != nil {
			return err
		}
	}
	if line.Op == workload.OpLoseKey {
		if err := devnet.RunOnNodes(nodes, (*devnet.Node).WipeData); err != nil {
			return err
		}
	}
	if err := r.saveBlockedPeers(); err != nil {
		return err
	}
	return r.restartNodes(nodes...)
}

func (r *runner) setPartition(sides [][]int) error {
	r.availability.setSides(sides)
	return r.saveBlockedPeers()
}

// saveBlockedPeers makes each node enforce the partition against its peers' present keys.
func (r *runner) saveBlockedPeers() error {
	return devnet.RunOnNodes(r.cluster.Nodes(), func(node *devnet.Node) error {
		return node.UpdateFaults(func(settings *fault.Settings) {
			settings.BlockedPeers = nil
			for _, peer := range r.cluster.Nodes() {
				if !r.availability.canReach(node, peer) {
					settings.BlockedPeers = append(settings.BlockedPeers, peer.SigningKey.PublicKey())
				}
			}
		})
	})
}

// restartLedger kills the ledger for downtime. As on a ledger with its own timer, the next block
// follows one interval after the restart.
func (r *runner) restartLedger(ctx context.Context, downtime time.Duration, record *blockRecord) error {
	r.cluster.KillLedger()
	if !wait.Sleep(ctx, downtime) {
		return ctx.Err()
	}
	if err := r.cluster.StartLedger(ctx); err != nil {
		return err
	}
	record.isOutage = true
	r.producedAt = time.Now()
	return r.waitForNextBlock(ctx)
}
