// Package httpserve holds what the ledger's and the node's HTTP servers share: timeouts, graceful
// shutdown, a rate limit for each client, and JSON responses.
package httpserve
