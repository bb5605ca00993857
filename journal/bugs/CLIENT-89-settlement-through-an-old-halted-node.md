# CLIENT-89: A halted node of c6e7c95 cannot confirm a settlement (open)

**Found by:** A model that tested the fixes of `tx settle`.

**How it showed:** After a theft, `tx settle` left an executed wallet transfer `unconfirmed` in 2 of 2 runs, because one of its two nodes ran c6e7c95. 4ae1d09 does the same.

**Cause:** Two nodes must report the outcome, and the old halted node reports the transaction as pending for ever.

**Fix:** None was built. Both nodes confirm the inclusion, but the client knows only the id. If one node's lookup sufficed, that node could call an unexecuted withdrawal a wallet transfer.
Listing only upgraded nodes avoids the bug.

**Test:** `TestTransferIsSettledThroughAnOldHaltedNode`, an expected failure.
