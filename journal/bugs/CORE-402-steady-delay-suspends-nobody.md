# CORE-402: In `fast`, a steady delay of up to 4 blocks suspends nobody (open)

**Found by:** A model that checked the [promises in `fast`](../fast-promises.md).

**Cause:** A batch that executes within 1 s is punctual, and ends a shortfall.

**No fix keeps G7.** With region A cut off, healthy signers took [up to 4 blocks](../emulated-regions.md), and the late posts are always those of the most distant region. Signers that wait that long on purpose produce the same blocks.
A rule that suspends them also suspends the healthy ones, and doubles their cooldown each time. A lower `lateBatchMs` was not built for that reason.

**Test:** `TestExpectedFailureSignersThatDelayEveryBatchAreSuspended`, which also holds the bound: a delay of 5 blocks suspends.
