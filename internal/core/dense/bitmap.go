package dense

// Bitmap is a set of small non-negative integers. The zero value is empty.
type Bitmap struct{ words []uint64 }

// Has reports whether index is in the set.
func (b *Bitmap) Has(index int) bool {
	wordIndex := uint(index) / 64
	return wordIndex < uint(len(b.words)) && b.words[wordIndex]&(1<<(uint(index)%64)) != 0
}

// Add inserts index.
func (b *Bitmap) Add(index int) {
	wordIndex := uint(index) / 64
	if wordIndex >= uint(len(b.words)) {
		b.words = append(b.words, make([]uint64, int(wordIndex)+1-len(b.words))...)
	}
	b.words[wordIndex] |= 1 << (uint(index) % 64)
}
