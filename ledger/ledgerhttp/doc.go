// Package ledgerhttp is the client of the simulated ledger's HTTP API. It implements ledger.Client
// and works with any replica and with a mirror alike.
package ledgerhttp
