package exchange

import "github.com/kaldera-market/kaldera/protocol"

// IsCheckpointHeight reports whether the next block publishes this state's checkpoint even if it has nothing to pay.
// Nodes take snapshots and prove balances only at such heights.
func (s *summary) IsCheckpointHeight() bool {
	parameters, height := s.registry.Parameters(), s.checkpoint.Height
	return s.HasCheckpoints() &&
		(height%parameters[protocol.CheckpointIntervalBlocks] == 0 || height%parameters[protocol.SnapshotIntervalBlocks] == 0) &&
		height > 0
}

// getParentCheckpoint returns the checkpoint that this block's batches carry, and whether it needs a batch.
func (x *executor) getParentCheckpoint() (checkpoint protocol.Checkpoint, isDue bool) {
	if !x.HasCheckpoints() {
		return protocol.Checkpoint{}, false
	}
	parent := &x.undo.summary
	return parent.checkpoint, parent.IsCheckpointHeight()
}
