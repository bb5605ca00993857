// Package wait holds the ways in which a background goroutine waits until its context ends: for a
// duration, for a new value, or for a signal from a goroutine that must not block.
package wait
