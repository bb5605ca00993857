// Package snapshots reads and writes an archive's certified snapshots of one exchange.
package snapshots
