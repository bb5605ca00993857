// Package waittest lets a test wait for another goroutine or process.
package waittest
