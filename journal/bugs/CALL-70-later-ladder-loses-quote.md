# CALL-70 and CALL-71: a ladder and a deposit with an order in its memo

**Found by:** A model that tested the fix of CALL-50.

**How it showed:** A deposit with the memo `buy 1 KAL @ 3.6` was delayed, so a Go cancel-all overtook it. A later ladder with a bid at 3.6 kept the memo's order, and the cancel's second transaction then closed it, in 3 of 3 runs (CALL-70).
699c950e has no second transaction, and instead leaves the memo's order open after the cancel-all. In both versions, a ladder with quotes that overtakes the deposit leaves that order open (CALL-71, listed under CLIENT-401).

**Cause:** The second transaction is signed only when the first is final, and names the order by its id. Only cancels get one.

**State:** Open, without a test. The fix stays, because an order that outlives its cancel is worse than a missing quote. A later ladder of that market could wait for the second transaction.
