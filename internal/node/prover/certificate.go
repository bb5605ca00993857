package prover

import (
	"encoding/json"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/internal/core/event"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Certificate is a final block in which custody published checkpoints. It is immutable.
type Certificate struct {
	Checkpoints []protocol.Checkpoint
	// height is that of the block, and batchIDs is indexed like Checkpoints.
	height   uint64
	batchIDs []ledger.Hash
	// Encode returns the JSON form of the api.Certificate of the element of Checkpoints at height. It encodes a block only once.
	Encode func(height uint64) ([]byte, error)
}

// Certifier finds the certificates in a sequence of applied blocks. The zero value is ready for use.
type Certifier struct {
	// nonFinal holds consecutive blocks up to the head.
	nonFinal []nonFinalBlock
}

type nonFinalBlock struct {
	source      *ledger.Block
	hash        ledger.Hash
	checkpoints []protocol.Checkpoint
	// batchIDs is indexed like checkpoints.
	batchIDs []ledger.Hash
}

// ObserveBlock returns the certificate of the block that head makes final. It has no checkpoints if there is none.
func (c *Certifier) ObserveBlock(head *event.Block) Certificate {
	added := nonFinalBlock{source: head.Source, hash: head.BlockHash}
	for _, batch := range head.Executed {
		if !batch.Checkpoint.IsZero() {
			added.checkpoints, added.batchIDs = append(added.checkpoints, batch.Checkpoint), append(added.batchIDs, batch.ID)
		}
	}
	parentIndex := slices.IndexFunc(c.nonFinal, func(block nonFinalBlock) bool { return block.hash == head.Source.Parent })
	c.nonFinal = append(c.nonFinal[:parentIndex+1], added)
	if len(c.nonFinal) <= ledger.FinalityDepth {
		return Certificate{}
	}
	final := c.nonFinal[0]
	c.nonFinal = slices.Delete(c.nonFinal, 0, 1)
	if !final.source.Origin.IsZero() {
		return Certificate{Checkpoints: final.checkpoints, height: final.source.Height, batchIDs: final.batchIDs, Encode: final.encodeEVMCertificate}
	}
	var descendants [][]byte
	for _, block := range c.nonFinal {
		descendants = append(descendants, block.source.EncodeHeader())
	}
	encodeBlock := sync.OnceValues(func() ([]byte, error) {
		return json.Marshal(api.Certificate{Block: final.source.Encode(), Descendants: descendants})
	})
	return Certificate{Checkpoints: final.checkpoints, height: final.source.Height, batchIDs: final.batchIDs, Encode: func(uint64) ([]byte, error) { return encodeBlock() }}
}

func (b nonFinalBlock) encodeEVMCertificate(height uint64) ([]byte, error) {
	batchID := b.batchIDs[slices.IndexFunc(b.checkpoints, func(checkpoint protocol.Checkpoint) bool { return checkpoint.Height == height })]
	return json.Marshal(api.Certificate{EVM: &api.EVMCertificate{Height: b.source.Height, BatchID: batchID}})
}
