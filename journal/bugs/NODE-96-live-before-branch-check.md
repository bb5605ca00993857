# NODE-96: a node is not stale until its branch check ends

- **Found by:** a model that tested the fix of [NODE-80](NODE-80-abandoned-state-served-as-current.md) on real processes.
- **How it showed:** A node restarted on an abandoned branch, with one silent ledger URL of two. From about 5 s to 8 s after its start it was `live` without `stale` (A1),
  in 4 of 4 restarts. Without the silent URL, 0 of 4 showed that.
- **Cause:** Nothing marks a node whose branch is unchecked. Showing the heads waits 3 s for a silent endpoint, and the comparison waits another 5 s for its confirmation.
- **Fix:** The node keeps each endpoint's latest head, from its probes and its stream. It is `stale` unless an endpoint that still answers has reached its final block.
  That needs no query and no clock. In 16 s of polling, a running node and two restarts gave 186, 136 and 136 answers without `stale` at 4f5887f, and none with the fix.
- **Cost:** A node is also stale, and not ready, while peers keep it more than 2 blocks ahead of all its endpoints.
- **Not covered:** For up to a second after a recovery, or 5 s if an endpoint of the lost ledger is silent, the node has only the earlier heads.
- **Rejected:** Ending the calls at the first 409 could keep the heads from a restarted ledger. Believing the first contradiction, which is unsigned, lets one endpoint make a healthy node stale.
  Marking every node stale until the check ends would delay its readiness after each ordinary restart with a silent URL.
- **Tests:** `TestNodeOnAnAbandonedBranchIsStaleBeforeItsBranchCheckEnds`, `TestBlockIsConfirmedOnlyWhileAnAnsweringEndpointHasReachedIt` and `TestHeadOfAnotherBranchConfirmsNoBlock`.
