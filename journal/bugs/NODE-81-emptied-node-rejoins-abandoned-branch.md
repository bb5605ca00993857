# NODE-81: an emptied node took the abandoned branch from its peers

- **Found by:** a model that tested the runbook's action for `final_fork` on real processes.
- **How it showed:** The node fetched a halted peer's snapshot and halted again, in 6 of 6 starts (O14, N2). Beside peers that had not halted yet, it served the abandoned state as current.
- **Cause:** A snapshot's certificate is valid on the abandoned branch too, and halted peers kept supplying that branch.
- **Fix:** Before it downloads a state, a node compares the snapshot's block with the ledger, as in NODE-80. With that alone it still halted in 3 of 3 starts,
  on the peers' blocks. So a node that has halted for a `final_fork` no longer takes part in block delivery. The emptied node then reached the recovered branch in 3 of 3.
- **Cost:** Two account queries for each endpoint and snapshot. A lagging peer no longer gets the replaced branch from a halted node, and so may follow the ledger's without halting.
  A node's only endpoint can make it refuse true snapshots. If no endpoint answers, the snapshot is accepted as before.
- **Open:** [NODE-82](NODE-82-live-peers-supply-abandoned-blocks.md).
- **Tests:** `TestSnapshotOfAnAbandonedBranchIsRefused` and `TestNodeHaltedOnAnAbandonedBranchDeliversNoBlocks`.
