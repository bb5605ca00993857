// Package relay is a deriver's mempool. It pays for the EVM transactions that carry its nodes' submissions, with one key
// for bundles and another for batches, so that no bundle delays a batch. Neither key has any authority over custody.
//
// Several collectors submit each batch, and only the first copy executes. So the relays take turns in the order of
// their collectors, and each waits while a valid copy is in the EVM mempool.
//
// Nothing here is durable: nodes and gateways submit again whatever a restart loses.
package relay
