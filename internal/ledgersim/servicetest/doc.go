// Package servicetest starts a replica with funded accounts, and mirrors of it, for the tests of the ledger servers.
package servicetest
