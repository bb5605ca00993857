// Package compression compresses whole messages with Zstandard at its fastest level, and bounds the memory that
// a remote sender can make the decompressor allocate.
package compression
