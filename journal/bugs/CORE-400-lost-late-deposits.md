# CORE-400: Dust, and a successor's withdrawal, were lost at a closed exchange (partly fixed)

**Found by:** The model that built the [late refunds](../late-refunds.md), from their design.

**How it showed:** Dust at a full queue of late refunds got `deposit_lost`. So did a withdrawal from a successor to the closed custody, on its second return.

**Cause:** The queue paid 500 refunds in ten blocks, but could gain 500 in each. And a refund goes to the sender, which for a withdrawal is the successor's custody. That cannot tell whose coins they were, and sends them back.

**Fix:** From half of a full queue on, a batch is due in every block. An exported genesis lists the custody addresses of up to 64 predecessors, and the successor rejects a withdrawal to one.

**Cost:** Beyond half of the queue, 500 dust deposits cost the operators one more batch at once, instead of later. A successor's genesis has 20 more bytes for each predecessor.

**What remains, and why:**

- Below a threshold, nothing may leave custody (P4).
- While the closing pays or its batches are late, refunds arrive and none leaves. Each needs a record, so the queue is either unbounded, as in [CORE-11](CORE-11-refunds-exceed-queue-bound.md), or loses some. It loses the smallest.
- An unrelated exchange's withdrawal names no trader, so no refund can reach that trader. Returning the coins for ever would not either.

**Tests:** `TestDustCannotFillTheQueueOfLateRefundsWhileItsBatchesExecute`, `TestSuccessorRejectsAWithdrawalToItsPredecessor` and `TestSuccessorNamesTheNewestPredecessors`. The reference model, the simulation and the audit have the rejection.
None of them fixes the blocks of late refunds. `TestDustNeitherExcludesNorDelaysALargeLateRefund` now needs a stalled batch to fill the queue.
