# WEB-88: a filled order was reported as reverted once its outcome was pruned

**Found by:** A model that tested the fix of [WEB-87](WEB-87-result-lost-in-a-thefts-block.md). It is a regression of that fix.

**How it showed:** A bot was paused between an order's result and its finality, until the node had pruned that block. `waitUntilFinal` threw `ResultReverted`, although the fill stood.

**Cause:** A pruned outcome has no operations, like one in the block of a theft.

**Fix:** An empty outcome below `history.retained_from` is no reversal.

**Cost:** As before WEB-87, a change of a result goes unnoticed once its outcome is pruned.

**Test:** "a result whose outcome the node has pruned is not reverted" in `reported-results.test.ts`, which fails without the fix.
