package proof

import (
	"errors"
	"fmt"

	"github.com/kaldera-market/kaldera/ledger"
	"github.com/kaldera-market/kaldera/protocol"
)

// Every error of a Verifier wraps one of these.
var (
	// ErrInvalid means that the input does not prove its claim.
	ErrInvalid = errors.New("invalid proof")
	// ErrStale means that the input proves a state that is not recent.
	ErrStale = errors.New("stale proof")
	// ErrNoEVMEndpoint means that the network is on an EVM chain, and the Verifier is no result of WithEVMEndpoint.
	ErrNoEVMEndpoint = errors.New("a proof on an EVM chain needs an EVM endpoint")
	// ErrUnavailable means that the EVM endpoint has failed, or has not finalized a height of the input. A later attempt can succeed.
	ErrUnavailable = errors.New("the proof cannot be checked yet")
)

// Verifier verifies proofs about one network. It is safe for concurrent use.
type Verifier struct {
	network  *protocol.Network
	producer *ledger.ProducerKeys
	// loadHeight reads an EVM chain. It may be nil.
	loadHeight heightLoader
}

// NewVerifier returns the Verifier of a valid genesis, which must come from a trusted source.
func NewVerifier(genesis *protocol.Genesis) *Verifier {
	return newVerifier(genesis.DescribeNetwork())
}

func newVerifier(network *protocol.Network) *Verifier {
	return &Verifier{network: network, producer: ledger.NewProducerKeys(network.ProducerKey)}
}

// OpenNetwork returns the Verifier of the network with networkID, which must come from a trusted source.
// descriptor is that of any node's api.Network. With that node's signed head, networkID may also be the id of a later producer key,
// which trusts no earlier one, and the Verifier learns the handovers in that head.
func OpenNetwork(networkID ledger.Hash, descriptor []byte, signedHeads ...[]byte) (*Verifier, error) {
	network, err := protocol.DecodeNetwork(descriptor)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	firstID := network.ComputeID()
	for _, signedHead := range signedHeads {
		head, _ := ledger.DecodeHeader(signedHead) // Only the id vouches for a key.
		for index := 0; index < head.Handovers.Len() && network.ComputeID() != networkID; index++ {
			network.ProducerKey = head.Handovers.Get(index).Key
		}
	}
	if network.ComputeID() != networkID {
		return nil, fmt.Errorf("%w: the descriptor is that of network %s, expected %s", ErrInvalid, firstID, networkID)
	}
	verifier := newVerifier(network)
	for _, signedHead := range signedHeads {
		verifier.LearnHandovers(signedHead)
	}
	return verifier, nil
}

// Network returns the verified chain id, custody address and catalog. The caller must not modify it.
func (v *Verifier) Network() *protocol.Network { return v.network }

// GetHandovers returns the final handovers of the producer key that v has seen in any header. It refuses a retired key's header
// unless that precedes the handover. To keep that knowledge, store signedHeader and pass it to the next Verifier's LearnHandovers.
func (v *Verifier) GetHandovers() (handovers ledger.Handovers, signedHeader []byte) {
	return v.producer.GetFinal()
}

// LearnHandovers verifies signedHeader if that has handovers which v does not know. It ignores an invalid one.
func (v *Verifier) LearnHandovers(signedHeader []byte) {
	known, _ := v.GetHandovers()
	if header, err := ledger.DecodeHeader(signedHeader); err == nil && header.GetFinalHandovers().Len() > known.Len() {
		_, _ = v.VerifyHead(signedHeader)
	}
}

// VerifyHead returns the header of a block that the ledger's producer signed. The block may be old, or an orphan.
func (v *Verifier) VerifyHead(signedHeader []byte) (ledger.Header, error) {
	header, err := v.verifyHeaders(signedHeader)
	if err != nil {
		return ledger.Header{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return header, nil
}

// verifyChain returns the first of consecutive signed headers. No fork replaces a block with ledger.FinalityDepth descendants.
// It ignores what follows a signature, so an element may be a whole block.
func (v *Verifier) verifyChain(signedHeaders [][]byte) (ledger.Header, error) {
	if v.network.ProducerKey.IsZero() {
		return ledger.Header{}, errors.New("an EVM chain has no producer key, so no signed header proves anything")
	}
	var first, parent ledger.Header
	for index, encoded := range signedHeaders {
		header, err := ledger.VerifyHeader(encoded, v.network.ChainID, v.producer)
		switch {
		case err != nil:
			return ledger.Header{}, err
		case index == 0:
			first = header
		case header.Parent != parent.ComputeHash(v.network.ChainID):
			return ledger.Header{}, fmt.Errorf("block %d is not the child of block %d, which may be orphaned", header.Height, parent.Height)
		}
		parent = header
	}
	return first, nil
}

// verifyHeaders is verifyChain for headers without trailing bytes.
func (v *Verifier) verifyHeaders(signedHeaders ...[]byte) (ledger.Header, error) {
	for index, encoded := range signedHeaders {
		if expected := len(ledger.TrimSignedHeader(encoded)); len(encoded) != expected {
			return ledger.Header{}, fmt.Errorf("signed header %d has %d bytes, expected %d", index, len(encoded), expected)
		}
	}
	return v.verifyChain(signedHeaders)
}

// classifyError wraps ErrInvalid around err, unless the EVM endpoint is its cause.
func classifyError(err error) error {
	if err == nil || errors.Is(err, ErrUnavailable) || errors.Is(err, ErrNoEVMEndpoint) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrInvalid, err)
}
