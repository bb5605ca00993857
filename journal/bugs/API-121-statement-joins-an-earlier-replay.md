# API-121: A statement of an ended period was a replay from before its end

**Found by:** A model that tested the read path.

**How it showed:** A user interrupted `kaldera statement` during a replay, and repeated it after the period's end. It lacked a final deposit of 777 COIN (O11).

**Cause:** A request joined any replay of the same period, and only `min_height` discarded its result (API-8).

**Fix:** Once the period has ended, the node discards a replay that started earlier. For a period that has not ended, the CLI sends the node's height as `min_height`.

**Cost:** A second replay.

**Test:** `TestStatementOfAnEndedPeriodIsNotAReplayFromBeforeItsEnd` fails without the node's fix, and `TestStatementOfAnOpenPeriodRequiresTheCurrentHeight` without the CLI's.
