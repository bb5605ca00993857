package consensus

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
)

// ErrLostBlocks is wrapped by the errors that name a published block which a Chain lacks.
var ErrLostBlocks = errors.New("the ledger's directory lacks published blocks")

// Block is what the decisions need of a header that the producer has signed.
type Block struct {
	ledger.BlockRef
	Epoch       uint64           `json:"epoch"`
	TimestampMs uint64           `json:"timestamp_ms"`
	Handovers   ledger.Handovers `json:"handovers,omitempty"`
}

// NewBlock returns the Block of header, whose hash is hash.
func NewBlock(header *ledger.Header, hash ledger.Hash) Block {
	return Block{ledger.BlockRef{Height: header.Height, Hash: hash}, header.GetEpoch(), header.TimestampMs, header.Handovers}
}

// Heads holds the newest blocks of a node, a mirror or a replica. Each is the parent of the next, and there are at most
// ledger.FinalityDepth + 1.
type Heads []Block

func (h Heads) getLast() (last Block) {
	if len(h) > 0 {
		last = h[len(h)-1]
	}
	return last
}

// Chain is the chain that a replica has once its whole log is applied.
type Chain struct {
	Head Block
	// FindHash returns the hash of the block at a height up to the head's.
	FindHash func(height uint64) (ledger.Hash, error)
	// Custody is the account whose seats must report, or nil. It has an Authority.
	Custody *ledger.Account
	// ExpectsCustody is set if a later block may have created Custody. A nil Custody then does not show that the ledger has no signers.
	ExpectsCustody bool
}

// waiveReports lets a proposal of c pass without the support of any seat.
func (c *Chain) waiveReports() { c.Custody, c.ExpectsCustody = nil, false }

// CheckHeads wraps ErrLostBlocks if heads prove that c lacks a published block. Otherwise isContained reports whether c
// reaches the last of heads and has the first.
//
// A conflicting block proves nothing without ledger.FinalityDepth descendants, because anybody may have saved an orphan.
// Nor does a block of an earlier epoch than the head: that epoch began without it, by reports or by an operator's decision.
// Nor does a conflict by a key before the head's, whose copies may no longer be guarded.
func (c Chain) CheckHeads(heads Heads) (isContained bool, _ error) {
	last := heads.getLast()
	if cmp.Or(cmp.Compare(last.Epoch, c.Head.Epoch), cmp.Compare(last.Height, c.Head.Height)) > 0 {
		return false, c.buildObjection(heads, fmt.Sprintf("block %d of epoch %d is signed, and the chain ends at block %d of epoch %d",
			last.Height, last.Epoch, c.Head.Height, c.Head.Epoch))
	}
	if len(heads) == 0 || last.Height > c.Head.Height {
		return false, nil
	}
	hash, err := c.FindHash(heads[0].Height)
	if err != nil {
		return false, err
	}
	if hash != heads[0].Hash && len(heads) > ledger.FinalityDepth && last.Epoch == c.Head.Epoch && last.Handovers.Len() >= c.Head.Handovers.Len() {
		return false, c.buildObjection(heads, fmt.Sprintf("another block %d is signed and final", heads[0].Height))
	}
	return hash == heads[0].Hash, nil
}

// buildObjection wraps a *lossError, also if the chain is unreadable.
func (c Chain) buildObjection(heads Heads, evidence string) error {
	var blocks []ledger.BlockRef
	for _, block := range heads {
		blocks = append(blocks, block.BlockRef)
	}
	loss, err := c.ComputeLoss(heads.getLast().Height, blocks)
	return errors.Join(&lossError{evidence, loss}, err)
}
