# STALL-703: the promise check failed if a fork replaced its first block

**Found by:** A model that ran the promise check on geth.

**How it showed:** 47,194 violations, after the recorder's streams had ended at once with `cursor_expired`. The exchange was right.

**Cause:** The recorder subscribed with a cursor without a final height, which expires with its block.

**Fix:** Its cursor has a final height.

**Test:** `TestStartCursorHasAFinalHeightThatNoForkReplaces` checks the cursor. The next run passed, but the fork's timing is random.
