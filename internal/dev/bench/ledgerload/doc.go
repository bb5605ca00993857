// Package ledgerload puts the heaviest loads that cost their sender nothing on a test network's ledger: endless
// filler transactions, and downloads of the whole chain. Neither may delay a payout.
package ledgerload
