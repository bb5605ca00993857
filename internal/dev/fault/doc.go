// Package fault makes a node fail on purpose, for scenarios.
//
// A test runner writes Settings to a file and the node rereads it before every block. Injection is
// off unless the node's configuration names that file, and no network request can turn it on.
package fault
