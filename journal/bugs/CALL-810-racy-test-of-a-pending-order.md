# CALL-810: the test of a cancel for a pending order had a race

**Found** by a model that ran the connector's tests on a loaded machine. `TestCancelsCoverAnOrderThatIsStillPending` failed once, and then passed 150 repetitions, half of them at bd14aac3.

**Cause.** The test sent its cancel once the store had the order. If that order was not yet signed, the cancel failed it, and the connector answered `Unknown order sent.` instead of `CANCELED`.
At bd14aac3, a delay of 200 ms before an order's signature gave the same failure in three of three runs.

**Fix.** The test waits until the mempool has the order. It then passes with that delay. Its assertions are unchanged.

**Cost.** It no longer reaches, by chance, an order that is still in the connector's queue.
