# LAST-721: late dust fills the refund queue on an EVM chain

**Found** by a model that tested LARGE-700's fix. With `payout_queue_max` 1,000, a closed exchange got 1,200 deposits of one base unit in one geth block. 200 got `deposit_lost` in both runs, and the audit was clean. 900 were all refunded.

**Cause.** The least capacity, 1,000, assumed at most 500 deposits in a block, which only the simulated ledger enforces. One batch of 500 is outstanding at a time, so by reading a faster flow also fills the default of 200,000.

Dust also harmed larger deposits. It filled the queue up to the rising minimum, so 8,192 deposits of the withdrawal minimum then doubled that.

**Fix.** The queue of late refunds no longer depends on `payout_queue_max`. A deposit below the withdrawal minimum is queued behind fewer than 200,000 refunds, and the rising minimum begins at 400,000.
So larger deposits always have 200,000 entries that no dust can take. A transfer's log alone costs 1,756 gas, so 200,000 transfers need over 350 million. The audit excuses no loss below those numbers.

The other options were compared by reasoning.

| Option | Why not |
|---|---|
| No bound | It loses nothing until the nodes run out of memory or cannot load a snapshot, as in [CORE-11](CORE-11-refunds-exceed-queue-bound.md). Then dust would stop every refund. |
| Merge a sender's refunds | Each deposit's receipt needs its own payout id, and new senders only cost gas. |
| More batches in a height | A refund costs the operators more gas than a deposit costs its sender, so a sender who fills blocks still wins. |
| Scale both numbers with `payout_queue_max` | A snapshot may hold that many payouts plus 2^20, which both queues together could exceed. |

**What remains** is in [CORE-400](CORE-400-lost-late-deposits.md): dust behind 200,000 refunds, which on an EVM chain a steady flow can queue while batches are punctual. CORE-11's argument shows that no bounded state avoids it.

**Cost.** A closed exchange can hold 662,144 late refunds instead of 462,144, also with a small `payout_queue_max`. One above 200,000 no longer enlarges this queue.

**Tests.** `TestBlockWithMoreLateDustThanPayoutQueueMaxIsRefunded`, `TestDustNeitherExcludesNorDelaysALargeLateRefund` and the audit's `TestLostLateDepositIsExcusedOnlyByAFullQueueForItsAmount` fail without the fix.
`TestExpectedFailureLateDustIsRefundedBehindAFullQueue` holds the bound. The reference model now also sends late dust. The simulation runs the audit, but no seed fills this queue.
