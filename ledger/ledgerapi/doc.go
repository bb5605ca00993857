// Package ledgerapi defines the wire formats of the simulated ledger's HTTP API, and what that ledger
// reports beyond ledger.Client: forks, holds, transfer history and statistics.
package ledgerapi
