// Package dense provides containers for millions of pointer-free records that are addressed by
// small integers. The garbage collector does not scan the contents of such records.
//
// It also holds what makes work on such records fast without affecting a result: cache prefetching,
// a radix sort, and the division of work among cores.
package dense
