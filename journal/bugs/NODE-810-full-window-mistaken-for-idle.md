# NODE-810: A gateway took its full window for an idle period, and started no limit

**Found by:** The model that fixed [NODE-603](NODE-603-jitter-mistaken-for-a-queue.md), on a simulated clock. The [pacing](../ledger-pacing.md) caused it, so no release has it.

**How it showed:** Behind a link that carried a quarter of the load, a limit ended and the next one started 13 s later. Cancels took 4.8 s meanwhile.

**Cause:** Three periods after an idle one start no limit and have no window, because they open connections. A period counted as idle if the node sent little.
That also happens while its window is full. So the node dropped the window just when the ledger was overdue, and each later burst and pause renewed those three periods.

**Fix:** A period is idle only if it also has few answers.

| Part of the load that the link carries | Slowest cancel before, s | After, s |
|---|---|---|
| A half | 0.8 to 2.4 | 0.7 to 0.8 |
| A third | 3.5 to 4.0 | 1.0 |
| A quarter | 4.8 | 1.3 |
| A sixth | 5.5 to 5.9 | 0.8 to 1.8 |

Each is three runs of 40 s on the simulated clock.

On real processes, a proxy passed 250 kB a second of 3,000 calls. Old and new ran at the same time, twice, on a busy machine. In one run the old build stopped completing calls and never recovered, and 6,547 cancels failed.
The other three had no failed cancel, and a p99 of 1.35 s before and 1.09 and 1.53 s after. The pacer was not traced in that collapse, so this bug is only its likely cause.

**Cost:** In the first of those pairs, the new build limited orders during a stall of the host before the fault, and the old one did not.
A ledger that answers less than the minimum rate can still look idle. By reading, a queue that has reached the batches' timeout in another way can still last, because urgent lanes are resent without a limit. A [later test](../review-restarts-in-a-stall-and-jitter.md#pacing) showed that behind a proxy which keeps abandoned requests.

**The run with 3,771 failed cancels** in the [review of the pacing](../review-pruned-no-ops-and-pacing.md#node-602) was traced by reading only, and its cause is not established.
It was seconds behind before the quota began. This bug fits that: without a limit, the queue at the ledger grows until batches reach their timeout of 5 s, and a batch without an answer never updates the pacer. But the other build had this bug too.
Two more causes are possible. The quota is half of what a replica has just used, so on shared cores it can fall below what cancels alone need, and nothing limits those.
And since NODE-602, the minimum window ignores a baseline of seconds. Urgent lanes can then fill it, and a held order delays a cancel that its client sends through another node.

**Test:** `TestLimitStartsAgainBehindAFullWindow`.
