# API-121: A statement of an ended period was a replay from before its end

**Found by:** A model that tested the read path.

**How it showed:** A user interrupted `kaldera statement` during a replay, and repeated it after the period's end. It lacked a final deposit of 777 COIN (O11).

**Cause:** A request joined any replay of the same period, and only `min_height` discarded its result (API-8).

**Fix:** The node adds the blocks that became final since the replay's start from its history, and checks that the balances reconcile. That covers every client.
If it has pruned those too, it repeats the replay once, which a tester's find required. More repetitions would never end on a node whose retention is shorter than a replay.

**Open:** A client that joins that repetition late can still get its last block, which the closing rows name. A node of an earlier release has the whole bug.
`TestExpectedFailureStatementOfARepeatedReplayHasALaterPrunedDeposit` shows the first case.

**Failed attempt:** The CLI sent the node's height as `min_height`. A tester found that TypeScript still lacked the deposit, and CLIENT-191.

**Cost:** A read of the history after a replay.

**Tests:** `TestStatementOfAnEndedPeriodIsNotAReplayFromBeforeItsEnd` and `TestStatementOfAnOpenPeriodHasTheBlocksAfterTheStartOfItsReplay` fail without the fix. The tester's TypeScript script passes.
