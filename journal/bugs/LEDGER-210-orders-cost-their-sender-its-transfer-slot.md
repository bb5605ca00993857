# LEDGER-210: a trader's own orders let a weaker filler exclude its deposit

**Found** by a model that tested the ledger's promises. A trader with 1 COIN sent 10 orders a block. Its deposit stayed out of 40 of 40 blocks against a filler with 400 COIN and no older account,
and against one with 125 older accounts and 360 COIN (L5).

**Cause.** Bytes that were not scarce were charged against the scarce slots. In step 3, the orders that step 2 had selected used up the 512 bytes. In step 2, they were added to the transfer's rank.

**Fix.** In step 2, a transaction with transfers ranks by the larger of its sender's totals of bytes and of slots, instead of their sum. In step 3, a sender that still waits for its first transfer gets its 512 bytes anew.
A filler's bytes and slots each stay within its share in step 2, and each account still takes at most 512 bytes in step 3, so the documented bounds are unchanged. Both of the tester's deposits are now in the first block.

**Cost.** Two sums for each sender and one more pass over the unselected transactions, only in a congested block. [Performance](../release-comparisons.md#cost-of-the-fixes) has the time of such a block with all fixes. Beside several busy lanes, a deposit can wait for the fourth block (LEDGER-121).

**Test.** `TestOrdersOfItsSenderDoNotLowerWhatAFillerNeedsToExcludeADeposit` fails without either half of the fix.

**The rest** was [LEDGER-164](LEDGER-164-busy-lanes-exclude-deposit.md).
