//go:build !amd64 && !arm64

package dense

import "unsafe"

func prefetchLines(unsafe.Pointer, uintptr) {}

func prefetchRanges(*memoryRange, uint) {}
