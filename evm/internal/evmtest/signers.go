package evmtest

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/kaldera-market/kaldera/ledger"
)

// DeriveSeed returns the seed of one key of role.
func DeriveSeed(role string, index int) ledger.Seed {
	return sha256.Sum256(fmt.Append(nil, "evmtest/", role, "/", index))
}

// DeriveAddress returns an address for which no test has a key.
func DeriveAddress(role string, index int) ledger.Address {
	seed := DeriveSeed(role, index)
	return ledger.Address(seed[:ledger.AddressSize])
}

// SignerSet is an authority and its keys.
type SignerSet struct {
	Authority *ledger.Authority
	// Keys is indexed like Authority.Keys.
	Keys []*ledger.PrivateKey
}

// NewSignerSet returns the signers from firstIndex on, with nearly equal weights and a threshold above 70%.
func NewSignerSet(firstIndex, count int) *SignerSet {
	set := &SignerSet{Authority: new(ledger.Authority)}
	for index := firstIndex; index < firstIndex+count; index++ {
		key := ledger.NewEVMPrivateKey(DeriveSeed("signing", index))
		set.Keys = append(set.Keys, key)
		seat := ledger.WeightedKey{Key: key.PublicKey(), Weight: 5_000_000 + uint64(index), Owner: DeriveAddress("owner", index)}
		set.Authority.Keys = append(set.Authority.Keys, seat)
	}
	slices.SortFunc(set.Keys, func(a, b *ledger.PrivateKey) int { return a.PublicKey().Compare(b.PublicKey()) })
	slices.SortFunc(set.Authority.Keys, func(a, b ledger.WeightedKey) int { return a.Key.Compare(b.Key) })
	set.Authority.Threshold = set.Authority.ComputeTotalWeight()*7/10 + 1
	return set
}

// ListThresholdKeys returns the shortest prefix of s.Keys that reaches the threshold.
func (s *SignerSet) ListThresholdKeys() []*ledger.PrivateKey {
	var weight uint64
	count := 0
	for ; weight < s.Authority.Threshold; count++ {
		weight += s.Authority.Keys[count].Weight
	}
	return s.Keys[:count]
}
