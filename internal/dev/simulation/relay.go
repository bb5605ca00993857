package simulation

import (
	"cmp"

	"github.com/kaldera-market/kaldera/internal/core/replay"
	"github.com/kaldera-market/kaldera/ledger"
)

// queueRelayedBlocks treats blocks from a peer as a node's follower does: they join the queue of the
// stream, unless that has blocks of its own.
func (p *process) queueRelayedBlocks(blocks []*replay.VerifiedBlock) {
	current := cmp.Or(p.stream, p.relayStream)
	if len(blocks) == 0 || len(current.queue) > 0 {
		return
	}
	p.result.Counts["relayed_blocks"] += uint64(len(blocks))
	for _, block := range blocks {
		current.queue = append(current.queue, ledger.BlockUpdate{Encoded: block.Encoded()})
	}
	current.hasRelayedBlocks = true
	p.scheduleNextBlock(current)
}

// handleRefusedBlock reopens a stream whose branch a peer's blocks have replaced.
func (p *process) handleRefusedBlock(err error) {
	if p.stream == nil || !p.stream.hasRelayedBlocks {
		p.reportViolation("node %d refused a block of the ledger: %v", p.node.index, err)
		return
	}
	p.restartStream()
}

func (p *process) restartStream() {
	p.stream = nil
	p.relayStream = new(stream)
	p.updateStream()
}
