// Package relay is a deriver's mempool. It pays for the EVM transactions that carry its nodes' submissions, with one key
// for bundles and another for batches, so that no bundle delays a batch. Neither key has any authority over custody.
//
// Several collectors submit each batch, and only the first copy executes. So the relays take turns in the order of
// their collectors. Only a mined block proves anything, so a relay yields to a pending copy for one height at most, and
// only if a key with a seat has certified the copy's sender.
//
// Nothing here is durable: nodes and gateways submit again whatever a restart loses.
package relay
