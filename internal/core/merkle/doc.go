// Package merkle commits to a dense array of slots and updates the commitment in time
// proportional to the number of changed slots.
//
// The tree stores no leaves: the owner of the array marks the slots that it changes and encodes
// them on request. The root depends only on the index and the encoding of each non-empty slot, so
// it is the same after a rollback that leaves empty slots at the end of the array.
package merkle
