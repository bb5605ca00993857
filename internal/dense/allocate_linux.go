package dense

import "syscall" //nolint:depguard // The advice affects only speed.

func adviseHugePages(memory []byte) {
	_ = syscall.Madvise(memory, syscall.MADV_HUGEPAGE) // A kernel without huge pages keeps small ones.
}
