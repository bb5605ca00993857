package delivery

import (
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
)

// HandlePushedBlock stores a block that the runtime has shown to be final on the ledger's present branch. Its parent must be stored.
// It does not count as progress of the own stream, so the routes through peers stay in use. It may return ErrHeightNotOpen.
func (e *Engine) HandlePushedBlock(encoded []byte) error {
	header, err := ledger.DecodeHeader(encoded)
	switch {
	case err != nil:
		return err
	case header.Height > e.store.heightMax:
		return ErrHeightNotOpen
	case e.store.chain[header.Height-1] != header.Parent && e.store.findEntry(header.Height-1, header.Parent) == nil:
		return fmt.Errorf("the parent %s of pushed block %d is not stored", header.Parent, header.Height)
	}
	return e.addUpdate(shard.Update{Block: encoded}, false)
}
