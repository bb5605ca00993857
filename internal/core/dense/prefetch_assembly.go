//go:build amd64 || arm64

package dense

import "unsafe"

// prefetchLines prefetches each 64-byte cache line that overlaps the size bytes at start.
//
//go:noescape
func prefetchLines(start unsafe.Pointer, size uintptr)

// prefetchRanges is prefetchLines for each element of an array, into the second-level cache on amd64. count must be positive.
//
//go:noescape
func prefetchRanges(ranges *memoryRange, count uint)
