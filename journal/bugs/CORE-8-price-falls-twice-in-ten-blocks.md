# CORE-8: the default feed lowered a price by 51% within 10 blocks

**Found by** a model that tested the state machine and the price feed. **Promise:** X18.

**How it showed.** With an ask at a tenth of the price, the reference price fell from 4.000 to 1.960 in 7 to 9 blocks.

**Cause.** `computeStepRange` bounded each aligned period of 10 blocks, so a step late in one period could be followed by one early in the next.

**Fix.** A report stays within one step of the reference price of each of the last 10 blocks, or of the node's own report if that has stood for 10 blocks.
[CORE-17](CORE-17-expiring-feeds-allow-two-falls.md) replaced the second part.

| Blocks until the price arrives, in `TestStandingQuotesMoveThePrice` | Halving | 90% fall | 5% rise |
|---|---|---|---|
| c6e7c95 | 34 | 84 | 66 |
| Only the last 10 reference prices | 41 | 111 | 93 |
| Also the own report (built) | 37 | 87 | 69 |

The second row was the first attempt. Each step then waits for the previous one to reach the median, and `TestRealFallLowersTheLimitInBothCoins` failed with 175 late blocks of 160.

**Cost.** Three blocks in these cases. The old figures needed the forbidden step, so that test's exact counts changed.

**Test.** `TestNoTenBlocksExceedTheStepBounds` tries all ten phases, and failed before the fix.
