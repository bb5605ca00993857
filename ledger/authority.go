package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/kaldera-market/kaldera/codec"
)

// ownersMarker is no valid threshold. It starts the encoding of an authority with owners, twice if that has RefusesTransfers.
const ownersMarker = 0

// WeightedKey is one seat of an Authority.
type WeightedKey struct {
	Key    PublicKey `json:"key"`
	Weight uint64    `json:"weight"`
	// Owner, unless zero, is the account that can name a substitute for Key. See SetSubstituteKey.
	Owner Address `json:"owner,omitzero"`
}

// Authority says who may sign for an account: any keys whose weights sum to at least Threshold.
// Keys are in ascending order, so a set of keys has one representation and a key counts once.
// Either no key has an owner, or each has its own.
type Authority struct {
	Threshold uint64        `json:"threshold"`
	Keys      []WeightedKey `json:"keys"`
	// RefusesTransfers closes the account to new transfers, except those of another custody. It needs owners.
	RefusesTransfers bool `json:"refuses_transfers,omitzero" optional:"true"`
}

// Validate returns an error unless the ledger accepts a.
func (a *Authority) Validate() error {
	if len(a.Keys) == 0 || len(a.Keys) > AuthorityKeysMax {
		return fmt.Errorf("authority has %d keys, expected 1 to %d", len(a.Keys), AuthorityKeysMax)
	}
	if a.RefusesTransfers && !a.HasOwners() {
		return errors.New("authority refuses transfers, but its keys have no owners")
	}
	var totalWeight, carry uint64
	isOwner := map[Address]bool{}
	for index, key := range a.Keys {
		if key.Owner.IsZero() == a.HasOwners() || isOwner[key.Owner] {
			return fmt.Errorf("authority key %s has owner %s, expected distinct owners for all keys or for none", key.Key, key.Owner)
		}
		isOwner[key.Owner] = a.HasOwners()
		if index > 0 && a.Keys[index-1].Key.Compare(key.Key) >= 0 {
			return fmt.Errorf("authority key %s is duplicated or not in ascending order", key.Key)
		}
		if key.Weight == 0 {
			return fmt.Errorf("authority key %s has weight 0", key.Key)
		}
		totalWeight, carry = bits.Add64(totalWeight, key.Weight, 0)
		if carry != 0 {
			return errors.New("authority weights overflow 64 bits")
		}
	}
	if a.Threshold == 0 || a.Threshold > totalWeight {
		return fmt.Errorf("authority threshold is %d, expected 1 to the total weight %d", a.Threshold, totalWeight)
	}
	return nil
}

// HasOwners reports whether a is not nil and its seats name owners.
func (a *Authority) HasOwners() bool { return a != nil && len(a.Keys) > 0 && !a.Keys[0].Owner.IsZero() }

// Equal reports whether both authorities are nil or have the same keys, weights, owners, threshold and RefusesTransfers.
func (a *Authority) Equal(other *Authority) bool {
	if a == nil || other == nil {
		return a == other
	}
	return a.Threshold == other.Threshold && a.RefusesTransfers == other.RefusesTransfers && slices.Equal(a.Keys, other.Keys)
}

// FindKey returns the index of key in a.Keys.
func (a *Authority) FindKey(key PublicKey) (index int, found bool) {
	return slices.BinarySearchFunc(a.Keys, key, func(entry WeightedKey, target PublicKey) int {
		return entry.Key.Compare(target)
	})
}

// ComputeTotalWeight returns the weight of all keys.
func (a *Authority) ComputeTotalWeight() uint64 {
	var weight uint64
	for _, key := range a.Keys {
		weight += key.Weight
	}
	return weight
}

// SumWeight returns the total weight of the keys in signers.
func (a *Authority) SumWeight(signers SignerBitmap) uint64 {
	var weight uint64
	for index, key := range a.Keys {
		if signers.Has(index) {
			weight += key.Weight
		}
	}
	return weight
}

// AppendTo appends the encoding of a to buffer.
func (a *Authority) AppendTo(buffer []byte) []byte {
	if a.HasOwners() {
		if buffer = codec.AppendUint(buffer, ownersMarker); a.RefusesTransfers {
			buffer = codec.AppendUint(buffer, ownersMarker)
		}
	}
	buffer = codec.AppendUint(buffer, a.Threshold)
	buffer = codec.AppendCount(buffer, len(a.Keys))
	for _, key := range a.Keys {
		buffer = codec.AppendUint(append(buffer, key.Key[:]...), key.Weight)
		if a.HasOwners() {
			buffer = append(buffer, key.Owner[:]...)
		}
	}
	return buffer
}

// ReadAuthority reads the result of AppendTo. The caller validates it.
func ReadAuthority(reader *codec.Reader) *Authority {
	authority := &Authority{Threshold: reader.ReadUint()}
	hasOwners := authority.Threshold == ownersMarker
	if hasOwners {
		if authority.Threshold = reader.ReadUint(); authority.Threshold == ownersMarker {
			authority.RefusesTransfers, authority.Threshold = true, reader.ReadUint()
		}
	}
	authority.Keys = make([]WeightedKey, reader.ReadCount("authority keys", AuthorityKeysMax))
	for index := range authority.Keys {
		reader.ReadFixed(authority.Keys[index].Key[:])
		authority.Keys[index].Weight = reader.ReadUint()
		if hasOwners {
			reader.ReadFixed(authority.Keys[index].Owner[:])
		}
	}
	if hasOwners && !authority.HasOwners() {
		reader.Failf("authority has a threshold of 0, or its first key has no owner")
	}
	return authority
}

// SignerBitmap is a set of indexes into Authority.Keys.
type SignerBitmap [AuthorityKeysMax / 8]byte

// Add inserts index.
func (b *SignerBitmap) Add(index int) { b[index/8] |= 1 << (index % 8) }

// Has reports whether index is in the set.
func (b SignerBitmap) Has(index int) bool { return b[index/8]&(1<<(index%8)) != 0 }

func (b *SignerBitmap) appendTo(buffer []byte) []byte {
	return codec.AppendBytes(buffer, bytes.TrimRight(b[:], "\x00"))
}

func (b *SignerBitmap) readFrom(reader *codec.Reader) {
	size := copy(b[:], reader.ReadBytes("signer bitmap", len(b)))
	if size > 0 && b[size-1] == 0 {
		reader.Failf("signer bitmap ends with a zero byte")
	}
}
