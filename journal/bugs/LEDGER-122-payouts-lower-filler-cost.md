# LEDGER-122: while payouts queued, a fifth of the documented filler excluded a deposit

**Found** by a model that tested the ledger's promises. With 12,000 queued withdrawals, 80 times a trader's coins and 26 older accounts kept its deposit out of 20 blocks (L5; 2 of 2 runs).

**Cause.** The shares divided only the 100 slots that custody left, and began again in each block.

**Fix.** Consecutive congested blocks count as one until they have offered 500 slots. The slots that coins have won follow those coins to other accounts, and an account gets one slot by age.
The tester's deposit then took 4 blocks.

**Cost.** A sender with many transfers lets others go first in the later blocks of such a round. The count is in the leader's memory, so a new leader begins again.
With this fix and LEDGER-121, a block from a full mempool took 238 to 271 ms on shared cores, and 214 to 386 ms before (three runs each).

**Still open.** A model that tested the fix found that coins which custody refunds return without their count. Two accounts that alternate then need 161 times the trader's coins (2 of 2 runs).
No fix for that was tried.

**Tests.** `TestPayoutsDoNotLowerWhatAFillerNeedsToExcludeADeposit`. `TestExpectedFailureRefundsDoNotLowerWhatAFillerNeeds` shows the open case.
