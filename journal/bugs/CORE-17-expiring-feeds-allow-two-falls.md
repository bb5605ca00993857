# CORE-17: when crashed nodes' feeds expired, the price fell by 51% within 10 blocks

- **Found by:** a model that tested the fix of CORE-8, as a lead. It showed once CORE-21 was fixed.
- **How it showed:** With 2 of 7 signers killed during a fall, the price went from 2.800 to 1.372 in 10 blocks.
- **Cause:** A node could step from its own previous report, because the median of reports that each keep the bound keeps it too. That holds only for a fixed set of reports.
  An expiry, an abstention or an election moved the median to a node that reports earlier.
- **Fix:** A report stays within one step of each of the last 10 reference prices, which bounds the median of every set. Alone that is CORE-21, so each node also sends a
  heartbeat in the block in which a price that bounds its report leaves those 10. The rules did not change.
- **Earlier attempt:** Dropping the step from the own report only before an expiry left abstentions and elections open.
- **Cost:** While a price moves at its bound, each node sends one more heartbeat for each change of that price, and at most one a block. A halving, a 90% fall and
  a 5% rise still take 37, 87 and 69 blocks.
- **Tests:** `TestAbstentionAllowsNoSecondStepInTenBlocks`, `TestExpiryOfStoppedNodesFeedsAllowsNoSecondStepInTenBlocks` and
  `TestPriceStepsCauseExtraHeartbeatsOnlyUntilThePriceArrives`.
