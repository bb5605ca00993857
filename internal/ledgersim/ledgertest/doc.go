// Package ledgertest gives tests a real, manually stepped ledger server or replica set, a genesis and transactions.
package ledgertest
