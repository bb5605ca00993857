// Package httpserve holds what the ledger's and the node's HTTP servers share: timeouts, graceful
// shutdown, a rate limit for each client, bounds on connections and on data in transit, and JSON responses.
package httpserve
