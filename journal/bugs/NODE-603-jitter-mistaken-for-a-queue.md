# NODE-603: A gateway takes jitter for a queue at the ledger (open)

**Found by:** The model that fixed [NODE-602](NODE-602-queue-mistaken-for-a-route.md), while it compared designs. The [pacing](../ledger-pacing.md) causes it, so no release has it.

**How it showed:** In `fast`, at 1,000 calls a second, a proxy delayed each request to the ledger by a random 0 to 200 ms more. The gateway fell to half of the load, and 5,857 of 31,821 calls failed as overloaded. No cancel did.
After the fix of NODE-602, three runs of 30 s had 0, 0 and 345 failed calls; the limit starts at a random time.
On a simulated clock, the limit reaches its minimum within a minute, before and after the fix of NODE-602.

**Cause:** The signal is a period's median round trip less the least of the last seconds. Jitter keeps that above its target at any rate, and is too uneven to count as a longer route.

**Failed attempt:** Each period's least round trip as the signal, as in CoDel, let a slow ledger's queue grow to 5 s in `TestSlowLedgerStaysBusyAndDelaysNoCancel`.

**Not tried:** A limit that has halved without shortening the delay could raise the target. A ledger that reports its own queue would need no baseline at all.

**Proposed fix,** from a second model, which has not run it. Round trips alone cannot tell the two apart: both raise the median above the least. Only a queue depends on the rate, and only the ledger sees it directly.

1. Let the replica that verifies a batch report how long it held it, from the request's arrival to the answer, in an optional field that a forwarding replica or mirror passes on. Use that time in place of the round trip. It has no route in it, so `followLongerRoute` and the correction for the input delay would go.
2. That misses a queue in front of the handler, such as a full link or a paused process. So keep the round trip for the window, which bounds the bytes in flight, and let only the reported time lower the rate and the credit. The window must then use the recent median and not the least, or it becomes the limit under jitter.
3. A ledger of 0.5.0 reports nothing, and keeps today's signal. If that matters, test the limit: once the answered rate has halved and the median delay over eight periods has not fallen by a quarter, add that delay to the target until the baseline is reset.
   A ledger that is slower than the minimum window looks the same, so cap the addition at one interval.

A false report can only make a gateway send more or less to the ledger that gave it. The fix must pass this bug's test, `TestSlowLedgerStaysBusyAndDelaysNoCancel`, `TestOwnQueueAtTheLedgerStaysShortBelowTheMinimumRate` and a new case with both jitter and a slow ledger.
Then compare it under `--fault starve-replicas`, where a replica is stopped for parts of each period, and so cannot time all of a request's wait.

**The best bound** is the minimum rate of about 200 orders a second. Urgent lanes are not limited.

**Test:** `TestExpectedFailureJitterOfTheRouteLimitsNoOrders`.
