# API-11: Pruning hides a gap

**Found by:** A model that tested the read path.

**How it showed:** A backfilling node answered 404 for a final deposit.

**Cause:** The gaps were computed from the most pruned class.

**Fix:** They are computed from the least pruned class.

**Cost:** None.

**Tests:** `TestPrunedClassDoesNotHideTheGapOfAnother`. A later check removed the fix and saw the failure.
