# LAST-721: late dust fills the refund queue on an EVM chain

**Found** by a model that tested LARGE-700's fix. With `payout_queue_max` 1,000, a closed exchange got 1,200 deposits of one base unit in one geth block. 200 got `deposit_lost` in both runs, and the audit was clean. 900 were all refunded.

**Cause.** `lateQueueCapacityMin` assumes at most 500 deposits in a block, which only the simulated ledger enforces. One batch of 500 is outstanding at a time, so by reading a faster flow also fills the default of 200,000.

**State.** Open, with no attempt at a fix and no test.
