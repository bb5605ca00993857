package ledger

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/kaldera-market/kaldera/codec"
)

const (
	// HandoversMax bounds the handovers of a ledger, because each later header carries all of them.
	HandoversMax = 15
	// handoverBytes is the size of an encoded Handover.
	handoverBytes = 8 + 4 + 8 + 32 + 64
)

// Handover passes the production of blocks to another key.
type Handover struct {
	// Height, Epoch and TimestampMs are those of the first block of Key. No block of an earlier key has that height, or a later epoch or time.
	Height      uint64
	Epoch       uint32
	TimestampMs uint64
	Key         PublicKey
	// Signature is by the previous key.
	Signature Signature
}

func (h Handover) appendSignedFields(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, h.Height), h.Epoch)
	return append(binary.BigEndian.AppendUint64(buffer, h.TimestampMs), h.Key[:]...)
}

func (h Handover) computeDigest(chainID ChainID) Hash {
	return ComputeDigest("ledger/handover", chainID, h.appendSignedFields(nil))
}

// Handovers is the encoding of a ledger's handovers, oldest first. It is a string so that a Header is comparable.
type Handovers string

// Len returns the number of handovers.
func (h Handovers) Len() int { return len(h) / handoverBytes }

// Get returns the handover at index, which is less than Len.
func (h Handovers) Get(index int) (handover Handover) {
	encoded := []byte(h[index*handoverBytes : (index+1)*handoverBytes])
	handover.Height, handover.Epoch = binary.BigEndian.Uint64(encoded), binary.BigEndian.Uint32(encoded[8:])
	handover.TimestampMs = binary.BigEndian.Uint64(encoded[12:])
	copy(handover.Signature[:], encoded[20+copy(handover.Key[:], encoded[20:]):])
	return handover
}

// GetLast returns the newest handover, or the zero value.
func (h Handovers) GetLast() Handover {
	if h.Len() == 0 {
		return Handover{}
	}
	return h.Get(h.Len() - 1)
}

// GetKey returns the key after the newest handover, or firstKey if there is none. It verifies nothing.
func (h Handovers) GetKey(firstKey PublicKey) PublicKey {
	if h.Len() == 0 {
		return firstKey
	}
	return h.GetLast().Key
}

// FindKey returns the index of the handover to key.
func (h Handovers) FindKey(key PublicKey) (index int, found bool) {
	for index := range h.Len() {
		if h.Get(index).Key == key {
			return index, true
		}
	}
	return 0, false
}

// StartsWith reports whether h begins with all of earlier.
func (h Handovers) StartsWith(earlier Handovers) bool {
	return strings.HasPrefix(string(h), string(earlier))
}

// AppendTo appends the count and the handovers to buffer.
func (h Handovers) AppendTo(buffer []byte) []byte {
	return append(codec.AppendCount(buffer, h.Len()), h...)
}

// ReadHandovers reads the result of AppendTo, which must not be empty.
func ReadHandovers(reader *codec.Reader) Handovers {
	encoded := make([]byte, handoverBytes*reader.ReadCount("handovers", HandoversMax))
	if reader.ReadFixed(encoded); len(encoded) == 0 {
		reader.Failf("handovers is empty")
	}
	return Handovers(encoded)
}

// MarshalText implements encoding.TextMarshaler.
func (h Handovers) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(h)), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Handovers) UnmarshalText(text []byte) error {
	decoded, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(decoded)%handoverBytes != 0 || len(decoded) > HandoversMax*handoverBytes {
		return fmt.Errorf("handovers is not the base64 of at most %d elements of %d bytes", HandoversMax, handoverBytes)
	}
	*h = Handovers(decoded)
	return nil
}

// HandOver makes h the header of the first block of next. previous is the key that has signed its parent.
func (h *Header) HandOver(chainID ChainID, previous *PrivateKey, next PublicKey) {
	handover := Handover{Height: h.Height, Epoch: uint32(h.GetEpoch()), TimestampMs: h.TimestampMs, Key: next}
	signature := previous.Sign(handover.computeDigest(chainID))
	h.Handovers += Handovers(append(handover.appendSignedFields(nil), signature[:]...))
}

// GetFinalHandovers returns the handovers whose blocks are final at h.
func (h *Header) GetFinalHandovers() Handovers {
	if h.Handovers.Len() > 0 && h.Handovers.GetLast().Height > ComputeFinalHeight(h.Height) {
		return h.Handovers[:len(h.Handovers)-handoverBytes]
	}
	return h.Handovers
}
