// Package dense provides containers for millions of pointer-free records that are addressed by
// small integers. The garbage collector does not scan their contents.
//
// It also holds what makes work on such records fast without affecting a result: cache prefetching
// and the division of an index range among cores.
package dense
