# REPLICA-14: a restarted node did not halt although the ledger had replaced its final blocks

**Found by:** A model that tested 699c950e.

**How it showed:** The ledger resumed from an old directory while the nodes were stopped. They restarted from a snapshot below the loss, followed the new branch, and a final withdrawal got 404 (L11, N6).

**Cause:** `checkLostBlocks` needed the proof below the replayed chain's final height, and the first block of the new epoch replaced the saved heads without a comparison.

**Fix:** `checkSavedHeads` runs before each block up to the saved height. It halts at a later epoch at a final height, and at another final block in any epoch. The saved heads stay as the evidence.

**Cost:** Such a node must now be emptied like one that kept running. A node that skips the saved height with a peer's snapshot is still not compared.

**Test:** `TestRestartedNodeHaltsWhetherItsSnapshotOrOnlyItsSavedHeadsHaveALostBlock`, whose predecessor required the wrong behaviour, and `TestRestartedNodeHaltsOnlyIfItsSavedFinalBlockDiffersInTheSameEpoch`.
