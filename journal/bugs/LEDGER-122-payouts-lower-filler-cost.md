# LEDGER-122: while payouts queued, a fifth of the documented filler excluded a deposit

**Found** by a model that tested the ledger's promises. With 12,000 queued withdrawals, 80 times a trader's coins and 26 older accounts kept its deposit out of 20 blocks (L5; 2 of 2 runs).

**Cause.** The shares divided only the 100 slots that custody left, and began again in each block.

**Fix.** Consecutive congested blocks count as one until they have offered 500 slots. Coins that an account receives in such a round win it no slot, and an account gets one slot by age.
The tester's deposit then took 4 blocks.

A first version moved the count of won slots along with the coins. A model that tested it found that custody's refunds returned coins without their count,
so two alternating accounts needed only 161 times the trader's coins (2 of 2 runs). That deposit now takes 3 blocks.

**Cost.** A sender with many transfers lets others go first in the later blocks of such a round, and so does a newly funded one. The count is in the leader's memory, so a new leader begins again.
With the first version and LEDGER-121, a block from a full mempool took 238 to 271 ms on shared cores, and 214 to 386 ms before (three runs each).

**Tests.** `TestPayoutsDoNotLowerWhatAFillerNeedsToExcludeADeposit` and `TestRefundsDoNotLowerWhatAFillerNeeds`.
