# CLIENT-6: A change of quantity restored an earlier price

**Found by:** A model that tested the trader's write path.

**How it showed:** It followed a change of price that was still in the mempool.

**Cause:** The operation has no value that keeps the price, so the client copied one that it had read.

**Fix:** The call waits until blocks hold the key's pending transactions, reads the order from a current node, and starts again if a concurrent call has changed it. A replacement that another key sends at the same time can still be overwritten; only a new rule could prevent that.

**Cost:** One read at the ledger's leader, and up to a block.

**Tests:** `TestReplacementKeepsThePriceOfAPendingReplacement`.
