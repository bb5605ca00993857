// Package transport carries the transactions that package submit sends: on a node's trader stream, in HTTP requests if that is
// not available, or directly to the ledger. A Link makes one attempt and reports what it sees. It never decides where or when
// to try again.
package transport
