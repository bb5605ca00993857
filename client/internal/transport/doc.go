// Package transport carries the requests of package submit, through nodes or directly to the ledger. A transport makes one
// attempt and reports what it sees. It never decides where or when to try again.
package transport
