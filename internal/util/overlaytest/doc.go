// Package overlaytest compiles edited copies of source files, for tests that plant bugs.
package overlaytest
