package merkle

import (
	"crypto/sha256"
	"strings"
	"testing"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/util/require"
)

func TestBucketPreimageHasEachLeafAfterItsLength(t *testing.T) {
	for _, length := range []int{1, 127, 128, 300} {
		leaf := strings.Repeat("a", length)
		bucket := sha256.Sum256(append(codec.AppendBytes([]byte{prefixBucket}, leaf), 0, 0, 0))
		require.Equal(t, sha256.Sum256(append([]byte{prefixRoot, 0}, bucket[:]...)), sparseArray{0: leaf}.computeRootFromScratch())
	}
}

func TestCaptureProverEncodesOnlyChangedPages(t *testing.T) {
	const leafCount = 3 * leavesPerPage
	var tree Tree
	var prover *Prover
	array := sparseArray{0: "a", leavesPerPage: "b", 2 * leavesPerPage: "c"}
	for _, expectedCount := range []int{leafCount, leavesPerPage} {
		array[0] += "a"
		for index := range array {
			tree.MarkDirty(index)
		}
		tree.ComputeRoot(leafCount, array.appendLeaf)
		encodedCount := 0
		prover = tree.CaptureProver(prover, leafCount, func(buffer []byte, index int) []byte {
			encodedCount++
			return array.appendLeaf(buffer, index)
		})
		require.Equal(t, []int{expectedCount, 3}, []int{encodedCount, len(prover.pages)})
	}
}
