# NODE-603: A gateway took jitter for a queue at the ledger

**Found by:** The model that fixed [NODE-602](NODE-602-queue-mistaken-for-a-route.md), while it compared designs. The [pacing](../ledger-pacing.md) caused it, so no release has it.

**How it showed:** In `fast`, at 1,000 calls a second, a proxy delayed each request to an idle ledger by a random 0 to 200 ms more. The gateway fell to half of the load, and 5,857 of 31,821 calls failed as overloaded. No cancel did.

**Cause:** The signal was a period's median round trip less the least of the last seconds. Jitter keeps that above its target at any rate, and is too uneven to count as a longer route.

**Fix:** A replica reports in a header how long it held a submission. The gateway measures the jitter of the rest of each round trip, and subtracts up to 400 ms of it from the signal.

| Rule | Reason |
|---|---|
| Only a batch without a delay that overtakes an earlier one shows jitter. | A queue on the link delays all batches, and keeps their order. |
| A reported queue suspends the estimate for eight periods, and a ledger that reports nothing gives none. | A starved replica reads its requests late, which looks like jitter. It so gets the earlier signal. |
| Jitter delays a limit only after three periods have shown it, and a new limit clears the estimate. | The start of a queue can reorder batches. |
| Under a limit with jitter, the rate rises by at most a tenth in a period, and the limit ends only at twice the load. | The estimate may hide a short queue. |

Old and new ran that load at the same time, once each. With 200 ms of jitter, 6,711 calls failed before and none after. With 300 ms, 13,408 and none.

With `--fault starve-replicas` at 3,000 calls a second on four busy cores, three pairs had a cancel p99 of 1.9, 1.0 and 1.4 s before, and 2.0, 1.3 and 10.5 s after. In the last, the generator itself fell behind, and 34 cancels failed.
A fourth run logged the estimate: it was 0 in every period under the quota, so the signal was the old one.

**Failed attempts,** on a simulated clock. The queue there is one that the ledger does not report, and cancels took under 1 s behind it before.

| Attempt | Slowest cancel, s |
|---|---|
| Each period's least round trip as the signal, as in CoDel | 5 |
| The largest decrease between two answers as the jitter, for 5 to 10 s, also in the window | 7.5: the baseline adopted the hidden queue |
| Only decreases to the baseline, for 2 s | 2.4 |
| Only overtaking, with the usual end of a limit | 6.8 |
| Also slow probing, but with jitter from one period | 3.2 at the onset, against 1.5 |

The reported time alone as the signal was not built: it misses a full link and a stopped process.

**Cost:** Jitter that starts suddenly still limits orders for a few seconds. While the ledger has a queue, jitter still counts as delay, so with 200 ms of it a slow simulated ledger was used to a third.
After that ledger's recovery, the limit took about 15 s to end. On a route with jitter, a queue on the link is longer by up to that jitter.
Jitter between replicas, or on the route to a deriver or a ledger of 0.5.0, is taken for a queue as before. So is jitter on one HTTP/2 connection, which reorders nothing.

**Tests:** `TestJitterOfTheRouteLimitsNoOrders` and `TestJitterHidesNoSlowLedger` fail without the fix. Also `TestUnreportedQueueStartsTheLimitInTime` and `TestEveryReplicaReportsTheServiceTimeOfASubmission`.
