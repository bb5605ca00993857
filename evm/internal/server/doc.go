// Package server serves a derived chain through the ledger's HTTP API, to the nodes of the deriver's own operator.
package server
