# API-121: A statement of an ended period was a replay from before its end

**Found by:** A model that tested the read path.

**How it showed:** A user interrupted `kaldera statement` during a replay, and repeated it after the period's end. It lacked a final deposit of 777 COIN (O11).

**Cause:** A request joined any replay of the same period, and only `min_height` discarded its result (API-8).

**Fix:** The node adds the blocks that became final since the replay's start from its history, and checks that the balances reconcile. That covers every client.
If it has pruned those too, it repeats the replay once, which a tester's find required. More repetitions would never end on a node whose retention is shorter than a replay.

**Second fix:** A client that joined that repetition late still got its last block. If the node has pruned blocks after the repetition too, it now answers 400 `invalid_request`.
A 503 would make clients start the replays again without end. A node of an earlier release has the whole bug.

**Failed attempt:** The CLI sent the node's height as `min_height`. A tester found that TypeScript still lacked the deposit, and CLIENT-191.

**Cost:** A read of the history after a replay. A request does not show when its client first asked, so a client that has polled from the start gets the 400 too.
So a node whose retention is always shorter than a replay serves a pruned period only once it has ended. For an open period it then answers 202 and 400, where O11 says 202 and 200. That case was read, not run.

**Tests:** `TestStatementOfAnEndedPeriodIsNotAReplayFromBeforeItsEnd` and `TestStatementOfAnOpenPeriodHasTheBlocksAfterTheStartOfItsReplay` fail without the fix. The tester's TypeScript script passes.
`TestStatementOfARepeatedReplayIsRefusedAfterAPrunedDeposit` fails without the second fix. On real processes, two commands were interrupted and a gateway with 1 MiB of history pruned the deposit.
Before that fix, a third command printed 1000 COIN instead of 1777. With it, that command failed, and a fourth printed 1777 (one run each). The testers' CLI and TypeScript scripts pass.
