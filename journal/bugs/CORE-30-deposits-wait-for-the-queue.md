# CORE-30: a transaction of 6 deposits waited for the whole withdrawal queue

- **Found by:** models that reviewed the rules and tested the fix of CORE-6.
- **How it showed:** Under a long queue, blocks left 5 slots, and a transaction with 6 transfers entered none of them. Behind an eviction, single deposits
  missed 6 or 7 blocks in a random model of the outbox, against X14's 5.
- **Cause:** The reserve grew only with a demand that a block showed. A transaction that does not fit shows none, and limit refunds can hide it.
- **Fix:** In rules version 4, a block that follows four with over 400 payouts each leaves 100 slots, whatever the demand. The state has one more counter.
  Four and not five, because limit refunds can take a reserve that was sealed ahead. The same model, with 1,500 seeds each, now gives at most 4 blocks
  with stalls, 4 with evictions and 5 with both.
- **Cost:** A long queue pays 476 withdrawals a block instead of 495. 40,000 take 84 blocks instead of 81, and 86 without peer links. Limit refunds still use every slot.
  No rule that admits 100 transfers in every six blocks can use over 96.7% of the slots, so `TestFortyThousandWithdrawalsUseNearlyEverySlot` now requires 95% and 93%
  instead of 98% and 95%. `TestBacklogFillsEveryBlockUpToItsReserveAfterOutage`, the scenarios' count of unfilled blocks and the promise check know the new reserve.
- **Limit:** A transaction with over 100 transfers exceeds X14's slots, and still waits for the end of the queue. By reading, a block that executes only
  part of its batches can move the rest into a reserve that was sealed ahead, and so postpone the 100 slots by up to four blocks.
- **Tests:** `TestTransactionOfManyDepositsWaitsAtMostFiveBlocksUnderEndlessDust` and `TestDepositsBehindAnEvictionMissAtMostFiveBlocks`.
