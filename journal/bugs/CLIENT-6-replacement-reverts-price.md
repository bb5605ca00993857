# CLIENT-6: A change of quantity restored an earlier price

**Found by:** A model that tested the trader's write path.

**How it showed:** It followed a change of price that was still in the mempool.

**Cause:** The operation has no value that keeps the price, so the client copied one that it had read.

**Fix:** The call waits until blocks hold the key's pending transactions, reads the order from a current node, and starts again if a concurrent call has changed it. Waiting cannot see another key, so under rules version 4 a price of 0 keeps the price that the order has when the operation executes, and the client sends that. Under earlier versions another key's concurrent change can still be overwritten.

**Cost:** One read at the ledger's leader, and up to a block.

**Tests:** `TestReplacementKeepsThePriceOfAPendingReplacement`, `TestReplacementKeepsThePriceThatAnotherKeySets`, and `TestReplaceWithoutAPriceKeepsThePriceThatAnotherKeySet`, which runs both versions.
