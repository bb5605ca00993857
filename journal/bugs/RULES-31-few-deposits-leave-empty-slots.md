# RULES-31: Six deposits during a paced eviction made a later one miss the 40 blocks

**Found by:** A model that tested the fix of RULES-1.

**How it showed:** In RULES-1's case with six single deposits between the two evictions, the blocks paid 495, 400 and 494 refunds. The second eviction, of 19,950, took 41 blocks, and the audit reported a violation.

**Cause:** Five deposits filled the probe of five slots, so the next batch left 100, which one deposit used.

**Fix:** While an eviction of all open bids would miss the deadline, the reserve grows only to four times the slots that deposits have just used, and at least to 20.

**Cost:** In such a book, a burst of deposits gets 5, 20 and 80 slots in its first blocks, instead of 5, 100 and 100. Empty slots are fewer but remain; [the design](../refund-slack.md#what-remains) says why.

**Tests:** `TestFewDepositsDuringAPacedEvictionLeaveFewSlotsEmpty` counts 41 blocks without the fix. The tester's script passes.

**Still open:** With 26 deposits, 19,950 refunds take 41 blocks. [No rule removes that](../refund-slack.md#no-rule-serves-both) unless it shuts deposits out. `TestExpectedFailureEmptyDepositSlotsDelayNoLaterEviction` shows it, and holds the bound of six slots for each deposit.
