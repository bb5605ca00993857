package merkle

import (
	"slices"

	"github.com/kaldera-market/kaldera/codec"
	"github.com/kaldera-market/kaldera/internal/core/dense"
	"github.com/kaldera-market/kaldera/ledger"
)

const (
	// A page is the slots below one node of level pageDepth. A Prover keeps no hash inside a page.
	pageDepth     = 3
	leavesPerPage = leavesPerBucket * childrenPerNode * childrenPerNode * childrenPerNode
	pagesPerTask  = 64
)

// Prover is an immutable copy of a Tree and of its leaves. It is safe for concurrent use.
type Prover struct {
	// pages holds each page's leaves, each after its length.
	pages [][]byte
	// upperLevels holds the levels from pageDepth upward.
	upperLevels []level
	rootDepth   int
}

// Path links the leaves of one bucket to the root.
type Path struct {
	BucketIndex int
	Leaves      [][]byte
	// Siblings holds the other children of each ancestor, from the bucket upward.
	Siblings [][]ledger.Hash
}

// CaptureProver copies t, whose root must be computed. It shares the unchanged pages with previous, which may
// be nil, so its cost is proportional to the number of changed pages.
func (t *Tree) CaptureProver(previous *Prover, leafCount int, appendLeaf AppendLeaf) *Prover {
	p := &Prover{pages: make([][]byte, (leafCount+leavesPerPage-1)/leavesPerPage), rootDepth: t.findRootDepth()}
	for depth := pageDepth; depth < len(t.levels); depth++ {
		p.upperLevels = append(p.upperLevels, level{hashes: slices.Clone(t.levels[depth].hashes)})
	}
	dense.ProcessInParallel(len(p.pages), pagesPerTask, func(first, end int) {
		var buffer []byte
		for page := first; page < end; page++ {
			if hash := p.getPageHash(page); !hash.IsZero() && hash == previous.getPageHash(page) {
				p.pages[page] = previous.pages[page]
				continue
			}
			buffer = appendLeaves(buffer[:0], page*leavesPerPage, leavesPerPage, leafCount, appendLeaf)
			p.pages[page] = slices.Clone(buffer)
		}
	})
	return p
}

// getPageHash returns zero if p has no node for page.
func (p *Prover) getPageHash(page int) ledger.Hash {
	if p == nil || len(p.upperLevels) == 0 || page >= len(p.upperLevels[0].hashes) {
		return ledger.Hash{}
	}
	return p.upperLevels[0].hashes[page]
}

// BuildPath returns the leaf of slot index and its path. The leaf of an empty slot is empty.
func (p *Prover) BuildPath(index int) (leaf []byte, path Path) {
	if index >= len(p.pages)*leavesPerPage {
		return nil, Path{}
	}
	leaves, lowerLevels := hashPage(p.pages[index/leavesPerPage])
	offset := index % leavesPerPage
	path = Path{BucketIndex: index / leavesPerBucket, Leaves: leaves[offset-offset%leavesPerBucket:][:leavesPerBucket]}
	siblings := append(listSiblings(lowerLevels, offset/leavesPerBucket), listSiblings(p.upperLevels, index/leavesPerPage)...)
	path.Siblings = siblings[:p.rootDepth]
	return leaves[offset], path
}

// hashPage returns the leaves of a page and its levels below pageDepth.
func hashPage(page []byte) ([][]byte, []level) {
	var tree Tree
	reader := codec.NewReader(page)
	leaves := make([][]byte, leavesPerPage)
	for index := range leaves {
		leaves[index] = reader.ReadBytes("leaf", len(page))
		tree.MarkDirty(index)
	}
	tree.ComputeRoot(leavesPerPage, func(buffer []byte, index int) []byte { return append(buffer, leaves[index]...) })
	return leaves, tree.levels[:pageDepth]
}

// listSiblings returns the siblings of node index of levels[0], and of each of its ancestors in levels.
func listSiblings(levels []level, index int) (siblings [][]ledger.Hash) {
	for _, current := range levels {
		var children [childrenPerNode]ledger.Hash
		first := index - index%childrenPerNode
		copy(children[:], current.hashes[min(first, len(current.hashes)):])
		siblings = append(siblings, slices.Delete(children[:], index-first, index-first+1))
		index /= childrenPerNode
	}
	return siblings
}
