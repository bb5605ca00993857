package dense

import (
	"math/rand/v2"
	"runtime/debug"
	"testing"

	"github.com/kaldera-market/kaldera/internal/util/hugepage"
)

// BenchmarkCacheMiss times one load from 256 MiB, which is about the size of a million accounts and orders.
func BenchmarkCacheMiss(b *testing.B) {
	hugepage.AdviseHeap() // As in a node.
	const lineCount = 1 << 22
	lines, order := make([][8]int, lineCount), rand.New(rand.NewPCG(1, 2)).Perm(lineCount)
	for position, line := range order {
		lines[line][0] = order[(position+1)%lineCount]
	}
	b.Run("dependent", func(b *testing.B) {
		for line := order[0]; b.Loop(); {
			line = lines[line][0]
		}
	})
	b.Run("prefetched", func(b *testing.B) {
		for position, line := 0, order[0]; b.Loop(); position++ {
			PrefetchNow(&lines[order[(position+64)%lineCount]])
			line = lines[line][0]
		}
	})
}

// BenchmarkFirstWrite times the page faults of 64 MiB that the process has returned to the system, as it has the memory for
// the events of an exceptional block.
func BenchmarkFirstWrite(b *testing.B) {
	hugepage.AdviseHeap()
	const sizeBytes = 64 << 20
	b.SetBytes(sizeBytes)
	for b.Loop() {
		b.StopTimer()
		debug.FreeOSMemory()
		b.StartTimer()
		memory := make([]byte, sizeBytes)
		for offset := 0; offset < sizeBytes; offset += 64 {
			memory[offset] = 1
		}
	}
}
