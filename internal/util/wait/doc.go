// Package wait holds the two ways in which a background goroutine waits until its context ends: for a
// duration, or for a signal from a goroutine that must not block.
package wait
