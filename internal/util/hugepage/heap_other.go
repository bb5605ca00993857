//go:build !linux

package hugepage

import "context"

// AdviseHeap has no effect on this system.
func AdviseHeap() {}

// PrefaultHeap has no effect on this system.
func PrefaultHeap(context.Context) {}
