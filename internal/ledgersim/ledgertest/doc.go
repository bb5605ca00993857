// Package ledgertest gives tests a real, manually stepped ledger server, a genesis and transactions.
package ledgertest
