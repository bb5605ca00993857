# READ-6 and CALL-14: an outcome named the head but showed an earlier order

**Found by:** A model that tested 699c950e.

**How it showed:** A final outcome at height H + 2 showed an order as open that block H + 1 had filled (A1).

**Cause:** The index of outcomes and a compact outcome hold the order as its including block left it. The node and both clients labelled that with the head.

**Fix:** An outcome with an open order names the including block. One that also has a payout names the head, and has its orders as of that block; see [READ-30](READ-30-outcome-with-payout-and-open-order.md).

**Cost:** A client that saw no update of the including block reports a zero hash.

**Rejected:** Resolving each order at the head. A compact outcome is sent only once, so the two transports would disagree, and the history would have to answer for most of a maker's orders.

**Test:** `TestOutcomeWithAnOpenOrderNamesItsIncludingBlock`, and a test in `trader-stream.test.ts`.
