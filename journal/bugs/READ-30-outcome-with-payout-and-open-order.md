# READ-30 and CALL-34: an outcome with a payout and an open order depended on the history

**Found by:** Two models that tested the fixes of 699c950e. The fix of READ-6 caused it.

**How it showed:** A transaction placed an order and withdrew, and the order was filled before the payment was final. A node with `api.trading_history = false` then omitted the order from the outcome, which 699c950e did not.
The promise check also saw the stage `mempool` after a fork, for a transaction that a block held.

**Cause:** The index of outcomes had such an order only as its including block left it, so the node asked the history. That can lag the index, or keep no closed orders.

**Fix:** The index follows the open orders of each transaction that waits for a payment, and reverts their changes at a fork. STREAM-6 no longer applies to such a transaction.

**Cost:** While one waits, each order event of a block takes one map lookup.

**Test:** `TestOutcomeWithAPayoutFollowsItsOpenOrder`.
