# CALL-70 and CALL-71: a ladder and a deposit with an order in its memo

**Found by:** A model that tested the fix of CALL-50.

**How it showed:** A deposit with the memo `buy 1 KAL @ 3.6` was delayed, so a Go cancel-all overtook it. A later ladder with a bid at 3.6 kept the memo's order, and the cancel's second transaction then closed it, in 3 of 3 runs (CALL-70).
699c950e has no second transaction, and instead leaves the memo's order open after the cancel-all. In both versions, a ladder with quotes that overtakes the deposit leaves that order open (CALL-71, listed under CLIENT-401).

**Cause:** The second transaction is signed only when the first is final, and names the order by its id. Only cancels get one.

**Fix:** No call signs a second transaction, which restores C1. Both clients compare the outcomes of the call and of the deposit. Unless the deposit is in an earlier block, has failed, or its order is closed or kept as a quote, the call ends as partially executed.
That also covers ladders with quotes, and a fork that reorders the two. [The options](../call-order.md) say why the cancel does not wait.

**Cost:** The memo's order stays open until the caller cancels it. Over HTTP, a call that returns at inclusion can report a deposit of its own block whose outcome has not arrived yet.

On real processes, the scripts of CALL-50 and CALL-70 pass unchanged, and each overtaking cancel or ladder in the latter ends with an error.

**Tests:** `TestCancelReportsAWalletsMemoOrderUnlessThatDepositHasEnded`, `TestCallBehindAMemoOrderIsSignedOnceAndReportsThatOrder`, `TestCancelInTheBlockOfAMemoOrderSucceedsOnlyIfItClosesThatOrder` and `memo-orders.test.ts`. They replace the three tests of the second transaction and the expected failure of CLIENT-401.
