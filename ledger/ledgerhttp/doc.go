// Package ledgerhttp is the client of the simulated ledger's HTTP API. It implements ledger.Client
// and works with the block producer and with a mirror alike.
package ledgerhttp
