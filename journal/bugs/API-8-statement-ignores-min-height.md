# API-8: Statement ignores min height

**Found by:** A model that tested the read path.

**How it showed:** A replayed statement lacked a final deposit.

**Cause:** A request joined a replay from before its `min_height`.

**Fix:** The node discards such a result and replays again.

**Cost:** A second replay.

**Tests:** `TestReplayedStatementRespectsMinHeight`. A later check removed the fix and saw the failure.
