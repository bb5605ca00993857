package merkle

import (
	"fmt"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/kaldera-market/kaldera/ledger"
)

type sparseArray map[int]string

func (a sparseArray) appendLeaf(buffer []byte, index int) []byte { return append(buffer, a[index]...) }

func (a sparseArray) computeRootFromScratch() ledger.Hash {
	var tree Tree
	leafCount := 0
	for index := range a {
		tree.MarkDirty(index)
		leafCount = max(leafCount, index+1)
	}
	return tree.ComputeRoot(leafCount, a.appendLeaf)
}

func TestRootIsAnInjectiveFunctionOfTheNonEmptySlots(t *testing.T) {
	const leafCount = 2_000
	indexes := rapid.SliceOfN(rapid.SampledFrom([]int{0, 1, 3, 4, 16, 17, 64, 255, 256, 1_999}), 0, 4)
	leaves := rapid.SampledFrom([]string{"", "", "a", "aa", "\x00", "\x01a", strings.Repeat("a", 128)})
	contentByRoot := map[ledger.Hash]string{}
	rapid.Check(t, func(t *rapid.T) {
		var tree Tree
		array := sparseArray{}
		for range 30 {
			for _, index := range indexes.Draw(t, "indexes") {
				array[index] = leaves.Draw(t, "leaf")
				if array[index] == "" {
					delete(array, index)
				}
				tree.MarkDirty(index)
			}
			root, content := tree.ComputeRoot(leafCount, array.appendLeaf), fmt.Sprintf("%#v", array)
			if expected := array.computeRootFromScratch(); root != expected {
				t.Fatalf("incremental root of %s is %s, expected %s", content, root, expected)
			}
			if other, found := contentByRoot[root]; found && other != content {
				t.Fatalf("%s and %s have the same root", content, other)
			}
			contentByRoot[root] = content
		}
	})
}

func TestComputeRootEncodesOnlyDirtyBuckets(t *testing.T) {
	const leafCount = 10_000
	var tree Tree
	for index := range leafCount {
		tree.MarkDirty(index)
	}
	tree.ComputeRoot(leafCount, func(buffer []byte, _ int) []byte { return append(buffer, 1) })

	encodedCount := 0
	tree.MarkDirty(5_000)
	tree.ComputeRoot(leafCount, func(buffer []byte, _ int) []byte {
		encodedCount++
		return append(buffer, 1)
	})
	if encodedCount != leavesPerBucket {
		t.Errorf("encoded %d leaves after one change, expected %d", encodedCount, leavesPerBucket)
	}
}

func TestParallelHashingEqualsHashingOneSlotAtATime(t *testing.T) {
	const leafCount = 40 * hashesPerTask
	var tree Tree
	var root ledger.Hash
	array := sparseArray{}
	for index := 0; index < leafCount; index += 3 {
		array[index] = fmt.Sprint(index)
		tree.MarkDirty(index)
		root = tree.ComputeRoot(leafCount, array.appendLeaf)
	}
	if actual := array.computeRootFromScratch(); actual != root {
		t.Errorf("root is %s, expected %s", actual, root)
	}
}

func TestMarksBeyondTheBufferAreAllHashed(t *testing.T) {
	const leafCount = leavesPerBucket * (markedBucketsMax + 1)
	appendLeaf := func(buffer []byte, index int) []byte {
		if index == 0 || index == leafCount-1 {
			return append(buffer, 1)
		}
		return buffer
	}
	var actual, expected Tree
	for index := range leafCount {
		actual.MarkDirty(index)
	}
	expected.MarkDirty(0)
	expected.MarkDirty(leafCount - 1)
	if actual.ComputeRoot(leafCount, appendLeaf) != expected.ComputeRoot(leafCount, appendLeaf) {
		t.Error("the root depends on the marks of empty leaves")
	}
}
