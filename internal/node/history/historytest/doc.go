// Package historytest provides a chain of signed blocks and its replay, for tests of what consumes events.
package historytest
