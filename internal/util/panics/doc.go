// Package panics confines a panic in optional work to that work.
package panics
