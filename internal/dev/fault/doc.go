// Package fault makes a test network's node fail on purpose. It wraps the node's connections from outside,
// as a node.Environment, and follows a file of Settings that a test runner writes.
package fault
