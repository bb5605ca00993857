# NODE-602: A gateway took its own queue for an ever longer route

**Found by:** A model that tested the fix of NODE-601, which caused it. It was in no release.

**How it showed:** In `fast`, at 1,000 calls a second, a proxy passed only 60 kB a second to the ledger. Within 33 s, the p99 of cancels reached 6.4 and 7.8 s, and the carried load fell by half. Before that fix, it was 1.9 and 2.3 s.

**Cause:** The minimum limit exceeded that capacity, so only the window bounded the queue, and kept it steady. A steady delay raised the baseline, which widened the window, and so on.

**Fix:** The minimum window no longer depends on the baseline: it is the minimum rate over a route of 220 ms. Above that, the window follows the controller's own rate, which may now fall below the minimum.
So a wrong baseline cannot feed itself, and the rule about the minimum limit is gone. The rate at which a node sends and admits keeps its minimum.

| Build | Cancel p99 with the proxy, s | Slowest cancel on a simulated clock, s |
|---|---|---|
| The first fix, below | 1.8; 3.3, where the carried load fell to a quarter at the end | 5.5, and rising |
| No minimum at all | Not run | 0.7 |
| In use | 1.5; 1.8 | 0.9 |

Old and new ran at the same time. The simulated ledger carries 17 transactions a second, 10 of them cancels. After two rises of the route by 400 ms, 29 calls failed, against 38 before.

**Failed attempts:**

- Never raising the baseline at the minimum gave 1.9 s. But two rises of the route by 400 ms then failed 1,298 calls.
- Raising it only once there was the first fix. Each expiry of the baseline still adopted the node's own queue.
- Without any minimum, [jitter](NODE-603-jitter-mistaken-for-a-queue.md) took a healthy ledger's orders to almost none.

**Cost:** Under a limit, a route longer than 220 ms can carry less than the minimum rate. With 400 ms of simulated jitter it carried 7 large orders a second instead of 10.

**Test:** `TestOwnQueueAtTheLedgerStaysShortBelowTheMinimumRate`. It replaces the test of the single raise.
