# API-3: Reads delay a block

**Found by:** A model that tested the read path.

**How it showed:** Reads of open orders made a block take 13 to 18 s.

**Cause:** Each chunk of a block served a read that scanned the undo log.

**Fix:** A block serves no further reads after 50 ms of them.

**Cost:** Later reads wait for the block.

**Tests:** `TestSlowReadsOfOneBlockHaveATotalBound`. A later check removed the fix and saw the failure.
