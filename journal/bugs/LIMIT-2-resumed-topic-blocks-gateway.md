# LIMIT-2 and LIMIT-3: large account updates stopped a gateway's streams and history

**Found by:** A model that tested 699c950e.

**How it showed:** One reader that resumed a topic of 80,000 quotes, or five makers' live topics, delayed or ended every other stream (A11, A13).

**Cause:** Updates were rendered under the hub's mutex, on the goroutine that indexes the history. A cursor with a higher final height made the hub render the block again.

**Fix:** The hub only copies a topic's records and queues them. The first delivery renders them for all recipients, one large update at a time. A higher final height replaces the fields before the records. A resume pays one unit for each 1,000 events. Unsent updates count toward the memory budget, which ends the connection of the client that holds most. A list from the history needs the head at which its request started, not a new one at each retry.

**Cost:** Large updates share one core, so makers' topics can fall behind and lose their connections. A large update of trades is no difference from the previous one.

**Rejected:** A separate goroutine for the whole hub: the history would keep up, but every stream would wait behind the costliest topic.

**Test:** `TestLargeUpdateDelaysOnlyItsSubscribers`, `TestResumedUpdateIsChargedAndNotRenderedAgain`, `TestHistoryThatStaysOneBlockBehindAnswersAList`.

## LIMIT-3 on a slower machine

The script for LIMIT-3 later ended with a set-up error, because the gateway's replay was over 8 blocks behind. That had two causes.
The test machine's cores were at times four times as slow, when even a signer with 14 cores and no subscriber fell 40 blocks behind. And the bug was not gone:
rendering took 0.9 of the gateway's two cores, and while the replay is behind, the history and every stream waited for it, so one run had no update in 30 s.

**Fix:** A large update is rendered part by part, and pauses while the replay or the history has a backlog. A live gateway with several cores indexes beside its replay.

**Cost:** Makers' topics are the first to fall behind. A gateway that catches up shares its memory bandwidth with its history.

**Rejected:** Pausing for every block, as a signer does. That left the makers' topics half of a core on a gateway, so they fell behind, and its memory rose from 2.4 to 3.6 GiB.

**Test:** `TestGatewayRendersBesideOneBlockButNotBesideABacklog`, `TestLargeUpdateYieldsToTheFeedBetweenItsParts`, `TestLargeUpdateWaitsForTheReplayAndTheHistory`, `TestOnlyALiveGatewayIndexesWhileItsReplayIsBehind`.
