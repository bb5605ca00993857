// Package require holds the assertions that the tests of several packages share. Each ends the test
// when it fails.
package require
