package dense

import "testing"

// A random function fills 39% of the buckets, so 25% is hundreds of standard deviations away.
func TestHashWordsSpreadsKeysThatDifferInFewBits(t *testing.T) {
	const keyCount = 1 << 15
	for shift := range 50 {
		var byFirst, bySecond [2 * keyCount]bool
		for key := range uint64(keyCount) {
			byFirst[HashWords(key<<shift, 0)%(2*keyCount)], bySecond[HashWords(0, key<<shift)%(2*keyCount)] = true, true
		}
		for word, isFilled := range [][]bool{byFirst[:], bySecond[:]} {
			filledCount := 0
			for _, value := range isFilled {
				if value {
					filledCount++
				}
			}
			if filledCount < keyCount/2 {
				t.Errorf("%d keys with shift %d in word %d fill %d buckets, expected at least %d", keyCount, shift, word, filledCount, keyCount/2)
			}
		}
	}
}
