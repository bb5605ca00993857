# LIMIT-1: Eight orders a second delayed payouts without bound

**Found by:** A model that tested the limits of 699c950e.

**How it showed:** In a full book with a larger ask in every 251st slot, each block with one more order took 320 to 350 ms, and the lag grew.

**Cause:** The sample that bounds the scan for the smallest orders had fixed slots, and a misleading sample made the block sort the whole book. Many sides that may each lose fewer than 251 orders mislead any sample.

**Fix:** The sample takes one slot of each 251 by the process's private hash and the height. The collected orders go through quickselect with private pivots, so the worst case is linear, and only the closed orders are sorted. The result is the same, so no rule changes.

**Tests:** `TestNoPlacementOfLargeOrdersMisleadsTheSample` counts the collected orders, and `TestSelectionOfTheSmallestOrdersDoesNotDependOnTheSample` compares with a full sort.
