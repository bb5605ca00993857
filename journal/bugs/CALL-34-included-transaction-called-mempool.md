# CALL-34: after a fork, a node called an included transaction `mempool`

**Found by:** A model that ran the promise check on the clients' fixes. The fix of READ-6 caused it.

**How it showed:** A transaction had an order and a payout. After a fork, its stage briefly returned to `mempool`, although a block held it.

**Cause:** The node asked the history for the order, and that can lag the index of outcomes.

**Fix and tests:** It is the same bug as [READ-30](READ-30-outcome-with-payout-and-open-order.md).
