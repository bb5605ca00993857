# RECORD-300: a node reported `mempool` for a transaction that a block held

**Found by:** A model that ran the promise check at a8db226b.

**How it showed:** Next to a fork, the stage was `mempool` for a few milliseconds, at a block whose chain included the transaction (A7).

**Cause, fix and test:** It is CALL-34, found a second time. See [READ-30](READ-30-outcome-with-payout-and-open-order.md).
