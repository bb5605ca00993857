package proof

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/kaldera-market/kaldera/api"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Every error of a Verifier wraps one of these.
var (
	// ErrInvalid means that the input does not prove its claim.
	ErrInvalid = errors.New("invalid proof")
	// ErrStale means that the input proves a state that is not recent.
	ErrStale = errors.New("stale proof")
)

// Verifier verifies proofs about the exchange of one genesis. It is safe for concurrent use.
type Verifier struct {
	genesis *protocol.Genesis
	// getGenesisHash is lazy, since only balances need it.
	getGenesisHash func() ledger.Hash
}

// NewVerifier returns the Verifier of a valid genesis, which must come from a trusted source.
func NewVerifier(genesis *protocol.Genesis) *Verifier {
	return &Verifier{genesis: genesis, getGenesisHash: sync.OnceValue(genesis.ComputeHash)}
}

// VerifyCheckpoint checks that custody published checkpoint in a final block, and returns that block's header.
func (v *Verifier) VerifyCheckpoint(checkpoint protocol.Checkpoint, certificate *api.Certificate) (ledger.Header, error) {
	block, err := v.decodeFinalBlock(certificate)
	if err != nil {
		return ledger.Header{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	// Up to the start block, one key may have controlled the custody account.
	if start := v.genesis.Start.Height; checkpoint.Height < start || checkpoint.Height >= block.Height {
		return ledger.Header{}, fmt.Errorf("%w: checkpoint height is %d, expected at least the start height %d and below block %d",
			ErrInvalid, checkpoint.Height, start, block.Height)
	}
	data := protocol.EncodeCheckpointData(checkpoint)
	hasCheckpoint := func(transaction ledger.IncludedTransaction) bool {
		lastOperation := transaction.Operations[len(transaction.Operations)-1]
		return transaction.Sender == v.genesis.Custody.Address && bytes.Equal(lastOperation.Data, data)
	}
	if !slices.ContainsFunc(block.Transactions, hasCheckpoint) {
		return ledger.Header{}, fmt.Errorf("%w: no custody transaction in block %d has state hash %s for height %d",
			ErrInvalid, block.Height, checkpoint.StateHash, checkpoint.Height)
	}
	return block.Header, nil
}

// decodeFinalBlock relies on the ledger's rule that no fork replaces a block with FinalityDepth descendants.
func (v *Verifier) decodeFinalBlock(certificate *api.Certificate) (*ledger.Block, error) {
	if count := len(certificate.Descendants); count != ledger.FinalityDepth {
		return nil, fmt.Errorf("certificate has %d descendants, expected %d", count, ledger.FinalityDepth)
	}
	var parent ledger.Header
	for index, encoded := range append([][]byte{certificate.Block}, certificate.Descendants...) {
		header, err := ledger.VerifyHeader(encoded, v.genesis.ChainID, v.genesis.ProducerKey)
		if err != nil {
			return nil, err
		}
		if index > 0 && header.Parent != parent.ComputeHash(v.genesis.ChainID) {
			return nil, fmt.Errorf("block %d is not the child of block %d, which may be orphaned", header.Height, parent.Height)
		}
		parent = header
	}
	return ledger.DecodeBlock(certificate.Block)
}
