// Package dense provides containers for millions of pointer-free records that are addressed by
// small integers. The garbage collector does not scan their contents.
package dense
