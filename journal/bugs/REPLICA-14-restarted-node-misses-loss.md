# REPLICA-14: a restarted node did not halt although the ledger had replaced its final blocks

**Found by:** A model that tested 699c950e.

**How it showed:** The ledger resumed from an old directory while the nodes were stopped. They restarted from a snapshot below the loss, followed the new branch, and a final withdrawal got 404 (L11, N6).

**Cause:** `checkLostBlocks` needed the proof below the replayed chain's final height, and the first block of the new epoch replaced the saved heads without a comparison.

**Fix:** `checkSavedHeads` runs before each block up to the saved height. It halts at a later epoch at a final height, and at another final block in any epoch. The saved heads stay as the evidence.

**Cost:** Such a node must now be emptied like one that kept running.

**Second fix:** A node that skipped the saved height with a peer's snapshot was still not compared. It now asks the ledger for its highest final block first, and refuses every snapshot if that differs.
The replay then halts it as above. Halting on the answer itself was rejected, because an abandoned mirror or a leaked key could then halt a correct node.

**Its cost:** One query for each snapshot. A node without a ledger link that has older data loads no snapshot of a later epoch, and needs the blocks or an empty `data/`.
Without a link it still misses a loss if the ledger has reused its epoch. `TestSnapshotSkipsTheSavedHeadsOnlyIfTheLedgerHasTheirFinalBlock` replaces the controller's expected failure.

**Test:** `TestRestartedNodeHaltsWhetherItsSnapshotOrOnlyItsSavedHeadsHaveALostBlock`, whose predecessor required the wrong behaviour, and `TestRestartedNodeHaltsOnlyIfItsSavedFinalBlockDiffersInTheSameEpoch`.

**The second fix's regression:** A model that tested it stopped the node of an unelected operator, rebooted the ledger without any loss, and started the node 2,300 blocks later without a ledger link.
The peers no longer stored its blocks, and they fetch older ones only for elected peers. So it refused every snapshot and stayed `syncing`, where 699c950e caught up in a second.

**Third fix:** Without the ledger's answer, the node accepts the snapshot after 7 attempts in which its replay has not advanced. Such a node then misses a real loss, as in 699c950e.
A hang after every ordinary resume was the worse bug. `TestSnapshotOfALaterEpochIsLoadedWithoutTheLedgersAnswerOnceTheReplayStalls` shows it.

**The third fix's regression:** A model that tested it restarted a node with lost final blocks while its link was down. The node loaded the snapshot, and stayed live after the link had returned.
Before that fix it would have waited, and its replay would have halted it.

**Fourth fix:** After a snapshot, the node keeps the skipped heads in memory and repeats the query. It halts only for a verified header of the newest epoch and producer key,
which neither an abandoned mirror nor a retired key can supply. `TestNodeHaltsOnceTheLedgerShowsThatItsSnapshotHasSkippedALostBlock` shows it.

**Fifth fix:** Another restart, a new mirror without the old headers, a reused epoch or a further resume hid the loss, and an abandoned mirror could confirm the lost block.
The node now saves the skipped heads in a file of their own, and follows the parent hashes from its own final block down to their height. That needs no trust in an epoch, a key or an endpoint.
It skips the walk if it knows of no later epoch and the endpoint's header matches.

**Its cost:** One synced file for each fetched snapshot. After a resume, the headers of the skipped blocks, once.

**Its test:** `TestNodeComparesSkippedHeadsAfterARestartWhateverTheEpochs`. The proxy of the fourth fix's test now also withholds `/v1/headers`.

**What remains:** Until an endpoint answers, the node follows the new branch. Waiting was the second fix's regression. With a reused epoch, a mirror of the lost branch satisfies the shortcut.
`TestExpectedFailureNodeWithoutTheLedgersHeadersSkipsNoLostBlock` shows the first case.
