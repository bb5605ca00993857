# Review: the fixes of the pacing's own review

A model that wrote none of them tested the fixes of NODE-600, NODE-601, CLIENT-600, CLIENT-601 and LIMIT-13 on real processes, on a busy shared machine. Each case ran once unless it has several figures.

## What broke

- The fix of NODE-601 caused [NODE-602](bugs/NODE-602-queue-mistaken-for-a-route.md).
- The fix of [NODE-600](bugs/NODE-600-hedge-after-timeout.md) did not cover two silent endpoints.

Both are partly fixed, and nobody else has tested those changes.

## What held

| Case | Result |
|---|---|
| CLIENT-600's script | The read left the frozen node after 3.6 s. |
| CLIENT-601's script | The slowest order took 1.0 s. |
| 40 orders a second with `RequireReceipts`, and forks in 10% of the blocks (LIMIT-13) | None of 3,573 failed, and the slowest took 30.8 s. |
| A rise of the round trip by 150 ms, at 2,000 calls and 40,000 quotes a second | One order was refused. |

**Surges of first calls** showed no regression. The load of first-calls.md ran ten times with each build in turn, on 2 to 4 shared cores and without its signals. It never collapsed, so this says little about starved gateways.

| Build | Failed calls of 327,400 | Requests for a call | Cancel p99, s |
|---|---|---|---|
| 683f62bd | 6 | 0.27 to 0.85 | 0.3 to 9.8 |
| With the clients' fixes | 9 | 0.27 to 1.00 | 0.3 to 13.5 |

## Not tried

The larger batches of an overdue ledger were part of every run of the new gateway, but were not compared alone. The profile `standard`, `--fault starve-replicas`, the peak and the crash were not run.
