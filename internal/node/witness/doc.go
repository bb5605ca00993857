// Package witness keeps the newest signed headers that a node has applied, so that a ledger that restarts from an
// old disk is found out: kaldera ledger recover reads the file, and a running ledger is shown the headers.
package witness
