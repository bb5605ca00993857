# CLIENT-89: A halted node of c6e7c95 could not confirm a settlement

**Found by:** A model that tested the fixes of `tx settle`.

**How it showed:** After a theft, `tx settle` left an executed wallet transfer `unconfirmed` in 2 of 2 runs, because one of its two nodes ran c6e7c95. 4ae1d09 does the same.

**Cause:** Two nodes must report the outcome, and the old halted node reports the transaction as pending for ever.

**Fix:** Since 56a48a15, if the exchange has halted and the caller knows that the transaction is a wallet transfer, two nodes only need to confirm its final inclusion.
Any other transaction still needs two outcomes, or one node could call an unexecuted withdrawal a wallet transfer.

**Test:** `TestTransferIsSettledThroughAnOldHaltedNode`.
