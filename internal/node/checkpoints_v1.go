package node

import (
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/node/config"
	"github.com/kaldera-market/kaldera/internal/node/snapshot"
	"github.com/kaldera-market/kaldera/protocol"
)

func getIntervalsV1(settings *config.Config) snapshot.Intervals {
	return snapshot.Intervals{Blocks: settings.Snapshot.IntervalBlocks, Operations: settings.Snapshot.IntervalOperations}
}

// warnOfIgnoredIntervals reports a setting of rules version 1 that differs from the parameter that has replaced it.
func (r *checkpointRecorder) warnOfIgnoredIntervals(state *exchange.State) {
	own, defaults := getIntervalsV1(r.Config), getIntervalsV1(config.NewDefault())
	parameters := state.Signers().Parameters()
	ignoresBlocks := own.Blocks != defaults.Blocks && own.Blocks != parameters[protocol.SnapshotIntervalBlocks]
	ignoresOperations := own.Operations != defaults.Operations && own.Operations != parameters[protocol.SnapshotIntervalOperations]
	if state.HasCheckpoints() && (ignoresBlocks || ignoresOperations) {
		r.Logger.Warn("the network's parameters have replaced snapshot.interval_blocks and snapshot.interval_operations; remove them")
	}
}
