package dense

import (
	"hash/maphash"
	"math/bits"
)

// KeyHash is the hash of a key. The zero value stands for no key.
type KeyHash uint32

var (
	hashSeed  = maphash.MakeSeed()
	wordSeeds = [...]uint64{maphash.Comparable(hashSeed, 0), maphash.Comparable(hashSeed, 1)}
)

// ComputeHash returns the hash of key in this process.
func ComputeHash[Key comparable](key Key) KeyHash {
	return KeyHash(maphash.Comparable(hashSeed, key)) | 1<<31
}

// HashWords is ComputeHash for a key of two words, with the seeded multiplications that Go's maps use without AES instructions.
//
// Package maphash stores the words and loads them as one vector, which waits for every earlier store that misses the cache.
func HashWords(first, second uint64) KeyHash {
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(first^wordSeeds[0], second^wordSeeds[1])
	high, low = bits.Mul64(high^low, goldenRatio)
	return KeyHash(high^low) | 1<<31
}
