// Package ledgerapi defines what the simulated ledger reports beyond ledger.Client: its forks, holds,
// transfer history and statistics. It holds types only.
package ledgerapi
