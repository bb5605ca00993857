// Promisecheck tests a running Kaldera network from outside. Its record command trades through the
// nodes' public APIs and logs every request and response. Its check command compares that record with
// the ledger's final blocks.
//
// It imports no internal package and never replays the state machine, so it shares no mistake with
// the nodes or the audit. docs/promise-check.md describes its use.
package main
