# REPORT-3: a node whose EVM node imported no blocks was never stale

**Found by:** A model that tested 699c950e.

**How it showed:** A gateway showed a balance of 100 USD instead of 30 for a minute, without a mark (E15).

**Cause:** Any answer without a new block counted as current.

**Fix:** The deriver is current only while the endpoint's latest block is under 20 s old, by its timestamp or its first appearance, and at most a minute newer than the finalized one.

**Cost:** A stopped chain or a clock that is 15 s fast makes a node stale. The devnet produces no block until its nodes are live, so its derivers have `--block-age-max 0`. So do those of the launch test, whose chain starts behind the clock.

**Test:** `TestFollowerIsNotCurrentWhileItsEndpointImportsNoBlocks` and `TestFollowerIsNotCurrentWhileTheFinalizedTagIsFrozen`.
