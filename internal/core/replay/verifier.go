package replay

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/internal/core/exchange"
	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/ledger/shard"
	"github.com/kaldera-market/kaldera/protocol"
)

// decodedOperationBytes is about the memory of a decoded transaction with one operation.
const decodedOperationBytes = 200

// ErrInvalidBlock means that the input is not a block signed by the producer.
var ErrInvalidBlock = errors.New("invalid block")

// Verifier does the work on a block that needs no state. It is safe for concurrent use, also while a
// Chain applies earlier blocks.
type Verifier struct {
	genesis  *protocol.Genesis
	producer *ledger.ProducerKeys
}

// NewVerifier returns the Verifier for the chains of genesis.
func NewVerifier(genesis *protocol.Genesis) (*Verifier, error) {
	return NewSharedVerifier(genesis, ledger.NewProducerKeys(genesis.ProducerKey))
}

// NewSharedVerifier is NewVerifier with keys that the caller also uses, and that may know the ledger's handovers already.
func NewSharedVerifier(genesis *protocol.Genesis, producer *ledger.ProducerKeys) (*Verifier, error) {
	if _, err := ledger.NewVerifier(genesis.ProducerKey); err != nil {
		return nil, fmt.Errorf("invalid genesis: producer_key %s: %w", genesis.ProducerKey, err)
	}
	return &Verifier{genesis, producer}, nil
}

// VerifiedBlock is a decoded block that the producer signed. Only a Verifier creates one. Two chains
// must not apply the same VerifiedBlock concurrently.
type VerifiedBlock struct {
	prepared  exchange.PreparedBlock
	encoded   []byte
	sizeBytes int
}

// Source returns the ledger's block, which the caller must not modify.
func (b *VerifiedBlock) Source() *ledger.Block { return b.prepared.Source }

// Encoded returns the input of VerifyBlock, which the caller must not modify.
func (b *VerifiedBlock) Encoded() []byte { return b.encoded }

// EstimateBytes returns the memory that b retains.
func (b *VerifiedBlock) EstimateBytes() int { return b.sizeBytes }

// VerifyHeader is ledger.VerifyHeader with the chain id and the producer of the genesis.
func (v *Verifier) VerifyHeader(encoded []byte) (ledger.Header, error) {
	return ledger.VerifyHeader(encoded, v.genesis.ChainID, v.producer)
}

// VerifyManifest is manifest.Verify with the chain id and the producer of the genesis.
func (v *Verifier) VerifyManifest(manifest *shard.Manifest) (ledger.Header, error) {
	return manifest.Verify(v.genesis.ChainID, v.producer)
}

// VerifyBlock decodes a block, or returns an error that wraps ErrInvalidBlock. It checks the signature
// before it reads the body. The result aliases encoded.
func (v *Verifier) VerifyBlock(encoded []byte) (*VerifiedBlock, error) {
	if _, err := v.VerifyHeader(encoded); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	return v.prepareBlock(encoded)
}

// prepareBlock checks the body against the header, which the caller has authenticated.
func (v *Verifier) prepareBlock(encoded []byte) (*VerifiedBlock, error) {
	block, err := ledger.DecodeBlock(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalidBlock, err)
	}
	sizeBytes := len(encoded) + block.CountOperations()*decodedOperationBytes
	return &VerifiedBlock{exchange.PrepareBlock(block, v.genesis.Custody.Address), encoded, sizeBytes}, nil
}
