package replay

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/internal/core/registry"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// checkpointCountMax is the number of recent heights whose checkpoint a Chain keeps.
const checkpointCountMax = 256

// The errors that ApplyVerified wraps.
var (
	// ErrKnownBlock means that the block is already applied, or is older than every kept checkpoint.
	ErrKnownBlock = errors.New("block is already applied")
	// ErrGap means that blocks between the head and this one are missing.
	ErrGap = errors.New("block is ahead of the chain")
	// ErrUnknownParent means that the block continues a branch whose earlier blocks are missing.
	ErrUnknownParent = errors.New("block has an unknown parent")
	// ErrFinalFork means that the producer signed a block that conflicts with a final one.
	ErrFinalFork = errors.New("ledger forked a final block")
	// ErrUpgradeRequired means that the block uses rules that this software does not implement.
	ErrUpgradeRequired = registry.ErrUpgradeRequired
	// ErrInvariantViolated means that the block led to an impossible state. The head is then its parent.
	ErrInvariantViolated = exchange.ErrInvariantViolated
)

// Chain is the exchange state at the head of a verified chain of blocks. Apply and ApplyVerified need
// exclusive access; any number of calls of the other methods may run concurrently.
type Chain struct {
	genesis  *protocol.Genesis
	verifier *Verifier
	state    *exchange.State
	// checkpoints holds height h at index h % checkpointCountMax, from oldestHeight to the head.
	checkpoints  [checkpointCountMax]protocol.Checkpoint
	oldestHeight uint64
}

// New returns the chain whose head is the start block of genesis.
func New(genesis *protocol.Genesis) (*Chain, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	return newChain(genesis, exchange.New(genesis))
}

// Restore returns the chain whose head is the block of an untrusted snapshot, and treats that block
// as final. The caller must compare Head with a checkpoint that it trusts.
func Restore(genesis *protocol.Genesis, snapshot []byte) (*Chain, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	state, err := exchange.Restore(genesis, snapshot)
	if err != nil {
		return nil, err
	}
	return newChain(genesis, state)
}

func newChain(genesis *protocol.Genesis, state *exchange.State) (*Chain, error) {
	verifier, err := NewVerifier(genesis)
	if err != nil {
		return nil, err
	}
	chain := &Chain{genesis: genesis, verifier: verifier, state: state, oldestHeight: state.Checkpoint().Height}
	chain.recordHead()
	return chain, nil
}

func (c *Chain) recordHead() {
	head := c.Head()
	c.checkpoints[head.Height%checkpointCountMax] = head
	if head.Height-c.oldestHeight == checkpointCountMax {
		c.oldestHeight++
	}
}

// Apply is Verifier.VerifyBlock followed by ApplyVerified.
func (c *Chain) Apply(encoded []byte) (*event.Block, error) {
	verified, err := c.verifier.VerifyBlock(encoded)
	if err != nil {
		return nil, err
	}
	return c.ApplyVerified(verified)
}

// ApplyVerified makes a block the head, first rolling back the non-final blocks that it replaces. The
// block must come from a Verifier of the same genesis. No error but ErrInvariantViolated changes anything.
func (c *Chain) ApplyVerified(verified *VerifiedBlock) (*event.Block, error) {
	block := verified.Source()
	hash := block.ComputeHash(c.genesis.ChainID)
	if err := c.checkAncestry(&block.Header, hash); err != nil {
		return nil, err
	}
	// No upgrade can be required after a rollback: whether a height needs an upgrade depends only on
	// the parent state, which has had a child applied before.
	for c.Head().Height >= block.Height {
		c.state.Rollback()
	}
	events, err := c.state.Apply(verified.prepared, hash)
	if err != nil {
		return nil, err
	}
	c.recordHead()
	return events, nil
}

// checkAncestry returns an error unless header is a new child of the final block or of a later one.
func (c *Chain) checkAncestry(header *ledger.Header, hash ledger.Hash) error {
	height, headHeight, finalHeight := header.Height, c.Head().Height, c.Final().Height
	applied, _ := c.GetCheckpoint(height)
	switch {
	case height > headHeight+1:
		return fmt.Errorf("%w: height is %d, expected at most %d", ErrGap, height, headHeight+1)
	case height < c.oldestHeight || applied.BlockHash == hash:
		return fmt.Errorf("%w: height %d", ErrKnownBlock, height)
	case height <= finalHeight:
		return fmt.Errorf("%w: block %d is %s, but the ledger now has %s", ErrFinalFork, height, applied.BlockHash, hash)
	}
	switch parent, _ := c.GetCheckpoint(height - 1); {
	case parent.BlockHash == header.Parent:
		return nil
	case parent.Height == finalHeight:
		return fmt.Errorf("%w: block %d is %s, but the ledger now has %s",
			ErrFinalFork, parent.Height, parent.BlockHash, header.Parent)
	default:
		return fmt.Errorf("%w: block %d names %s, expected %s", ErrUnknownParent, height, header.Parent, parent.BlockHash)
	}
}

// Head returns the checkpoint of the latest block.
func (c *Chain) Head() protocol.Checkpoint { return c.state.Checkpoint() }

// Final returns the checkpoint of the latest final block. Its height never decreases.
func (c *Chain) Final() protocol.Checkpoint {
	return c.checkpoints[c.state.FinalHeight()%checkpointCountMax]
}

// GetCheckpoint returns the checkpoint at height, if that is one of the recent heights up to the head.
func (c *Chain) GetCheckpoint(height uint64) (protocol.Checkpoint, bool) {
	if height < c.oldestHeight || height > c.Head().Height {
		return protocol.Checkpoint{}, false
	}
	return c.checkpoints[height%checkpointCountMax], true
}

// State returns the state at the head, for reading. Apply modifies it in place.
func (c *Chain) State() *exchange.State { return c.state }

// Verifier returns a Verifier of the chain's genesis.
func (c *Chain) Verifier() *Verifier { return c.verifier }

// Genesis returns the genesis of the chain, which the caller must not modify.
func (c *Chain) Genesis() *protocol.Genesis { return c.genesis }
