// Package codec holds the primitives of every binary format in Kaldera: minimal unsigned varints,
// length-prefixed byte strings and fixed-size arrays.
//
// Each value has exactly one encoding, so equal values have equal hashes. Every length and count
// is checked against a bound and against the remaining input before anything is allocated.
package codec
