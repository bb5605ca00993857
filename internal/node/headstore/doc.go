// Package headstore keeps a node's highest signed headers on disk. With them, a node that restarts can still show a
// ledger that resumes from an old disk which blocks it has lost.
package headstore
