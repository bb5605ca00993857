// Package replay turns the base ledger's encoded blocks into exchange states. It verifies each
// block, follows forks of non-final blocks by rolling back, and refuses a fork of a final block.
// It performs no I/O: the caller supplies the blocks, from any source.
package replay
