# NODE-602: A gateway took its own queue for an ever longer route

**Found by:** A model that tested the fix of NODE-601, which caused it. It was in no release.

**How it showed:** In `fast`, at 1,000 calls a second, a proxy passed only 60 kB a second to the ledger. Within 33 s, the p99 of cancels reached 6.4 and 7.8 s, and the carried load fell by half. Before that fix, it was 1.9 and 2.3 s.

**Cause:** The minimum limit exceeded that capacity, so only the window bounded the queue, and kept it steady. A steady delay raised the baseline, which widened the window, and so on.

**Fix:** At the minimum limit, the baseline is raised only once until the limit ends. The p99 was then 1.6 and 3.3 s.

**Failed attempt:** Never raising it at the minimum gave 1.9 s. But two rises of the route by 400 ms then failed 1,298 calls, against 1 before and 4 with the fix.

**What remains:** The one raise can still be wrong, and so can the baseline's expiry. In the slower run, the carried load fell by half at the end.
On a simulated clock, with a ledger that carries 17 transactions a second and 10 cancels among them, the baseline rose from 0.22 to 3.8 s in a minute, and cancels took 5.4 s.
Each expiry adopts round trips that include the node's own queue. A fix needs a sample with an empty queue, as BBR's probe takes one, and was not tried.
`TestExpectedFailureOwnQueueAtTheLedgerIsNoLongerRoute` shows it.

**Test:** `TestSteadyDelayRaisesTheBaselineOnceAtTheMinimumLimit`.
