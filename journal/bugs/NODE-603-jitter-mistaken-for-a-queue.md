# NODE-603: A gateway takes jitter for a queue at the ledger (open)

**Found by:** The model that fixed [NODE-602](NODE-602-queue-mistaken-for-a-route.md), while it compared designs. The [pacing](../ledger-pacing.md) causes it, so no release has it.

**How it showed:** In `fast`, at 1,000 calls a second, a proxy delayed each request to the ledger by a random 0 to 200 ms more. The gateway fell to half of the load, and 5,857 of 31,821 calls failed as overloaded. No cancel did.
After the fix of NODE-602, three runs of 30 s had 0, 0 and 345 failed calls; the limit starts at a random time.
On a simulated clock, the limit reaches its minimum within a minute, before and after the fix of NODE-602.

**Cause:** The signal is a period's median round trip less the least of the last seconds. Jitter keeps that above its target at any rate, and is too uneven to count as a longer route.

**Failed attempt:** Each period's least round trip as the signal, as in CoDel, let a slow ledger's queue grow to 5 s in `TestSlowLedgerStaysBusyAndDelaysNoCancel`.

**Not tried:** A limit that has halved without shortening the delay could raise the target. A ledger that reports its own queue would need no baseline at all.

**The best bound** is the minimum rate of about 200 orders a second. Urgent lanes are not limited.

**Test:** `TestExpectedFailureJitterOfTheRouteLimitsNoOrders`.
