# CORE-13: a low price rose by up to 9% in 10 blocks

- **Found by:** a model that tested the core.
- **How it showed:** With one bid at 0.05, KAL/USD rose from 0.011 to 0.021 in 100 blocks, against about 10%.
- **Cause:** `computeStepRange` rounded every rise up to a base unit.
- **Fix:** It rounds down. Below 100 base units no rise is as small as 1%, and the price would be frozen. There a node's first report of each period may add one unit, and
  the period is that unit's worth of steps, rounded up to a power of two. Exact periods would differ with the price, and the next one could end right after a rise.
- **Cost:** A price below 200 base units rises by as little as 0.5% in 10 blocks on average. Below 100, a single step still exceeds 1%, since it cannot be smaller.
- **Tests:** `TestLowPriceRisesByAtMostOnePercentInTenBlocksOnAverage`. `TestNoTenBlocksExceedTheStepBounds` no longer tolerates the rounding.
