// Package api holds the wire types of a node's HTTP API and WebSocket streams, version 1.
//
// Amounts and prices are decimal strings in whole units ("12.500"). Identifiers that may exceed
// 2^53 are decimal strings in JSON. Times are Unix milliseconds from the ledger's block headers.
// Later releases may add fields and enumeration values, which clients must ignore.
package api
