// Package ledgertest starts a real, manually stepped ledger server for tests.
package ledgertest
