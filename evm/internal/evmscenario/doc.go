// Package evmscenario is the base ledger of "kaldera scenario run --evm": one geth, and a deriver for each node.
//
// geth fills each block from its own mempool, in which a competitor always offers a whole block of gas. The tips order a
// block as the simulated ledger does: batches, the traders' wallets, bundles, the owners' wallets, and then the competitor.
package evmscenario
