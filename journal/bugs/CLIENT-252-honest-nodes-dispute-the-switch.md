# CLIENT-252: With short blocks, two honest nodes could dispute the switch

**Found by:** A model that tested the fixes of CLIENT-91. b2e4ccc reported no dispute.

**How it showed:** With 200 ms blocks, the first of two nodes followed a mirror over a link with a delay of 1.6 s, so it was 8 blocks behind but not stale.
The CLI and the TypeScript client set the switch but returned an error, and `cancel-after --unsigned` failed. With 3 s blocks or a third node they succeed.

**Cause:** `contradictsHeight`, and `findDispute` in TypeScript, tolerate 4 blocks plus the elapsed time. A node that is not stale can lag by 10 s.

**Why it stayed open at first:** A client gets the same answers from a node that lags and from one that understates its height. A tolerance of 10 s would let that node move the switch as far
without an error, so none was built.

**Fix:** Deadlines are now [signed times](../../docs/exchange-rules.md#deadlines), so the clients compare no heights.

**Test:** `TestDeadlineDependsOnNoNode`.
