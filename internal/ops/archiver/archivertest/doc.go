// Package archivertest runs an exchange on a real ledger, without nodes, and archives it.
package archivertest
