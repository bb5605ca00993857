# TOOL-17: the objection presented the loss of a final block as a fork

**Found by:** A model that tested 699c950e.

**How it showed:** A mirror stopped just before a fork of depth 2, and the ledger was restored from it. The objection showed one missing block, which the manual called harmless. Abandoning it replaced a final block, and all nodes halted (R11).

**Cause:** `Chain.CheckHeads` returned at the comparison of heights. A proposal also showed only its latest objection, so a lagging mirror could hide a node's.

**Fix:** `Chain.ComputeLoss` compares the hashes that overlap, and counts the final blocks that an abandonment loses. Objections and the refusals of `ledger recover` state its result, and a proposal keeps the objection with the largest loss.

**Cost:** Three headers cannot show how far below them two branches part, so the count is a lower bound unless a hash matches.

**Test:** `TestObjectionComparesHashesAndCountsTheFinalBlocksThatItWouldLose` and `TestLaggingMirrorDoesNotHideTheLargerLossOfANode`.
