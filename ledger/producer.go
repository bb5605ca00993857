package ledger

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// Producer finds the key that must have signed a header. A PublicKey accepts every key that it has handed over to, and remembers
// nothing. *ProducerKeys also refuses a key that it has seen retire.
type Producer interface {
	// SelectKey verifies handovers, and returns the key after the last.
	SelectKey(chainID ChainID, handovers Handovers) (SignatureChecker, error)
	// SelectHeaderKey is SelectKey for the handovers of header, and for what belongs to its block.
	SelectHeaderKey(chainID ChainID, header *Header) (SignatureChecker, error)
	// GetFirstKey returns the key from which the handovers start. As a Producer, it also accepts retired keys.
	GetFirstKey() PublicKey
	// recordHeader follows the verification of header, which starts encoded.
	recordHeader(header *Header, encoded []byte)
}

// SelectKey implements Producer. k is the ledger's first key, or a later one, which then vouches for the handovers before it.
func (k PublicKey) SelectKey(chainID ChainID, handovers Handovers) (SignatureChecker, error) {
	firstIndex, key := 0, k
	if index, found := handovers.FindKey(k); found {
		firstIndex = index + 1
	}
	for index := firstIndex; index < handovers.Len(); index++ {
		handover := handovers.Get(index)
		if chainID.IsEVM() || !key.Verify(handover.computeDigest(chainID), handover.Signature) {
			return nil, fmt.Errorf("the handover to key %s is not signed by producer %s of chain %q", handover.Key, key, chainID)
		}
		key = handover.Key
	}
	return key, nil
}

// SelectHeaderKey implements Producer.
func (k PublicKey) SelectHeaderKey(chainID ChainID, header *Header) (SignatureChecker, error) {
	return k.SelectKey(chainID, header.Handovers)
}

// GetFirstKey implements Producer.
func (k PublicKey) GetFirstKey() PublicKey { return k }

func (PublicKey) recordHeader(*Header, []byte) {}

// ProducerKeys is the Producer of one chain that learns each final handover from the headers that it verifies. It is safe for concurrent use.
type ProducerKeys struct {
	firstKey PublicKey
	// selected spares the headers of one key the verification of their handovers.
	selected atomic.Pointer[selectedKey]
	// mutex serializes the changes of final.
	mutex sync.Mutex
	final atomic.Pointer[finalHandovers]
}

type selectedKey struct {
	handovers Handovers
	verifier  Verifier
}

type finalHandovers struct {
	handovers Handovers
	// proof is the signed header that has shown them to be final.
	proof []byte
}

// NewProducerKeys returns the ProducerKeys that trust firstKey.
func NewProducerKeys(firstKey PublicKey) *ProducerKeys {
	keys := &ProducerKeys{firstKey: firstKey}
	keys.final.Store(new(finalHandovers))
	return keys
}

// GetFirstKey implements Producer.
func (p *ProducerKeys) GetFirstKey() PublicKey { return p.firstKey }

// GetFinal returns the final handovers that p has seen, and a signed header that teaches them to another ProducerKeys.
// The caller must not modify proof.
func (p *ProducerKeys) GetFinal() (handovers Handovers, proof []byte) {
	final := p.final.Load()
	return final.handovers, final.proof
}

// SelectKey implements Producer. It refuses handovers that end at a retired key. It accepts another sequence of them through
// the present key: a ledger that has abandoned its handover to that key repeats it.
func (p *ProducerKeys) SelectKey(chainID ChainID, handovers Handovers) (SignatureChecker, error) {
	if final, _ := p.GetFinal(); final.Len() > 0 {
		last := final.GetLast()
		if _, found := handovers.FindKey(last.Key); !found {
			return nil, fmt.Errorf("key %s is retired or unknown: key %s has produced since block %d", handovers.GetKey(p.firstKey), last.Key, last.Height)
		}
		// verifyHandovers lets p.firstKey vouch for all handovers up to one to itself, and that key may have leaked.
		if _, err := last.Key.SelectKey(chainID, handovers); err != nil {
			return nil, err
		}
	}
	return p.verifyHandovers(chainID, handovers)
}

// SelectHeaderKey implements Producer. It accepts a retired key only for a header that precedes its handover in every respect.
func (p *ProducerKeys) SelectHeaderKey(chainID ChainID, header *Header) (SignatureChecker, error) {
	if final, _ := p.GetFinal(); final.Len() > header.Handovers.Len() && final.StartsWith(header.Handovers) {
		next := final.Get(header.Handovers.Len())
		if header.Height < next.Height && header.GetEpoch() <= uint64(next.Epoch) && header.TimestampMs <= next.TimestampMs {
			return p.verifyHandovers(chainID, header.Handovers)
		}
	}
	return p.SelectKey(chainID, header.Handovers)
}

func (p *ProducerKeys) verifyHandovers(chainID ChainID, handovers Handovers) (SignatureChecker, error) {
	if selected := p.selected.Load(); selected != nil && selected.handovers == handovers {
		return selected.verifier, nil
	}
	if _, err := p.firstKey.SelectKey(chainID, handovers); err != nil {
		return nil, err
	}
	key := handovers.GetKey(p.firstKey)
	verifier, err := NewVerifier(key)
	if err != nil {
		return nil, fmt.Errorf("producer key %s: %w", key, err)
	}
	p.selected.Store(&selectedKey{handovers, verifier})
	return verifier, nil
}

func (p *ProducerKeys) recordHeader(header *Header, encoded []byte) {
	shown := header.GetFinalHandovers()
	if final, _ := p.GetFinal(); !supersedesHandovers(shown, final) {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if final, _ := p.GetFinal(); supersedesHandovers(shown, final) {
		p.final.Store(&finalHandovers{shown, slices.Clone(TrimSignedHeader(encoded))})
	}
}

// supersedesHandovers reports whether the verified handovers shown continue past the last key of known, or repeat the handover to it.
func supersedesHandovers(shown, known Handovers) bool {
	if shown == known || known == "" {
		return shown != known
	}
	last := known.GetLast()
	index, found := shown.FindKey(last.Key)
	return found && (index+1 < shown.Len() || shown.Get(index).TimestampMs > last.TimestampMs)
}
