package consensus_test

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/kaldera-market/kaldera/internal/ledgersim/replication/consensus"
	"github.com/kaldera-market/kaldera/ledger"
)

// ledgerBlock is a signed block of the simulated ledger. It is immutable.
type ledgerBlock struct {
	consensus.Block
	parent *ledgerBlock
}

var firstLedgerBlock = &ledgerBlock{}

func (b *ledgerBlock) buildChild(epoch, timestampMs uint64, content string) *ledgerBlock {
	ref := ledger.BlockRef{Height: b.Height + 1, Hash: sha256.Sum256(fmt.Append(b.Hash[:], epoch, timestampMs, content))}
	return &ledgerBlock{consensus.Block{BlockRef: ref, Epoch: max(epoch, b.Epoch), TimestampMs: timestampMs}, b}
}

func (b *ledgerBlock) findAncestor(height uint64) *ledgerBlock {
	for b.Height > height {
		b = b.parent
	}
	return b
}

func (b *ledgerBlock) getFinal() *ledgerBlock {
	return b.findAncestor(ledger.ComputeFinalHeight(b.Height))
}

func (b *ledgerBlock) hasAncestor(other *ledgerBlock) bool {
	return b.findAncestor(other.Height).Hash == other.Hash
}

// buildCompetitor returns the other branch of a split, which replaces b and its ancestors up to depth blocks in all.
func (b *ledgerBlock) buildCompetitor(depth, epoch uint64) *ledgerBlock {
	competitor := b.findAncestor(b.Height - min(depth, b.Height))
	for competitor.Height < b.Height {
		competitor = competitor.buildChild(epoch, b.TimestampMs, b.Hash.String())
	}
	return competitor
}

func (b *ledgerBlock) listHeads() (heads consensus.Heads) {
	for ; b != nil && len(heads) <= ledger.FinalityDepth; b = b.parent {
		heads = append(heads, b.Block)
	}
	slices.Reverse(heads)
	return heads
}

// applyCommand returns the head after a command of process.proposeIfDue. A command with a depth is a fork, or ends a split.
func (b *ledgerBlock) applyCommand(command []byte) *ledgerBlock {
	var depth, epoch, timestampMs uint64
	if _, err := fmt.Sscan(string(command), &depth, &epoch, &timestampMs); err != nil {
		return b // The entry is empty.
	}
	epoch = max(epoch, b.Epoch)
	return b.buildCompetitor(depth, epoch).buildChild(epoch, timestampMs, string(command))
}

func (d *disk) getHead() *ledgerBlock { return d.chain[len(d.chain)-1].head }

func (p *process) ListHeads() consensus.Heads { return p.disk.getHead().listHeads() }

func (p *process) LoadChain(tail []*raftpb.Entry) (consensus.Chain, error) {
	head := p.disk.getHead()
	for _, entry := range tail {
		head = head.applyCommand(entry.Data)
	}
	findHash := func(height uint64) (ledger.Hash, error) { return head.findAncestor(height).Hash, nil }
	return consensus.Chain{Head: head.Block, FindHash: findHash, Custody: p.custody, ExpectsCustody: p.expectsCustody}, nil
}
