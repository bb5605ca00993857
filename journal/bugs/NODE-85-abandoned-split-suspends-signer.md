# NODE-85: an abandoned split delayed payouts and suspended a healthy signer

- **Found by:** a model that repeated the [unexplained failures](KNOWN-unexplained-runs.md) on real processes.
- **How it showed:** With 10 nodes and three replicas, the leader was paused in the second block of four splits of depth 2. Withdrawals outside any recorded fork took up to 4 blocks (X12),
  and a signer that was not slow was suspended (X21). The audit blamed `missing_signatures`, which excuses no late refund (P2). Nothing was lost or paid twice.
- **Cause:** A node prefers the lower branch number on a tie, but only shards brought it the other branch. With small blocks, the signers stayed divided for the whole split.
  The replacement normally erases those missed blocks. A new leader abandons it, so they became final.
- **Fix:** A node asks a source whose signed head has its own height and a lower branch number for that chain. So all sign the branch that a new leader keeps.
  In the original case, withdrawals outside forks then took 1 block, no slot was unused, and nobody was suspended.
- **Unchanged:** An abandoned split has no fork record, as documented. It replaces no stored block.
- **Cost:** A node on the competing branch rolls back for each block of a split, and so do its streams. No message format changes.
- **Not covered:** A node gets the lower branch only from a peer that has it, and one of c6e7c95 does not ask.
- **Tests:** `TestNodesAgreeOnTheLowerBranchOfASplitWithSmallBlocks`, `TestEachSourceIsAskedOnceForATiedBranch` and `TestForgedOrHigherTiedBranchIsNotRequested`.
