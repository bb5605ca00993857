# LARGE-700: With `payout_queue_max` below 1,000, late dust was lost while every batch was punctual (fixed)

**Found by:** A model that tested the fix of [CORE-400](CORE-400-lost-late-deposits.md) on separate processes.

**How it showed:** A closed exchange had `payout_queue_max` 400. Of 2,000 late deposits of one base unit, 500 were never refunded, in both runs, and the audit was clean. With 1,000, 2,000 and 4,000, none was lost. The manual said that the queue fills only before the last closing payout or while batches are late.

**Cause:** A batch is due from half of a full queue on, and is sealed after the block's deposits. One block adds up to 500, so the other half must hold 500. The fix of CORE-400 did not cause the loss, but left it.

**Fix:** The queue of late refunds takes at least 1,000 entries before its rising minimum applies, and the audit excuses no loss below that. The cadence is unchanged. The same run then refunded all 2,000.

**Cost:** At most 999 more records in a closed exchange. Nothing changes for a value of 1,000 or more, such as the default of 200,000, or before rules version 6.

**Test:** `TestDustCannotFillTheQueueOfLateRefundsWhileItsBatchesExecute`, now for five values from 1 to 2,000. It fails without the fix.
