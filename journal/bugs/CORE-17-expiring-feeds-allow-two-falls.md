# CORE-17: when crashed nodes' feeds expired, the price fell by 51% within 10 blocks

- **Found by:** a model that tested the fix of CORE-8, as a lead. It showed once CORE-21 was fixed.
- **How it showed:** With 2 of 7 signers killed during a fall, the price went from 2.800 to 1.372 in 10 blocks.
- **Cause:** A node may step from its own previous report, because the median of reports that each keep the bound keeps it too. That holds only for a fixed set of reports.
  When the old, high feeds expired, the median moved to a node that reports earlier.
- **Fix:** In the two heartbeat intervals before an overdue feed expires, a node steps only from the reference prices.
- **Cost:** During those 20 blocks a step also waits for the previous one to reach the median.
- **Limit:** An election, or a signer that abstains or configures a price, also changes that set, and can still bring one step forward.
- **Test:** `TestExpiryOfStoppedNodesFeedsAllowsNoSecondStepInTenBlocks`.
- **Open:** `core17_abstention_advances_step.py` shows a fall of 51% in 10 blocks after one of five signers abstains. An election changes the set likewise, by reading. A node learns of neither
  before its report stands. Steps from the reference prices alone are safe for every set, but are CORE-21: a fall of 90% then takes 124 blocks instead of 84.
  Holding the price for 10 blocks after each change of the set was not built: one signer could then stop every fall by abstaining in turns. A late fall
  leaves the limit above the collateral, while an early one only refunds bids sooner.
