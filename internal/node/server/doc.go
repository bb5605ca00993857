// Package server is a node's HTTP API: the routes under /v1, their OpenAPI document, the streams,
// the health probes and the web page.
//
// Nothing here may delay signing. The node hands over each block without blocking. A request holds
// the chain's read lock only to copy a bounded amount of state, and renders it afterwards. Costly
// requests share fewer workers than the node has cores.
package server
