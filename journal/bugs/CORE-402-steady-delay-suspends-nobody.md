# CORE-402: In `fast`, a steady delay of up to 4 blocks suspends nobody (open)

**Found by:** A model that checked the [promises in `fast`](../fast-promises.md).

**Cause:** A batch that executes within 1 s is punctual, and ends a shortfall.

**No fix keeps G7.** With region A cut off, healthy signers took [up to 4 blocks](../emulated-regions.md), and the late posts are always those of the most distant region. Signers that wait that long on purpose produce the same blocks.
A rule that suspends them also suspends the healthy ones, and doubles their cooldown each time.

**Attempt.** A lower `lateBatchMs` was built, and run in the registry's tests with ten signers, of which three always post too late, and one batch in each of 400 blocks.

| `lateBatchMs` | Least steady delay that suspends |
|---|---|
| 1,000 (kept) | 5 blocks |
| 750 | 4 blocks |
| 500 | 3 blocks |
| 250 | 2 blocks |

Each suspension came after 24 blocks. So every lower value suspends at a delay that healthy signers have shown, and none ends the bug, because the delayers can wait one block less. The emulated regions were not run again, and their 4 blocks are a maximum.
With 500, `TestPunctualBatchEndsAShortfall` also fails: a steady delay of 2 blocks with a brief peak every 10 s then suspends.

**Test:** `TestExpectedFailureSignersThatDelayEveryBatchAreSuspended`, which also holds the bound: a delay of 5 blocks suspends.
