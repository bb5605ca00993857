//go:build !linux

package hugepage

// AdviseHeap has no effect on this system.
func AdviseHeap() {}
