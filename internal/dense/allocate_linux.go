package dense

import "syscall" //nolint:depguard // The advice affects only speed.

// adviseHugePages requires memory to be page-aligned and all zero.
func adviseHugePages(memory []byte) {
	// A kernel without huge pages refuses the advice and keeps the small ones.
	if syscall.Madvise(memory, syscall.MADV_HUGEPAGE) == nil {
		// Heap memory that was used before has small pages until it faults again.
		_ = syscall.Madvise(memory, syscall.MADV_DONTNEED)
	}
}
